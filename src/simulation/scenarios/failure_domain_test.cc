// Elections after the loss of a failure domain. The members of equal index share one.

#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class FailureDomainScenario : public Scenario {
 protected:
  FailureDomainScenario()
      : Scenario([](node::Settings& settings) {
          settings.config.balancer.primary_round_interval = 1s;
        }) {}
};

TEST_F(FailureDomainScenario, PrimariesOfALostDomainSpreadOverTheOthers) {
  const std::vector<std::string> shards = {"shard0", "shard1", "shard2"};
  for (const std::string& shard : shards) {
    Process& member = *cluster_.get_members(shard).front();
    if (&wait_for_primary(shard) != &member) transfer_leadership(member);
  }
  world_.run_for(3s);
  for (const std::string& shard : shards) cluster_.get_members(shard).front()->kill();

  std::vector<std::string> primary_names;
  primary_names.reserve(shards.size());
  for (const std::string& shard : shards)
    primary_names.push_back(wait_for_primary(shard).get_name());
  EXPECT_THAT(primary_names, testing::ElementsAre("shard0-1", "shard1-2", "shard2-1"));
}

TEST_F(FailureDomainScenario, HostThatLosesAPrimaryGetsNoOtherForADoublingTime) {
  const std::vector<std::string> shards = {"shard0", "shard1", "shard2"};
  for (std::size_t index = 0; index < shards.size(); ++index) {
    Process& member = *cluster_.get_members(shards[index])[index];
    if (&wait_for_primary(shards[index]) != &member) transfer_leadership(member);
  }
  ASSERT_TRUE(
      run_task(connect_client(0).administration.run_command("admin", "{'balancerStart': 1}"))
          .is_ok);
  world_.run_for(10s);
  const auto find_shard_on_first_host = [&] {
    return std::ranges::find_if(shards, [&](const std::string& shard) {
      return cluster_.get_members(shard).front()->is_primary();
    });
  };
  for (const Duration backoff : {5s, 11s}) {
    transfer_leadership(*cluster_.get_members(*find_shard_on_first_host())[1]);
    world_.run_for(backoff);
    ASSERT_EQ(find_shard_on_first_host(), shards.end());
    wait_until("the spread is even", [&] { return find_shard_on_first_host() != shards.end(); });
    world_.run_for(2s);
  }
}

class PrimaryDomainScenario : public Scenario {
 protected:
  PrimaryDomainScenario()
      : Scenario([](node::Settings& settings) {
          settings.config.balancer.primary_round_interval = 1s;
          settings.config.balancer.primary_domains = "host2, config-2, host1";
        }) {}

  void wait_for_primaries(std::size_t member_index) {
    for (const std::string& shard : cluster_.get_shard_names())
      wait_until("the primary has moved",
                 [&] { return cluster_.get_members(shard)[member_index]->is_primary(); });
  }
};

TEST_F(PrimaryDomainScenario, PrimariesKeepToTheFirstAvailableDomain) {
  ASSERT_TRUE(
      run_task(connect_client(0).administration.run_command("admin", "{'balancerStart': 1}"))
          .is_ok);
  wait_for_primaries(2);
  wait_until("the config primary has moved",
             [&] { return cluster_.get_process("config-2").is_primary(); });
  // An even spread would undo that.
  const MessageRule& transfers =
      intercept_requests(replication::transfer_leadership_method.id, MessageAction::observe);
  world_.run_for(30s);
  EXPECT_FALSE(transfers.has_matched());
  for (const std::string& shard : cluster_.get_shard_names())
    cluster_.get_members(shard)[2]->kill();
  for (const std::string& shard : cluster_.get_shard_names())
    EXPECT_EQ(wait_for_primary(shard).get_name(), shard + "-1");
  for (const std::string& shard : cluster_.get_shard_names())
    cluster_.get_members(shard)[2]->start();
  wait_for_primaries(2);
}

}  // namespace
}  // namespace waybill::simulation
