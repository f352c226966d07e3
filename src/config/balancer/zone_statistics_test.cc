#include "config/balancer/zone_statistics.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace waybill::config {
namespace {

std::string describe_segments(const messages::CollectionStatistics& statistics) {
  std::string text;
  for (const messages::SegmentStatistics& segment : statistics.segments()) {
    text += fmt::format("[{},{}):{} ", segment.interval().min(), segment.interval().max(),
                        segment.document_bytes());
  }
  return text;
}

TEST(ZoneStatistics, DividesSegmentsAndLoadAtTheBoundsOfZones) {
  google::protobuf::RepeatedPtrField<messages::ZoneRange> ranges;
  for (const auto& [min, max, zone] :
       {std::tuple("b", "d", "eu"), {"d", "e", "us"}, {"g", "m", "eu"}, {"x", "z", "asia"}}) {
    messages::ZoneRange& range = *ranges.Add();
    range.set_min(min);
    range.set_max(max);
    range.set_zone(zone);
  }
  messages::CollectionStatistics statistics;
  for (const auto& [min, max] : {std::pair("a", "f"), {"h", "k"}, {"m", "x"}}) {
    messages::SegmentStatistics& segment = *statistics.add_segments();
    segment.mutable_interval()->set_min(min);
    segment.mutable_interval()->set_max(max);
    segment.set_document_bytes(400);
  }
  statistics.set_operations_per_second(100);
  for (const char* key : {"b", "d", "j", "m"}) statistics.add_sampled_keys(key);

  const auto parts = divide_by_zone(statistics, ranges);
  EXPECT_EQ(parts.size(), 3);
  EXPECT_EQ(describe_segments(parts.at("")), "[a,b):100 [e,f):100 [m,x):400 ");
  EXPECT_EQ(describe_segments(parts.at("eu")), "[b,d):100 [h,k):400 ");
  EXPECT_EQ(describe_segments(parts.at("us")), "[d,e):100 ");
  EXPECT_EQ(parts.at("eu").document_bytes(), 500);
  EXPECT_EQ(parts.at("eu").operations_per_second(), 50);
  EXPECT_EQ(parts.at("us").operations_per_second(), 25);
}

}  // namespace
}  // namespace waybill::config
