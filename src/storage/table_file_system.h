#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/bytes.h"
#include "base/time.h"

// How RocksDB's table files use the disk, which they share with the log. See journal/write_back.md.
namespace waybill::storage {

// The most that a write-back or a compaction has queued on the device. A log write waits behind it.
inline constexpr std::size_t burst_bytes = 512 * kibibyte;
// A table file that is not ingested yet.
inline constexpr std::string_view batch_file_name = "batch.tmp";

// Any thread may change these.
struct TablePolicy {
  // New table files are written with direct I/O, if the file system has it.
  std::atomic<bool> bypasses_page_cache = false;
  // After each burst that a compaction reads.
  std::atomic<Duration> compaction_pause{};

  // Held to use is_deletion_stopped, and during each step of a deletion.
  std::mutex deletion_mutex;
  // RocksDB's deletion threads outlive its other background work. With this set, they no longer
  // change the directory, so that its owner can remove it.
  bool is_deletion_stopped = false;
};

// While one lives, the calling thread's table file reads fail with Status::Incomplete unless the
// page cache holds their bytes. That saves the two thread wake-ups of a background read, which
// cost several times as much as the read itself.
class NonblockingReadScope {
 public:
  explicit NonblockingReadScope(bool is_enabled);
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

 private:
  bool was_enabled_;
};

// While one lives, the calling thread's large, aligned table file reads use direct I/O. They then
// take a quarter of the CPU time of reads that fill the page cache, and evict nothing from it.
class DirectReadScope {
 public:
  explicit DirectReadScope(bool is_enabled);
  DirectReadScope(const DirectReadScope&) = delete;
  DirectReadScope& operator=(const DirectReadScope&) = delete;
  ~DirectReadScope();

 private:
  bool was_enabled_;
};

// `policy` outlives the result.
std::shared_ptr<rocksdb::FileSystem> make_table_file_system(TablePolicy& policy);

}  // namespace waybill::storage
