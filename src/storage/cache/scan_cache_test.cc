#include "storage/cache/scan_cache.h"

#include <gtest/gtest.h>

#include <map>

namespace waybill::storage {
namespace {

constexpr std::size_t entry_count = 1000;

// Counts the entries that ascending scans read.
class CountingSnapshot final : public EngineSnapshot {
 public:
  CountingSnapshot() {
    for (std::size_t number = 0; number < entry_count; ++number) {
      entries_[fmt::format("{:04}", number)] = std::string(100, 'x');
    }
  }

  Result<Value> get(std::string_view /*key*/, ReadMode /*mode*/,
                    CachePolicy /*policy*/) const override {
    return Error{ErrorCode::internal_error};
  }
  Status visit_range(const KeyRange& range, Direction /*direction*/, ReadMode /*mode*/,
                     const Visitor& visitor) const override {
    for (auto entry = entries_.lower_bound(range.begin);
         entry != entries_.end() && range.contains(entry->first); ++entry) {
      ++read_count_;
      if (!visitor(entry->first, entry->second)) break;
    }
    return {};
  }
  std::size_t take_read_count() { return std::exchange(read_count_, 0); }

 private:
  std::map<std::string, std::string> entries_;
  mutable std::size_t read_count_ = 0;
};

// Scans everything, and returns the number of entries that came from the engine.
std::size_t count_engine_reads(ScanCache& cache, ScanCache::Version version,
                               CachePolicy policy = CachePolicy::keep) {
  CountingSnapshot base;
  const KeyRange range;
  std::size_t visit_count = 0;
  const Visitor count_visit = [&](std::string_view /*key*/, std::string_view /*value*/) {
    return ++visit_count > 0;
  };
  EXPECT_TRUE(
      cache.visit_range({base, version, range, ReadMode::blocking, policy}, count_visit).ok());
  EXPECT_EQ(visit_count, entry_count);
  return base.take_read_count();
}

// A segment holds ten entries.
constexpr Options options{.scan_segment_bytes = 1040, .min_cached_scan_entries = 0};

TEST(ScanCacheTest, RereadsOnlyTheSegmentThatARangeRemovalChanged) {
  ScanCache cache(mebibyte, options);
  EXPECT_EQ(count_engine_reads(cache, {}, CachePolicy::bypass), entry_count);
  EXPECT_EQ(count_engine_reads(cache, {}), entry_count);
  EXPECT_EQ(cache.get_byte_count(), 0);
  EXPECT_EQ(count_engine_reads(cache, {}), entry_count);
  EXPECT_EQ(count_engine_reads(cache, {}), 0);
  const ScanCache::Version version = cache.apply_batch({.removed_ranges = {{"0505", "0506"}}});
  EXPECT_EQ(count_engine_reads(cache, version), 10);
  EXPECT_EQ(count_engine_reads(cache, version), 0);
}

TEST(ScanCacheTest, UpdatesSegmentsUnlessTheyWouldDoubleInSize) {
  ScanCache cache(mebibyte, options);
  for (int pass = 0; pass < 2; ++pass) count_engine_reads(cache, {});
  ScanCache::Version version = cache.apply_batch({.entries = {{"0505"}, {"0707a", "inserted"}}});
  EXPECT_EQ(count_engine_reads(cache, version), 0);
  const std::string large_value(options.scan_segment_bytes, 'x');
  version = cache.apply_batch({.entries = {{"0303", large_value}}});
  EXPECT_EQ(count_engine_reads(cache, version), 10);
}

TEST(ScanCacheTest, FreesSegmentsThatNoScanReadsBetweenTwoWrites) {
  ScanCache cache(mebibyte, options);
  for (int pass = 0; pass < 2; ++pass) count_engine_reads(cache, {});
  cache.apply_batch({.entries = {{"0505", "updated"}}});
  EXPECT_GT(cache.get_byte_count(), 0);
  cache.apply_batch({.entries = {{"0505", "updated"}}});
  EXPECT_EQ(cache.get_byte_count(), 0);
}

TEST(ScanCacheTest, KeepsPartOfAScanThatExceedsTheCapacity) {
  constexpr std::uint64_t capacity_bytes = 80 * kibibyte;
  ScanCache cache(capacity_bytes, options);
  for (int pass = 0; pass < 5; ++pass) count_engine_reads(cache, {});
  EXPECT_LT(count_engine_reads(cache, {}), entry_count * 2 / 3);
  EXPECT_LE(cache.get_byte_count(), capacity_bytes);
}

}  // namespace
}  // namespace waybill::storage
