#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "runtime/file_system.h"
#include "runtime/task_group.h"

namespace waybill::storage {

// Keeps room on a store's disk for what frees space: log entries, write-backs and compactions.
//
// The disk counts as full while less than a *reserve* is free. If something else takes the reserve
// too, deleting a preallocated *ballast* file gives the member some room again.
class DiskSpace {
 public:
  // Returns the bytes that the store's files and unwritten changes take.
  using SizeSource = std::function<std::uint64_t()>;

  // Deletes the ballast if the disk has no room left. Blocks; call it before the store opens.
  static void prepare_directory(FileSystem& file_system, const std::string& directory);

  // `handle_full` runs after each measurement that finds the disk full.
  DiskSpace(Runtime& runtime, std::string directory, SizeSource get_store_bytes,
            std::function<void()> handle_full);

  bool is_full() const { return free_bytes_ && *free_bytes_ < reserve_bytes_; }
  // Fails with out_of_disk_space if is_full().
  Status check_free_space() const;
  // Measures sooner when much is written.
  void record_write(std::uint64_t byte_count);

 private:
  Task<> run_measurements();

  Runtime& runtime_;
  std::string directory_;
  SizeSource get_store_bytes_;
  std::function<void()> handle_full_;
  std::optional<std::uint64_t> free_bytes_;
  std::uint64_t reserve_bytes_;
  // Since the last measurement began.
  std::uint64_t written_bytes_ = 0;
  Condition measurement_due_;
  Gauge& free_gauge_;
  Gauge& full_gauge_;
  TaskGroup tasks_;
};

// A compaction fails, and is repeated later, when it would leave less than this much free.
inline constexpr std::uint64_t min_free_bytes = 32 << 20;

}  // namespace waybill::storage
