#include "storage/space_reclaimer.h"

#include <algorithm>

#include "base/bytes.h"
#include "storage/removed_range_collector.h"

namespace waybill::storage {
namespace {

constexpr std::uint64_t min_reclaimed_bytes = mebibyte;
// The shares of the store that make a compaction worthwhile. Removed keys may be anywhere, so their
// compaction rewrites everything.
constexpr double min_range_share = 0.05;
constexpr double min_key_share = 0.2;
constexpr double full_disk_share = 0.01;

std::vector<KeyRange> merge_ranges(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> merged;
  for (KeyRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.begin) {
      merged.push_back(std::move(range));
    } else if (merged.back().end < range.end) {
      merged.back().end = std::move(range.end);
    }
  }
  return merged;
}

}  // namespace

void SpaceReclaimer::reclaim_space(bool is_disk_full) {
  if (is_running_ || is_cancelled_) return;
  std::vector<KeyRange> ranges = select_ranges(is_disk_full);
  if (ranges.empty()) return;
  if (thread_.joinable()) thread_.join();
  is_running_ = true;
  thread_ = std::thread([this, selected = std::move(ranges)] { compact_ranges(selected); });
}

void SpaceReclaimer::stop() {
  is_cancelled_ = true;
  if (thread_.joinable()) thread_.join();
}

std::vector<KeyRange> SpaceReclaimer::select_ranges(bool is_disk_full) const {
  std::vector<rocksdb::LiveFileMetaData> files;
  database_.GetLiveFilesMetaData(&files);
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return {};
  // Zero if there is no snapshot.
  std::uint64_t oldest_snapshot = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_snapshot);

  std::uint64_t total_bytes = 0;
  std::uint64_t value_count = 0;
  std::uint64_t removed_key_count = 0;
  std::vector<KeyRange> ranges;
  for (const rocksdb::LiveFileMetaData& file : files) {
    const auto table = tables.find(fmt::format("{}/{}", file.directory, file.relative_filename));
    if (table == tables.end()) continue;
    const rocksdb::TableProperties& properties = *table->second;
    total_bytes += file.size;
    value_count += properties.num_entries - properties.num_deletions;
    // A compaction keeps what a snapshot can read.
    if (oldest_snapshot != 0 && file.largest_seqno > oldest_snapshot) continue;
    removed_key_count += properties.num_deletions - properties.num_range_deletions;
    for (KeyRange& range : get_removed_ranges(properties)) ranges.push_back(std::move(range));
  }
  const auto is_worthwhile = [&](double byte_count, double min_share) {
    return byte_count >= min_reclaimed_bytes &&
           byte_count >= double(total_bytes) * (is_disk_full ? full_disk_share : min_share);
  };
  const double bytes_per_value = double(total_bytes) / double(value_count + 1);
  if (is_worthwhile(double(removed_key_count) * bytes_per_value, min_key_share)) return {{}};

  ranges = merge_ranges(std::move(ranges));
  std::uint64_t removed_bytes = 0;
  for (const KeyRange& range : ranges) {
    const rocksdb::Range bounds(range.begin, range.end);
    std::uint64_t byte_count = 0;
    if (database_.GetApproximateSizes(&bounds, 1, &byte_count).ok()) removed_bytes += byte_count;
  }
  if (!is_worthwhile(double(removed_bytes), min_range_share)) ranges.clear();
  return ranges;
}

void SpaceReclaimer::compact_ranges(const std::vector<KeyRange>& ranges) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_cancelled_;
  for (const KeyRange& range : ranges) {
    // The compaction of an earlier range may have dropped this one's tombstone too.
    if (&range != &ranges.front() && !has_tombstone_in(range)) continue;
    const rocksdb::Slice begin(range.begin);
    const rocksdb::Slice end(range.end);
    // BackgroundErrorListener reports a failure, and the next reclaim_space repeats the attempt.
    if (!database_.CompactRange(options, &begin, range.end.empty() ? nullptr : &end).ok()) break;
  }
  is_running_ = false;
}

bool SpaceReclaimer::has_tombstone_in(const KeyRange& range) const {
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return false;
  return std::ranges::any_of(tables, [&](const auto& table) {
    return std::ranges::any_of(get_removed_ranges(*table.second), [&](const KeyRange& removed) {
      return range.is_below_end(removed.begin) && removed.end > range.begin;
    });
  });
}

}  // namespace waybill::storage
