#include "config/balancer/primary_policy.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

namespace waybill::config {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST(PrimaryPolicyTest, OneHostNeedsNoMove) {
  EXPECT_THAT(plan_primary_moves({{ShardId{1}, "a", {"a", "a"}}, {ShardId{2}, "a", {"a", "a"}}}),
              IsEmpty());
}

TEST(PrimaryPolicyTest, DifferenceOfOneNeedsNoMove) {
  EXPECT_THAT(plan_primary_moves(
                  {{ShardId{1}, "a", {"b"}}, {ShardId{2}, "a", {"b"}}, {ShardId{3}, "b", {"a"}}}),
              IsEmpty());
}

TEST(PrimaryPolicyTest, PrimaryWithoutASuccessorCountsButStays) {
  EXPECT_THAT(plan_primary_moves({{ShardId{1}, "a", {}}, {ShardId{2}, "a", {"b"}}}),
              ElementsAre(PrimaryMove{ShardId{2}, "b"}));
}

TEST(PrimaryPolicyTest, ChainVacatesTheIntermediateHostFirst) {
  EXPECT_THAT(plan_primary_moves(
                  {{ShardId{1}, "a", {"b"}}, {ShardId{2}, "a", {"b"}}, {ShardId{3}, "b", {"c"}}}),
              ElementsAre(PrimaryMove{ShardId{3}, "c"}, PrimaryMove{ShardId{1}, "b"}));
}

TEST(PrimaryPolicyTest, SuccessorsOfALostDomainEvenOutTheOthers) {
  const std::map<std::string, std::string> domains = {{"a1", "a"}, {"a2", "a"}};
  EXPECT_THAT(plan_successors({{ShardId{1}, "a1", {"b", "c"}},
                               {ShardId{2}, "a2", {"b", "c"}},
                               {ShardId{3}, "a2", {"b", "c"}},
                               {ShardId{4}, "b", {}}},
                              domains),
              ElementsAre(PrimaryMove{ShardId{1}, "c"}, PrimaryMove{ShardId{2}, "b"},
                          PrimaryMove{ShardId{3}, "c"}));
}

TEST(PrimaryPolicyTest, SuccessorInThePrimarysDomainIsTheLastChoice) {
  EXPECT_THAT(plan_successors(
                  {{ShardId{1}, "a1", {"a2", "b"}}, {ShardId{2}, "b", {}}, {ShardId{3}, "b", {}}},
                  {{"a1", "a"}, {"a2", "a"}}),
              ElementsAre(PrimaryMove{ShardId{1}, "b"}));
}

TEST(PrimaryPolicyTest, RepeatedPlansEndInAnEvenSpreadWithTheFewestMoves) {
  std::vector<PrimaryPlacement> placements;
  placements.reserve(12);
  for (std::uint32_t id = 0; id < 12; ++id) placements.push_back({ShardId{id}, "a", {"b", "c"}});
  int move_count = 0;
  for (auto moves = plan_primary_moves(placements); !moves.empty();
       moves = plan_primary_moves(placements)) {
    for (const PrimaryMove& move : moves) {
      PrimaryPlacement& placement = placements[to_underlying(move.shard)];
      std::swap(placement.host, *std::ranges::find(placement.successor_hosts, move.host));
      ASSERT_LE(++move_count, 8);
    }
  }
  std::map<std::string, int> counts;
  for (const PrimaryPlacement& placement : placements) ++counts[placement.host];
  EXPECT_THAT(counts, Each(Pair(::testing::_, 4)));
}

TEST(PrimaryDomainTest, SpreadsOverDomainsBeforeHosts) {
  const std::map<std::string, std::string> domains{{"a1", "a"}, {"a2", "a"}, {"b1", "b"}};
  std::vector<PrimaryPlacement> placements{{ShardId{1}, "a1", {"b1"}}, {ShardId{2}, "a2", {}}};
  EXPECT_TRUE(plan_primary_moves(placements).empty());
  EXPECT_EQ(plan_domain_moves(placements, domains), (std::vector<PrimaryMove>{{ShardId{1}, "b1"}}));

  // Relieving b1 would leave three primaries in domain a and one in domain b.
  placements = {{ShardId{1}, "a1", {}},
                {ShardId{2}, "a2", {}},
                {ShardId{3}, "b1", {"a3"}},
                {ShardId{4}, "b1", {}}};
  EXPECT_EQ(plan_domain_moves(placements, domains).size(), 1);
  auto all_domains = domains;
  all_domains["a3"] = "a";
  EXPECT_TRUE(plan_domain_moves(placements, all_domains).empty());
}

// 60 shards on 20 groups of three hosts, one of each group in each zone. Every move changes zones.
class PrimaryZoneTest : public ::testing::Test {
 protected:
  void add_shard(std::size_t primary_zone) {
    PrimaryPlacement placement{.shard = ShardId(placements.size())};
    for (std::size_t zone = 0; zone < 3; ++zone) {
      const std::string host = fmt::format("host{}-{}", placements.size() % 20, zone);
      domains[host] = std::to_string(zone);
      (zone == primary_zone ? placement.host : placement.successor_hosts.emplace_back()) = host;
    }
    placements.push_back(std::move(placement));
  }

  // Returns the number of moves.
  int apply_plans() {
    int move_count = 0;
    for (auto moves = plan_domain_moves(placements, domains); !moves.empty() && move_count < 1000;
         moves = plan_domain_moves(placements, domains)) {
      for (const PrimaryMove& move : moves) {
        PrimaryPlacement& placement = placements[to_underlying(move.shard)];
        std::swap(placement.host, *std::ranges::find(placement.successor_hosts, move.host));
        ++move_count;
      }
    }
    return move_count;
  }

  std::size_t count_primary_hosts() const {
    std::set<std::string> hosts;
    for (const PrimaryPlacement& placement : placements) hosts.insert(placement.host);
    return hosts.size();
  }

  std::vector<PrimaryPlacement> placements;
  std::map<std::string, std::string> domains;
};

TEST_F(PrimaryZoneTest, EvensOutHostsAfterRandomElections) {
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    placements.clear();
    while (placements.size() < 60) add_shard(random() % 3);
    EXPECT_LE(apply_plans(), 40) << "seed " << seed;
    ASSERT_EQ(count_primary_hosts(), 60) << "seed " << seed;
  }
}

TEST_F(PrimaryZoneTest, ReturnedZoneTakesOnePrimaryFromEachHostWithTwo) {
  while (placements.size() < 40) add_shard(placements.size() / 20);
  while (placements.size() < 60) add_shard(placements.size() % 2);
  EXPECT_EQ(apply_plans(), 20);
  EXPECT_EQ(count_primary_hosts(), 60);
}

}  // namespace
}  // namespace waybill::config
