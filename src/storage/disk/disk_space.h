#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/task_group.h"
#include "storage/disk/ballast.h"
#include "storage/disk/space_shortage.h"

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
// too, the member writes into the room that its Ballast releases. The store's own growth takes at
// most about half of that room and the reserve: see SpaceShortage.
class DiskSpace {
 public:
  struct StoreSize {
    std::uint64_t file_bytes = 0;
    std::uint64_t unwritten_bytes = 0;
    // See EngineStatistics::retired_bytes.
    std::uint64_t retired_bytes = 0;
  };
  using SizeSource = std::function<StoreSize()>;
  // If `is_urgent`, the unwritten changes should be written back at once, while they fit.
  using FullHandler = std::function<void(bool is_urgent)>;

  // `handle_full` runs after each measurement that finds the disk full.
  DiskSpace(Runtime& runtime, std::string directory, std::shared_ptr<Ballast> ballast,
            SizeSource get_store_size, FullHandler handle_full);

  bool is_full() const { return free_bytes_ && *free_bytes_ < reserve_bytes_; }
  bool is_low() const { return free_bytes_ && *free_bytes_ < 2 * reserve_bytes_; }
  SpaceShortage get_shortage() const {
    return is_full() ? std::max(SpaceShortage::inserts, growth_shortage_) : SpaceShortage::none;
  }
  // Fails with out_of_disk_space if get_shortage() has reached `shortage`.
  Status check_free_space(SpaceShortage shortage) const;
  // Call it when the store's files have been replaced.
  void reset_growth() { min_used_bytes_ = UINT64_MAX; }
  const std::shared_ptr<Ballast>& get_ballast() const { return ballast_; }
  void set_sharer(SpaceSharer sharer) { sharer_ = std::move(sharer); }
  // Measures sooner when much is written.
  void record_write(std::uint64_t byte_count);

 private:
  Task<> run_measurements();
  // Requires is_full(). `usable_bytes` includes the ballast.
  void limit_growth(const StoreSize& size, std::uint64_t usable_bytes);

  Runtime& runtime_;
  std::string directory_;
  std::shared_ptr<Ballast> ballast_;
  SizeSource get_store_size_;
  FullHandler handle_full_;
  SpaceSharer sharer_;
  // Includes the bytes that the sharer is about to free.
  std::optional<std::uint64_t> free_bytes_;
  std::uint64_t reserve_bytes_;
  // The least that the store has taken since the disk became full.
  std::uint64_t min_used_bytes_ = UINT64_MAX;
  SpaceShortage growth_shortage_ = SpaceShortage::none;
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
