#include <gtest/gtest.h>

#include "shard/statistics/segment_map.h"

namespace waybill::shard {
namespace {

TEST(SegmentDivision, SegmentIsDividedAgainWhenTheLimitFalls) {
  SegmentMap segments;
  segments.insert_segment({{"a", "b"}, {1000, 10}}, 2000);
  EXPECT_FALSE(segments.find_oversized(2000).has_value());
  EXPECT_TRUE(segments.find_oversized(100).has_value());
}

TEST(SegmentDivision, IndivisibleSegmentIsNotScannedAgainUntilItGrows) {
  SegmentMap segments;
  segments.insert_segment({{"a", "b"}, {1000, 1}}, 100);
  EXPECT_FALSE(segments.find_oversized(100).has_value());
  segments.add_size("a", {600, 1});
  EXPECT_TRUE(segments.find_oversized(100).has_value());
}

}  // namespace
}  // namespace waybill::shard
