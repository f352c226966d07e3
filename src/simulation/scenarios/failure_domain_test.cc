// Elections after the loss of a failure domain. The members of equal index share one.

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

}  // namespace
}  // namespace waybill::simulation
