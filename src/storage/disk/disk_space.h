#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/task_group.h"
#include "storage/disk/ballast.h"

namespace waybill::storage {

// Is 1 while `writer` finds no room, even in the ballast.
Gauge& get_space_wait_gauge(Runtime& runtime, std::string_view writer);

// Uses the space that the store does not need, as the log does for its history. It is told after
// each measurement by how many bytes it may grow, or must shrink if that is negative, and returns
// the bytes that it is about to free.
using SpaceSharer = std::function<std::uint64_t(std::int64_t spare_bytes)>;

// Keeps room on a store's disk for what frees space: log entries, write-backs and compactions.
//
// The disk counts as full while less than a *reserve* is free. If something else takes the reserve
// too, the member writes into the room that its Ballast releases.
class DiskSpace {
 public:
  // Returns the bytes that the store's files and unwritten changes take.
  using SizeSource = std::function<std::uint64_t()>;

  // `handle_full` runs after each measurement that finds the disk full.
  DiskSpace(Runtime& runtime, std::string directory, std::shared_ptr<Ballast> ballast,
            SizeSource get_store_bytes, std::function<void()> handle_full);

  bool is_full() const { return free_bytes_ && *free_bytes_ < reserve_bytes_; }
  bool is_low() const { return free_bytes_ && *free_bytes_ < 2 * reserve_bytes_; }
  // Fails with out_of_disk_space if is_full().
  Status check_free_space() const;
  const std::shared_ptr<Ballast>& get_ballast() const { return ballast_; }
  void set_sharer(SpaceSharer sharer) { sharer_ = std::move(sharer); }
  // Measures sooner when much is written.
  void record_write(std::uint64_t byte_count);

 private:
  Task<> run_measurements();

  Runtime& runtime_;
  std::string directory_;
  std::shared_ptr<Ballast> ballast_;
  SizeSource get_store_bytes_;
  std::function<void()> handle_full_;
  SpaceSharer sharer_;
  // Includes the bytes that the sharer is about to free.
  std::optional<std::uint64_t> free_bytes_;
  std::uint64_t reserve_bytes_;
  // Since the last measurement began.
  std::uint64_t written_bytes_ = 0;
  Condition measurement_due_;
  Gauge& free_gauge_;
  Gauge& reserve_gauge_;
  Gauge& ballast_gauge_;
  Gauge& full_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::storage
