#include "storage/space_reclaimer.h"

#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"
#include "storage/removed_range_collector.h"

namespace waybill::storage {
namespace {

constexpr std::uint64_t min_reclaimed_bytes = mebibyte;
// The shares of the store that make a compaction worthwhile. Removed keys may be anywhere, so their
// compaction rewrites everything.
constexpr double min_range_share = 0.05;
constexpr double min_key_share = 0.2;
constexpr double full_disk_share = 0.01;
// Less is worthwhile once in this interval: about one range of a large shard.
constexpr double min_delayed_range_share = 0.001;
constexpr Duration delayed_range_interval = 2min;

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

// The table files, and those of their tombstones that no snapshot precedes.
struct SpaceReclaimer::Inventory {
  struct Tombstone {
    // Within the bounds of its file, outside which a compaction may have dropped it already.
    KeyRange range;
    int level = 0;
  };

  std::vector<KeyRange> get_ranges() const {
    std::vector<KeyRange> ranges;
    ranges.reserve(tombstones.size());
    for (const Tombstone& tombstone : tombstones) ranges.push_back(tombstone.range);
    return merge_ranges(std::move(ranges));
  }

  std::vector<rocksdb::LiveFileMetaData> files;
  std::vector<Tombstone> tombstones;
  std::uint64_t total_bytes = 0;
  std::uint64_t value_count = 0;
  std::uint64_t removed_key_count = 0;
};

void SpaceReclaimer::reclaim_space(bool is_disk_full) {
  if (is_running_ || is_cancelled_) return;
  Inventory inventory = list_tombstones();
  std::vector<KeyRange> ranges = select_ranges(inventory, is_disk_full);
  // An operator requests a full compaction by creating this file.
  if (unlink((database_.GetName() + "/../compact").c_str()) == 0) ranges = {{}};
  if (ranges.empty()) return;
  if (thread_.joinable()) thread_.join();
  is_running_ = true;
  start_time_ = std::chrono::steady_clock::now();
  thread_ = std::thread([this, listed = std::move(inventory), selected = std::move(ranges)] {
    delete_covered_files(listed);
    compact_ranges(selected);
    is_running_ = false;
  });
}

void SpaceReclaimer::stop() {
  is_cancelled_ = true;
  if (thread_.joinable()) thread_.join();
}

SpaceReclaimer::Inventory SpaceReclaimer::list_tombstones() const {
  Inventory inventory;
  database_.GetLiveFilesMetaData(&inventory.files);
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return {};
  // Zero if there is no snapshot.
  std::uint64_t oldest_snapshot = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_snapshot);
  for (const rocksdb::LiveFileMetaData& file : inventory.files) {
    const auto table = tables.find(fmt::format("{}/{}", file.directory, file.relative_filename));
    if (table == tables.end()) continue;
    const rocksdb::TableProperties& properties = *table->second;
    inventory.total_bytes += file.size;
    inventory.value_count += properties.num_entries - properties.num_deletions;
    // A compaction keeps what a snapshot can read.
    if (oldest_snapshot != 0 && file.largest_seqno > oldest_snapshot) continue;
    inventory.removed_key_count += properties.num_deletions - properties.num_range_deletions;
    for (const KeyRange& removed : get_removed_ranges(properties)) {
      KeyRange range{std::max(removed.begin, file.smallestkey),
                     std::min(removed.end, file.largestkey)};
      if (range.begin < range.end) inventory.tombstones.push_back({std::move(range), file.level});
    }
  }
  return inventory;
}

std::vector<KeyRange> SpaceReclaimer::select_ranges(const Inventory& inventory,
                                                    bool is_disk_full) const {
  const auto total_bytes = double(inventory.total_bytes);
  const auto is_worthwhile = [&](double byte_count, double min_share) {
    return byte_count >= min_reclaimed_bytes &&
           byte_count >=
               total_bytes * (is_disk_full ? std::min(full_disk_share, min_share) : min_share);
  };
  std::vector<KeyRange> ranges = inventory.get_ranges();
  std::uint64_t removed_bytes = 0;
  for (const KeyRange& range : ranges) {
    const rocksdb::Range bounds(range.begin, range.end);
    std::uint64_t byte_count = 0;
    if (database_.GetApproximateSizes(&bounds, 1, &byte_count).ok()) removed_bytes += byte_count;
  }
  const bool is_due = std::chrono::steady_clock::now() - start_time_ >= delayed_range_interval;
  if (is_worthwhile(double(removed_bytes), is_due ? min_delayed_range_share : min_range_share)) {
    return ranges;
  }
  const double bytes_per_value = total_bytes / double(inventory.value_count + 1);
  if (!is_worthwhile(double(inventory.removed_key_count) * bytes_per_value, min_key_share))
    return {};
  return {{}};
}

// This needs no free space and no I/O. Of two levels that hold a key, the deeper one has its older
// versions. RocksDB deletes only files of the last level, which holds most of the data.
void SpaceReclaimer::delete_covered_files(const Inventory& inventory) {
  int last_level = 0;
  for (const auto& file : inventory.files) last_level = std::max(last_level, file.level);
  std::vector<KeyRange> ranges;
  for (const Inventory::Tombstone& tombstone : inventory.tombstones) {
    if (tombstone.level < last_level) ranges.push_back(tombstone.range);
  }
  for (const auto& file : inventory.files) {
    if (is_cancelled_) return;
    if (file.level != last_level) continue;
    // At a file's first key, its tombstone may cover only some versions.
    const bool is_covered = std::ranges::any_of(ranges, [&](const KeyRange& range) {
      return range.begin < file.smallestkey && file.largestkey < range.end;
    });
    // The compaction handles a file that this leaves.
    if (is_covered) database_.DeleteFile("/" + file.relative_filename).PermitUncheckedError();
  }
}

void SpaceReclaimer::compact_ranges(std::vector<KeyRange> ranges) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_cancelled_;
  while (!ranges.empty()) {
    const rocksdb::Slice begin(ranges.back().begin);
    const rocksdb::Slice end(ranges.back().end);
    // BackgroundErrorListener reports a failure, and the next reclaim_space repeats the attempt.
    if (!database_.CompactRange(options, &begin, end.empty() ? nullptr : &end).ok()) return;
    ranges.pop_back();
    // That compaction may have dropped the tombstones of other ranges too.
    const std::vector<KeyRange> remaining = list_tombstones().get_ranges();
    std::erase_if(ranges, [&](const KeyRange& range) {
      const auto next = std::ranges::upper_bound(remaining, range.begin, {}, &KeyRange::end);
      return next == remaining.end() || next->begin >= range.end;
    });
  }
}

}  // namespace waybill::storage
