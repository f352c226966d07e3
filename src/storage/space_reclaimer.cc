#include "storage/space_reclaimer.h"

#include "base/bytes.h"

namespace waybill::storage {
namespace {

constexpr std::uint64_t min_reclaimed_bytes = mebibyte;
// A compaction keeps what a snapshot can read, so short reads get time to finish first.
constexpr Duration snapshot_wait = 100ms;

}  // namespace

void SpaceReclaimer::record_removals(const std::vector<KeyRange>& ranges) {
  for (const KeyRange& range : ranges) {
    const rocksdb::Range bounds(range.begin, range.end);
    std::uint64_t byte_count = 0;
    if (database_.GetApproximateSizes(&bounds, 1, &byte_count).ok()) removed_bytes_ += byte_count;
  }
  std::uint64_t total_bytes = 0;
  if (removed_bytes_ < min_reclaimed_bytes || is_running_ ||
      !database_.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &total_bytes) ||
      removed_bytes_ < total_bytes / 2) {
    return;
  }
  if (thread_.joinable()) thread_.join();
  removed_bytes_ = 0;
  is_running_ = true;
  thread_ = std::thread([this] { compact_database(); });
}

void SpaceReclaimer::stop() {
  is_cancelled_ = true;
  if (thread_.joinable()) thread_.join();
}

void SpaceReclaimer::compact_database() {
  std::this_thread::sleep_for(snapshot_wait);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.canceled = &is_cancelled_;
  // RocksDB remembers a failure and reports it to the next write.
  database_.CompactRange(options, nullptr, nullptr).PermitUncheckedError();
  is_running_ = false;
}

}  // namespace waybill::storage
