#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/bytes.h"
#include "storage/disk/ballast.h"
#include "storage/disk/rate_limiter.h"
#include "storage/disk/read_stall_timer.h"
#include "storage/rocksdb/file_extents.h"
#include "storage/scoped_flag.h"

// How RocksDB's table files use the disk, which they share with the log. See journal/write_back.md.
namespace waybill::storage {

// The most that a write-back or a compaction has queued on the device. A log write or a read waits
// behind it. Cloud volumes count up to this much as one request.
inline constexpr std::size_t burst_bytes = 256 * kibibyte;
// Files are deleted in steps, because freeing a gibibyte at once can block a disk for 200 ms.
inline constexpr std::uint64_t deletion_step_bytes = mebibyte;
// A table file that is not ingested yet.
inline constexpr std::string_view batch_file_name = "batch.tmp";
// Holds the name of the MANIFEST.
inline constexpr std::string_view current_file_name = "CURRENT";

// Any thread may change these.
struct TablePolicy {
  // Write-backs and compactions use direct I/O, if the file system has it.
  std::atomic<bool> bypasses_page_cache = false;
  // The page cache is too small to serve reads by key, so they and all writes use direct I/O.
  std::atomic<bool> has_direct_lookups = false;
  // The multiple of its bytes for which a compaction or a deletion waits in `limiter`. It falls as
  // they become urgent, and zero lets them run at full speed.
  std::atomic<double> compaction_weight = 1;
  // While a compaction frees removed data, it may take the last free bytes and the ballast.
  std::atomic<bool> is_reclaiming = false;
  // So may any compaction while the table files are a small part of the ballast. Garbage collection
  // lets write-backs go on without free space, and level 0 would otherwise grow without end.
  std::atomic<bool> fits_in_ballast = false;
  // Covers every blocking read but those of compactions and scrubs.
  mutable ReadStallTimer read_stall_timer;
  // Both are constant, and `ballast` may be null.
  std::shared_ptr<RateLimiter> limiter;
  std::shared_ptr<Ballast> ballast;

  // The parts of batch_file_name that an ingestion reads. Only the thread that writes uses it.
  FileExtents batch_extents;

  // Held to use is_deletion_stopped, and during each step of a deletion.
  std::mutex deletion_mutex;
  // RocksDB's deletion threads outlive its other background work. With this set, they no longer
  // change the directory, so that its owner can remove it.
  bool is_deletion_stopped = false;
};

// While this flag is set, the calling thread's table file reads fail with Status::Incomplete unless
// the page cache holds their bytes. That saves the two thread wake-ups of a background read, which
// cost several times as much as the read itself.
using NonblockingReadScope = ScopedFlag<struct NonblockingReadTag>;

// While this flag and the one above are set, reads do not consult the page cache either, because
// that starts a buffered read of a missing page.
using DirectLookupScope = ScopedFlag<struct DirectLookupTag>;

// While this flag is set, the calling thread's large, aligned table file reads use direct I/O. They
// then take a quarter of the CPU time of reads that fill the page cache, and evict nothing from it.
using DirectReadScope = ScopedFlag<struct DirectReadTag>;

// While this flag is set, the calling thread's table file reads wait for TablePolicy::limiter.
using PacedReadScope = ScopedFlag<struct PacedReadTag>;

// `policy` outlives the result.
std::shared_ptr<rocksdb::FileSystem> make_table_file_system(TablePolicy& policy);

}  // namespace waybill::storage
