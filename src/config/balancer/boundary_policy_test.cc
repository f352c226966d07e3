#include "config/balancer/boundary_policy.h"

#include "config/testing/catalog_fixture.h"

namespace waybill::config {
namespace {

using Keys = std::vector<std::string>;
using Intervals = std::vector<document::KeyInterval>;
using BoundaryPolicyTest = CatalogFixture;

const RangeLimits default_limits{BalancerOptions()};

// Segments ["a", "b"), ["b", "c") and so on, of the given sizes in MiB.
messages::CollectionStatistics make_statistics(const std::vector<std::uint64_t>& sizes) {
  messages::CollectionStatistics statistics;
  char key = 'a';
  for (const std::uint64_t size : sizes) {
    messages::SegmentStatistics& segment = *statistics.add_segments();
    segment.mutable_interval()->set_min(std::string(1, key));
    segment.mutable_interval()->set_max(std::string(1, ++key));
    segment.set_document_bytes(size * mebibyte);
    statistics.set_document_bytes(statistics.document_bytes() + size * mebibyte);
  }
  return statistics;
}

TEST_F(BoundaryPolicyTest, SplitsOnlyOversizedRangesAndOnlyOnce) {
  commit_plan(plan_split(get_collection(), Keys{"c"}));
  const auto statistics = make_statistics({32, 32, 20, 20, 20, 20, 20});
  const Keys keys = choose_split_keys(default_limits, get_table(), statistics);
  EXPECT_EQ(keys, (Keys{"e", "g"}));
  commit_plan(plan_split(get_collection(), keys));
  EXPECT_EQ(choose_split_keys(default_limits, get_table(), statistics), Keys());
}

TEST_F(BoundaryPolicyTest, MergesOnlyEmptyNeighboursThatHaveSettled) {
  commit_plan(plan_split(get_collection(), Keys{"a", "b", "c", "d", "e", "f"}));
  const auto statistics = make_statistics({10, 0, 0, 10, 0});
  EXPECT_EQ(choose_merges(default_limits, get_table(), statistics, RoutingVersion{1}), Intervals());
  EXPECT_EQ(choose_merges(default_limits, get_table(), statistics, RoutingVersion{2}),
            (Intervals{{"b", "d"}}));
}

TEST_F(BoundaryPolicyTest, ALargeCollectionHasLargerRanges) {
  commit_plan(plan_split(get_collection(), Keys{"a", "b", "c", "d", "f"}));
  const auto statistics = make_statistics({40, 40, 40, 400, 400});
  EXPECT_EQ(choose_split_keys(default_limits, get_table(), statistics), Keys{"e"});
  const RangeLimits limits(BalancerOptions(), 16 * 1024 * gibibyte);
  EXPECT_EQ(choose_split_keys(limits, get_table(), statistics), Keys());
  EXPECT_EQ(choose_merges(limits, get_table(), statistics, RoutingVersion{2}),
            (Intervals{{"a", "d"}}));
}

// Keys only increase, so no range grows once the next exists. That leaves the most ranges.
TEST(RangeLimitsTest, TheMapOfAGrowingCollectionStaysBounded) {
  constexpr std::uint64_t final_bytes = 120'000'000'000'000;
  const BalancerOptions options;
  std::vector<std::uint64_t> sizes;
  std::size_t max_range_count = 0;
  for (std::uint64_t total_bytes = 0, added_count = 1; total_bytes < final_bytes; ++added_count) {
    const RangeLimits limits(options, total_bytes);
    ASSERT_LT(limits.merge_bytes, limits.split_bytes / 2);
    total_bytes += sizes.emplace_back(limits.split_bytes / 2);
    max_range_count = std::max(max_range_count, sizes.size());
    if (added_count % 1000 != 0) continue;
    std::vector<std::uint64_t> merged{0};
    for (const std::uint64_t size : sizes) {
      if (merged.back() + size > limits.merge_bytes) merged.push_back(0);
      merged.back() += size;
    }
    sizes = std::move(merged);
  }
  RecordProperty("max_range_count", int(max_range_count));
  EXPECT_LT(max_range_count, 50'000);
}

TEST_F(BoundaryPolicyTest, SuccessiveWindowsCoverEveryPairOfNeighbours) {
  commit_plan(plan_split(get_collection(), Keys{"a", "b", "c", "d"}));
  std::string position;
  const std::string end(document::key_space_max);
  for (const document::KeyInterval& expected : Intervals{{"", "c"}, {"b", end}, {"", "c"}}) {
    EXPECT_EQ(take_merge_window(get_table(), 3, position), expected);
  }
  EXPECT_EQ(choose_merges(default_limits, get_table(), make_statistics({0, 0, 0, 0}),
                          RoutingVersion{2}, {"b", "d"}),
            (Intervals{{"b", "d"}}));
}

}  // namespace
}  // namespace waybill::config
