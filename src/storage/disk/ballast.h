#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "runtime/file_system.h"

namespace waybill::storage {

// A compaction that frees nothing fails, and the log stops growing, while less than this is free.
inline constexpr std::uint64_t min_free_bytes = 32 * mebibyte;

// A preallocated file that gives a member disk space after another program has taken all the rest.
// It shrinks by the size of each write that finds no room, just before that write, because the
// other program would take whatever is released earlier. Thread-safe. Methods block, unless
// they say otherwise.
class Ballast {
 public:
  // A write leaves this many bytes of the ballast to the writes of the higher priorities.
  enum class Priority : std::uint32_t {
    // What a member needs to restart and to vote.
    availability = 0,
    // The log through a term's first entry, without which the set serves no reads.
    election = 512 * kibibyte,
    log = mebibyte,
    table_file = 2 * mebibyte,
  };
  static constexpr std::uint64_t min_bytes = 4 * mebibyte;

  Ballast(FileSystem& file_system, const std::string& directory)
      : file_system_(file_system), directory_(directory), path_(directory + "/ballast") {}

  // Sets the size to `byte_count`, unless growing would leave less than `kept_free_bytes` free.
  // Does not shrink while less than min_free_bytes is free.
  void resize_file(std::uint64_t byte_count, std::uint64_t kept_free_bytes);
  // Takes back as much of what it has released as is free. Call it right after a deletion.
  void restore_released_bytes();

  // Zero if the file is missing.
  std::uint64_t measure_file() const;
  // Returns the disk's free bytes, and updates find_log_limit.
  Result<std::uint64_t> measure_free_bytes();

  // Returns nullopt while the disk has ample free space. Otherwise the log can store one more entry
  // at Priority::log as long as it has fewer unsynced bytes than the result, whatever table files
  // take meanwhile. Does not block.
  std::optional<std::uint64_t> find_log_limit() const;
  // True if the log should free space, because its limit is below what table files leave it. Does
  // not block.
  bool is_log_limit_reduced() const { return usable_bytes_ < std::uint64_t(Priority::table_file); }

  // Calls `write`, which returns a Status or a Result, again after each out_of_disk_space for which
  // the ballast can release room: `byte_count` at first, and more each time. `write` must be
  // idempotent.
  template <typename Function>
  auto run_write(std::uint64_t byte_count, Priority priority, Function write) {
    auto result = write();
    const auto lacks_space = [&result] {
      return !result.ok() && result.error().code == ErrorCode::out_of_disk_space;
    };
    while (lacks_space()) {
      const std::scoped_lock lock(mutex_);
      const std::unique_ptr<File> file = release_bytes(byte_count, priority);
      if (!file) break;
      // XFS reuses the blocks at once, so the other program would take them during a sync. ext4
      // reuses them only after it has committed the truncation.
      result = write();
      if (lacks_space() && file->sync().ok()) result = write();
      byte_count += byte_count / 2 + write_overhead_bytes;
    }
    return result;
  }

  // Like run_write for a `create` that adds a directory entry. Takes back what it did not use.
  template <typename Function>
  auto run_creation(Priority priority, Function create) {
    // One creation needs nearly all of the election's part, but keeps little.
    if (priority == Priority::election) priority = Priority::availability;
    auto result = run_write(creation_bytes, priority, std::move(create));
    restore_released_bytes();
    return result;
  }

 private:
  // XFS needs hundreds of free kibibytes to create a directory entry, and uses few of them.
  static constexpr std::uint64_t creation_bytes = 448 * kibibyte;
  // A write may also need blocks for a directory entry, an extent and its partial ends.
  static constexpr std::uint64_t write_overhead_bytes = 4 * direct_io_alignment;

  // Returns the truncated file, or null if `priority` may take nothing more. Requires mutex_.
  std::unique_ptr<File> release_bytes(std::uint64_t byte_count, Priority priority);

  FileSystem& file_system_;
  std::string directory_;
  std::string path_;
  // Held while the file's size is read and changed.
  std::mutex mutex_;
  // The size to restore, or zero. Guarded by mutex_.
  std::uint64_t unreleased_bytes_ = 0;
  // The file's size, plus the free bytes unless a write has found none since they were measured.
  // Written with mutex_ held.
  std::atomic<std::uint64_t> usable_bytes_ = UINT64_MAX;
  // The same applies to it.
  std::atomic<bool> has_ample_space_ = true;
};

}  // namespace waybill::storage
