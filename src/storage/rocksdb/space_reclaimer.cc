#include "storage/rocksdb/space_reclaimer.h"

#include <rocksdb/convenience.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "runtime/real/resource_shortage.h"
#include "storage/rocksdb/key_sample_collector.h"
#include "storage/rocksdb/removed_range_collector.h"
#include "storage/rocksdb/table_file_system.h"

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
// Each sample costs a disk read. These resolve min_key_share and full_disk_share.
constexpr int key_sample_count = 256;
constexpr int full_disk_key_sample_count = 1024;
// The pause after a sampling is at least this, and a multiple of its duration.
constexpr Duration min_sampling_pause = 10s;
constexpr int sampling_pause_factor = 20;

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

  bool is_worthwhile(double byte_count, double min_share, bool is_disk_full) const {
    if (is_disk_full) min_share = std::min(full_disk_share, min_share);
    return byte_count >= min_reclaimed_bytes && byte_count >= double(total_bytes) * min_share;
  }

  std::vector<rocksdb::LiveFileMetaData> files;
  std::vector<Tombstone> tombstones;
  std::uint64_t total_bytes = 0;
  std::uint64_t value_count = 0;
  std::uint64_t removed_key_count = 0;
};

void SpaceReclaimer::reclaim_space(bool is_disk_full) {
  if (has_busy_thread_ || is_cancelled_) return;
  Inventory inventory = list_tombstones();
  std::vector<KeyRange> ranges = select_ranges(inventory, is_disk_full);
  if (std::exchange(is_full_compaction_requested_, false)) ranges = {{}};
  if (ranges.empty() && is_request_due()) {
    start_thread([this] { run_request(); });
  } else if (!ranges.empty() || is_sampling_due(inventory, is_disk_full)) {
    start_thread([this, inventory = std::move(inventory), ranges = std::move(ranges),
                  is_disk_full] { free_removed_data(inventory, ranges, is_disk_full); });
  }
}

void SpaceReclaimer::request_compaction(KeyRange range) {
  CHECK(!has_request_, "the compaction from 0x{} is pending", to_hex(requested_range_.begin));
  requested_range_ = std::move(range);
  request_sequence_number_ = database_.GetLatestSequenceNumber();
  has_request_ = true;
}

std::uint64_t SpaceReclaimer::find_oldest_snapshot() const {
  std::uint64_t sequence_number = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &sequence_number);
  return sequence_number;
}

bool SpaceReclaimer::is_request_due() const {
  if (!has_request_) return false;
  const std::uint64_t oldest_snapshot = find_oldest_snapshot();
  return oldest_snapshot == 0 || oldest_snapshot >= request_sequence_number_;
}

void SpaceReclaimer::start_thread(std::function<void()> function) {
  if (thread_.joinable()) thread_.join();
  has_busy_thread_ = true;
  std::optional<std::thread> thread = waybill::start_thread([this, function = std::move(function)] {
    function();
    has_busy_thread_ = false;
  });
  // Without a thread, the next reclaim_space tries again.
  if (thread) {
    thread_ = *std::move(thread);
  } else {
    has_busy_thread_ = false;
  }
}

void SpaceReclaimer::run_request() {
  is_running_ = true;
  has_request_ = !compact_ranges({requested_range_});
  is_running_ = false;
}

void SpaceReclaimer::free_removed_data(const Inventory& inventory, std::vector<KeyRange> ranges,
                                       bool is_disk_full) {
  if (ranges.empty() && sample_removed_keys(inventory, is_disk_full)) ranges = {{}};
  if (!ranges.empty()) {
    is_running_ = true;
    start_time_ = std::chrono::steady_clock::now();
    delete_covered_files(inventory);
    compact_ranges(std::move(ranges));
    is_running_ = false;
  }
}

void SpaceReclaimer::stop() {
  is_cancelled_ = true;
  // The thread may be waiting for the database's own compactions.
  rocksdb::CancelAllBackgroundWork(&database_, /*wait=*/false);
  if (thread_.joinable()) thread_.join();
}

SpaceReclaimer::Inventory SpaceReclaimer::list_tombstones() const {
  Inventory inventory;
  database_.GetLiveFilesMetaData(&inventory.files);
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return {};
  const std::uint64_t oldest_snapshot = find_oldest_snapshot();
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
  std::vector<KeyRange> ranges = inventory.get_ranges();
  std::uint64_t removed_bytes = 0;
  for (const KeyRange& range : ranges) {
    const rocksdb::Range bounds(range.begin, range.end);
    std::uint64_t byte_count = 0;
    if (database_.GetApproximateSizes(&bounds, 1, &byte_count).ok()) removed_bytes += byte_count;
  }
  const bool is_due = std::chrono::steady_clock::now() - start_time_ >= delayed_range_interval;
  if (inventory.is_worthwhile(double(removed_bytes),
                              is_due ? min_delayed_range_share : min_range_share, is_disk_full)) {
    return ranges;
  }
  const double bytes_per_value = double(inventory.total_bytes) / double(inventory.value_count + 1);
  if (!inventory.is_worthwhile(double(inventory.removed_key_count) * bytes_per_value, min_key_share,
                               is_disk_full))
    return {};
  return {{}};
}

// The count of tombstones underestimates the bytes if the removed values are larger than the rest.
bool SpaceReclaimer::is_sampling_due(const Inventory& inventory, bool is_disk_full) const {
  return inventory.removed_key_count > 0 &&
         std::chrono::steady_clock::now() >= next_sampling_time_ &&
         sampled_state_ !=
             std::tuple(inventory.total_bytes, inventory.removed_key_count, is_disk_full);
}

bool SpaceReclaimer::sample_removed_keys(const Inventory& inventory, bool is_disk_full) {
  const auto start_time = std::chrono::steady_clock::now();
  const double removed_bytes =
      estimate_removed_bytes(is_disk_full ? full_disk_key_sample_count : key_sample_count);
  const auto end_time = std::chrono::steady_clock::now();
  next_sampling_time_ =
      end_time +
      std::max<Duration>(min_sampling_pause, sampling_pause_factor * (end_time - start_time));
  if (inventory.is_worthwhile(removed_bytes, min_key_share, is_disk_full)) return true;
  sampled_state_ = {inventory.total_bytes, inventory.removed_key_count, is_disk_full};
  return false;
}

// Looks up about `sample_count` keys, at equal distances in the bytes of the files.
double SpaceReclaimer::estimate_removed_bytes(int sample_count) const {
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return 0;
  double interval_bytes = 0;
  for (const auto& [path, table] : tables)
    interval_bytes += double(table->data_size) / sample_count;
  const PacedReadScope paced_scope(true);
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  double removed_bytes = 0;
  double pending_bytes = 0;
  for (const auto& [path, table] : tables) {
    for (const KeySample& sample : get_key_samples(*table)) {
      pending_bytes += sample.file_bytes;
      if (pending_bytes < interval_bytes) continue;
      if (is_cancelled_) return 0;
      rocksdb::PinnableSlice value;
      if (database_.Get(options, database_.DefaultColumnFamily(), sample.key, &value)
              .IsNotFound()) {
        removed_bytes += pending_bytes;
      }
      pending_bytes = 0;
    }
  }
  return removed_bytes;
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
  std::vector<std::string> names;
  for (const auto& file : inventory.files) {
    // At a file's first key, its tombstone may cover only some versions.
    const auto covers_file = [&](const KeyRange& range) {
      return range.begin < file.smallestkey && file.largestkey < range.end;
    };
    if (file.level == last_level && std::ranges::any_of(ranges, covers_file)) {
      names.push_back("/" + file.relative_filename);
    }
  }
  // DeleteFile does not reserve its file while it syncs the MANIFEST. A compaction that picked the
  // file meanwhile would report corruption, and block every later change of the MANIFEST.
  if (names.empty() || !database_.PauseBackgroundWork().ok()) return;
  for (const std::string& name : names) {
    // The compaction handles a file that this leaves.
    if (!is_cancelled_) database_.DeleteFile(name).PermitUncheckedError();
  }
  // It fails only without a pause.
  database_.ContinueBackgroundWork().PermitUncheckedError();
}

bool SpaceReclaimer::compact_ranges(std::vector<KeyRange> ranges) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_cancelled_;
  while (!ranges.empty()) {
    const rocksdb::Slice begin(ranges.back().begin);
    const rocksdb::Slice end(ranges.back().end);
    // BackgroundErrorListener reports a failure, and the next reclaim_space repeats the attempt.
    if (!database_.CompactRange(options, &begin, end.empty() ? nullptr : &end).ok()) return false;
    ranges.pop_back();
    // That compaction may have dropped the tombstones of other ranges too.
    const std::vector<KeyRange> remaining = list_tombstones().get_ranges();
    std::erase_if(ranges, [&](const KeyRange& range) {
      const auto next = std::ranges::upper_bound(remaining, range.begin, {}, &KeyRange::end);
      return next == remaining.end() || next->begin >= range.end;
    });
  }
  return true;
}

}  // namespace waybill::storage
