#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "base/bytes.h"
#include "runtime/file_system.h"

namespace waybill::storage {

// A compaction that frees nothing fails, and the log stops growing, while less than this is free.
inline constexpr std::uint64_t min_free_bytes = 32 * mebibyte;

// A preallocated file that gives a member disk space after another program has taken all the rest.
// It shrinks by the size of each write that finds no room, just before that write, because the
// other program would take whatever is released earlier. Thread-safe; every method blocks.
class Ballast {
 public:
  // A write leaves this many mebibytes of the ballast to the writes of the higher priorities.
  enum class Priority : std::uint8_t {
    // What a member needs to restart and to elect a primary, without which it serves no reads.
    availability = 0,
    log = 1,
    table_file = 2,
  };
  static constexpr std::uint64_t min_bytes = 4 * mebibyte;

  Ballast(FileSystem& file_system, const std::string& directory)
      : file_system_(file_system), directory_(directory), path_(directory + "/ballast") {}

  // Sets the size to `byte_count`, unless growing would leave less than `kept_free_bytes` free.
  // Does not shrink while less than min_free_bytes is free.
  void resize_file(std::uint64_t byte_count, std::uint64_t kept_free_bytes);
  // Takes back as much of what it has released as is free. Call it right after a deletion.
  void restore_released_bytes();
  // Releases room for a write of `byte_count` if the disk has none. Hold the result during that
  // write, so that the room is not taken back.
  [[nodiscard]] std::unique_lock<std::mutex> prepare_write(std::uint64_t byte_count,
                                                           Priority priority);

  // Zero if the file is missing.
  std::uint64_t measure_file() const;

  // Calls `write`, which returns a Status or a Result, again after each out_of_disk_space for which
  // the ballast can release `byte_count`. `write` must be idempotent.
  template <typename Function>
  auto run_write(std::uint64_t byte_count, Priority priority, Function write) {
    auto result = write();
    while (!result.ok() && result.error().code == ErrorCode::out_of_disk_space) {
      const std::scoped_lock lock(mutex_);
      if (!release_bytes(byte_count, priority)) break;
      result = write();
    }
    return result;
  }

 private:
  // Returns false if `priority` may take nothing more. Requires mutex_.
  bool release_bytes(std::uint64_t byte_count, Priority priority);

  FileSystem& file_system_;
  std::string directory_;
  std::string path_;
  // Held while the file's size is read and changed.
  std::mutex mutex_;
  // The size to restore, or zero. Guarded by mutex_.
  std::uint64_t unreleased_bytes_ = 0;
};

}  // namespace waybill::storage
