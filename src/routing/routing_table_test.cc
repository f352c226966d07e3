#include "routing/routing_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/bytes.h"
#include "routing/routing_delta.h"
#include "routing/testing/sample_maps.h"

namespace waybill::routing {
namespace {

// ["", "g") on shard 1, ["g", "p") on shard 2, ["p", end) on shard 1, at version 1.
RoutingTable make_table() { return RoutingTable::create(make_sample_full_map(7, 1)).value(); }

TEST(RoutingTable, FindsRangesAtAndBetweenBounds) {
  const RoutingTable table = make_table();
  EXPECT_EQ(table.find_owner("a"), ShardId{1});
  EXPECT_EQ(table.find_owner("g"), ShardId{2});
  EXPECT_EQ(table.find_range("z").max, document::key_space_max);
  EXPECT_EQ(table.find_range_below("p").min, "g");
  EXPECT_EQ(table.find_range_below(document::key_space_max).min, "p");
}

// The keys have few distinct bytes, so many share the eight that an OwnerIndex compares.
TEST(RoutingTable, FindsTheOwnerOfTheContainingRangeAlsoAfterAMove) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto generate_key = [&](std::string key) {
    for (std::size_t count = random() % 12; count > 0; --count) key += "\0ab\xff"[random() % 4];
    return key;
  };
  for (const std::size_t bound_count : {15, 16, 255, 256, 5000}) {
    std::set<std::string> bounds;
    while (bounds.size() < bound_count) bounds.insert(generate_key("prefix"));
    RoutingDelta map = make_sample_full_map(7, 1);
    map.clear_runs();
    bounds.emplace(document::key_space_max);
    std::string_view min = document::key_space_min;
    for (const std::string& max : bounds) {
      append_range(map,
                   {std::exchange(min, max), max, ShardId(1 + random() % 2), RoutingVersion{1}});
    }
    RoutingTable table = RoutingTable::create(map).value();
    for (std::uint64_t version = 1; version <= 3; ++version) {
      for (int count = 0; count < 20'000; ++count) {
        const std::string key = generate_key(count % 8 == 0 ? "prefi" : "prefix");
        ASSERT_EQ(table.find_owner(key), table.find_range(key).shard) << to_hex(key);
      }
      RangeView range = table.find_range(generate_key("prefix"));
      range.shard = ShardId{3};
      range.version = RoutingVersion{version + 1};
      RoutingDelta move = make_sample_move(7, version, version + 1);
      move.clear_runs();
      append_range(move, range);
      ASSERT_TRUE(table.apply_delta(move).ok());
    }
  }
}

TEST(RoutingTable, VisitsOnlyOverlappingRanges) {
  std::vector<std::string> lower_bounds;
  make_table().visit_ranges("c", "p", [&](const RangeView& range) {
    lower_bounds.emplace_back(range.min);
    return true;
  });
  EXPECT_EQ(lower_bounds, (std::vector<std::string>{"", "g"}));
}

TEST(RoutingTable, KeepsTheVersionOfAShardThatOwnsNothing) {
  RoutingTable table = make_table();
  ASSERT_TRUE(table.apply_delta(make_sample_move(7, 1, 2)).ok());
  EXPECT_EQ(table.get_owners(), (std::vector{ShardId{1}, ShardId{3}}));
  EXPECT_EQ(table.get_shard_version(ShardId{2}), ShardVersion{2});
  EXPECT_EQ(table.get_shard_version(ShardId{1}), ShardVersion{1});
}

TEST(RoutingTable, AcceptsOnlyContiguousDeltasOfItsIncarnation) {
  const RoutingTable table = RoutingTable::create(make_sample_full_map(7, 5)).value();
  EXPECT_TRUE(table.can_apply(make_sample_move(7, 3, 6)));
  EXPECT_FALSE(table.can_apply(make_sample_move(7, 6, 7)));
  EXPECT_FALSE(table.can_apply(make_sample_move(7, 3, 5)));
  EXPECT_FALSE(table.can_apply(make_sample_move(8, 5, 6)));
}

TEST(RoutingTable, RefusesMalformedInputAndStaysUnchanged) {
  RoutingTable table = make_table();
  RoutingDelta delta = make_sample_move(7, 1, 2);
  delta.mutable_runs(0)->set_bounds(1, "a");
  EXPECT_EQ(table.apply_delta(delta).error().code, ErrorCode::protocol_error);
  EXPECT_EQ(table.get_version(), RoutingVersion{1});

  RoutingDelta truncated_map = make_sample_full_map(7, 1);
  truncated_map.mutable_runs(0)->set_bounds(3, "x");
  EXPECT_FALSE(RoutingTable::create(truncated_map).ok());
}

TEST(StaleRoutingDetail, CarriesNoDeltaAcrossAGap) {
  const auto carries_delta = [](std::uint64_t request_version) {
    StaleRoutingDetail detail;
    detail.ParseFromString(encode_stale_routing_detail(
        ShardVersion{6}, RoutingVersion{request_version}, make_sample_move(7, 4, 6)));
    return detail.has_delta();
  };
  EXPECT_FALSE(carries_delta(3));
  EXPECT_TRUE(carries_delta(4));
  EXPECT_TRUE(carries_delta(5));
  EXPECT_FALSE(carries_delta(6));
}

}  // namespace
}  // namespace waybill::routing
