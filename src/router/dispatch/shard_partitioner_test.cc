#include "router/dispatch/shard_partitioner.h"

#include <gtest/gtest.h>

#include <random>

#include "routing/routing_delta.h"

namespace waybill::router {
namespace {

constexpr std::uint32_t shard_count = 4;

// One range per letter from 'a' to 'z', each with a random owner.
routing::RoutingTable make_table(std::mt19937& random) {
  routing::RoutingDelta map;
  map.set_incarnation(1);
  map.set_to_version(1);
  map.mutable_metadata()->set_incarnation(1);
  std::string min;
  for (char letter = 'b'; letter <= 'z' + 1; ++letter) {
    const std::string max = letter > 'z' ? "\xff" : std::string(1, letter);
    routing::append_range(
        map, {min, max, static_cast<ShardId>(1 + random() % shard_count), RoutingVersion{1}});
    min = max;
  }
  return *routing::RoutingTable::create(map);
}

std::string make_key(std::mt19937& random) {
  return std::string(1, static_cast<char>('a' + random() % 26)) + (random() % 2 == 0 ? "" : "m");
}

TEST(ShardPartitionerTest, AssignsEachSelectedKeyToItsOwnerAlone) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    const routing::RoutingTable table = make_table(random);
    IntervalSet intervals{{make_key(random), make_key(random)},
                          {make_key(random), make_key(random)}};
    if (round % 5 == 0) intervals.push_back({make_key(random)});
    document::normalize_intervals(intervals);
    // Half of the rounds list intervals, and the others name "all your ranges".
    ShardPartitioner partitioner(round % 2 == 0 ? 100 : 1);
    const std::vector<ShardPart> parts = partitioner.partition_intervals(table, intervals);
    for (const ShardPart& part : parts) EXPECT_FALSE(part.get_exact_intervals().empty());
    for (int sample = 0; sample < 100; ++sample) {
      const std::string key = make_key(random);
      std::vector<ShardId> shards;
      for (const ShardPart& part : parts) {
        if (document::interval_set_contains(part.get_exact_intervals(), key))
          shards.push_back(part.shard);
      }
      std::vector<ShardId> expected_shards;
      if (document::interval_set_contains(intervals, key))
        expected_shards.push_back(table.find_owner(key));
      ASSERT_EQ(shards, expected_shards) << "round=" << round << " key=" << key;
    }
  }
}

}  // namespace
}  // namespace waybill::router
