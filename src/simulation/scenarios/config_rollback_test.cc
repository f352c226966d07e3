// The config members restart without their markers, on their current disks or on older copies.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using testing::HasSubstr;

class ConfigRollbackScenario : public Scenario {
 protected:
  using Disks = std::vector<simulated_runtime::DiskImage>;

  // Cuts the power of the config members, and starts them on `disks` unless that is empty. Returns
  // their former disks.
  Disks reboot_config(const Disks& disks = {}) {
    const std::vector<Process*> members = cluster_.get_members("config");
    Disks former_disks;
    for (Process* member : members) member->lose_power();
    for (std::size_t index = 0; index < members.size(); ++index) {
      former_disks.push_back(members[index]->capture_disk());
      if (!disks.empty()) members[index]->restore_disk(disks[index]);
      members[index]->start();
    }
    wait_for_primary("config");
    return former_disks;
  }

  Status list_collections() {
    const auto reply = send_request(config_methods::list_collections, {}, "config");
    return reply.ok() ? Status() : reply.error();
  }
};

TEST_F(ConfigRollbackScenario, OldCatalogServesNothingAndRemovesNoShard) {
  const Disks old_disks = reboot_config();
  recorder_.add_lost_set("config", SetLoss::emptied);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  MessageRule& claims = intercept_requests(shard_methods::claim_shard.id, MessageAction::drop);
  const Disks current_disks = reboot_config(old_disks);
  EXPECT_THAT(list_collections().error().message, HasSubstr("to confirm its catalog"));
  claims.release();
  world_.run_for(3s);
  EXPECT_THAT(list_collections().error().message, HasSubstr("catalog is outdated"));

  // In the old catalog, shard2 owns nothing.
  messages::RemoveShardRequest removal;
  removal.set_name("shard2");
  removal.set_max_shard_id(3);
  EXPECT_EQ(send_request(config_methods::remove_shard, removal, "config").error().code,
            ErrorCode::illegal_operation);
  // The refusal outlasts the primary, and needs no shard.
  MessageRule& later_claims =
      intercept_requests(shard_methods::claim_shard.id, MessageAction::drop);
  reboot_config();
  EXPECT_THAT(list_collections().error().message, HasSubstr("catalog is outdated"));
  later_claims.release();
  reboot_config(current_disks);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count);
}

TEST_F(ConfigRollbackScenario, ChangeIsNotAcknowledgedUntilTwoShardsHaveLoggedIt) {
  const Disks old_disks = reboot_config();
  ASSERT_TRUE(list_collections().ok());
  recorder_.add_lost_set("config", SetLoss::emptied);
  std::vector<MessageRule*> claims;
  for (const char* shard : {"shard0", "shard2"}) {
    for (const Process* member : cluster_.get_members(shard)) {
      claims.push_back(&intercept_requests(shard_methods::claim_shard.id, MessageAction::drop, "",
                                           member->get_name()));
    }
  }
  messages::ConfigureBalancerRequest request;
  const auto configure_balancer = [&] {
    return run_task(run_catalog_command(config_methods::configure_balancer, request));
  };
  EXPECT_TRUE(configure_balancer().ok());
  request.set_is_enabled(true);
  // The second command finds nothing to change.
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto reply = configure_balancer();
    ASSERT_FALSE(reply.ok());
    EXPECT_THAT(reply.error().message, HasSubstr("shards shard0, shard2 has logged it"));
  }
  for (MessageRule* rule : claims) rule->release();
  request.set_is_enabled(false);
  ASSERT_TRUE(configure_balancer().ok());

  const Disks current_disks = reboot_config(old_disks);
  world_.run_for(3s);
  EXPECT_THAT(list_collections().error().message, HasSubstr("catalog is outdated"));
  reboot_config(current_disks);
}

TEST_F(ConfigRollbackScenario, AddedShardIsNoWitnessUntilTheFormerShardsKnowIt) {
  std::vector<MessageRule*> claims;
  for (const char* shard : {"shard0", "shard2"}) {
    for (const Process* member : cluster_.get_members(shard)) {
      claims.push_back(&intercept_requests(shard_methods::claim_shard.id, MessageAction::drop, "",
                                           member->get_name()));
    }
  }
  const MonotonicTime deadline = cluster_.get_client_runtime().get_deadline_after(5s);
  const std::string added_name = cluster_.start_shard();
  ASSERT_FALSE(run_task(cluster_.register_shard(added_name, deadline)).ok());
  // The former catalog would be confirmed by shard0 and shard2, without shard1.
  messages::ConfigureBalancerRequest request;
  request.set_is_enabled(false);
  const auto reply = run_task(run_catalog_command(config_methods::configure_balancer, request));
  ASSERT_FALSE(reply.ok());
  EXPECT_THAT(reply.error().message, HasSubstr("shards shard0, shard2 has logged it"));
  for (MessageRule* rule : claims) rule->release();
  EXPECT_TRUE(run_task(cluster_.register_shard(added_name, no_deadline)).ok());
}

TEST_F(ConfigRollbackScenario, ShardRefusesAHigherVersionOfAnotherHistory) {
  messages::ClaimShardRequest claim;
  claim.set_config_set_id(wait_for_primary("config").get_status().replica_set().id());
  claim.mutable_history()->set_version(1'000'000);
  claim.mutable_history()->add_epochs()->set_first_version(1);
  EXPECT_EQ(send_request(shard_methods::claim_shard, claim, "shard0").error().code,
            ErrorCode::illegal_operation);
}

TEST_F(ConfigRollbackScenario, CurrentCatalogIsServedWhileOneShardIsDown) {
  for (Process* member : cluster_.get_members("shard1")) member->kill();
  reboot_config();
  world_.run_for(1500ms);
  EXPECT_TRUE(list_collections().ok());
}

TEST_F(ConfigRollbackScenario, ChangeHasNoEffectUntilASecondShardHasLoggedIt) {
  std::vector<MessageRule*> claims;
  for (const char* shard : {"shard0", "shard2"}) {
    for (const Process* member : cluster_.get_members(shard)) {
      claims.push_back(&intercept_requests(shard_methods::claim_shard.id, MessageAction::drop, "",
                                           member->get_name()));
    }
  }
  const MessageRule& builds =
      intercept_requests(shard_methods::set_indexes.id, MessageAction::observe);
  const auto creation =
      start_task(connect_client(0).administration.create_index(collection, "depot"));
  world_.run_for(3s);
  EXPECT_TRUE(builds.get_matches().empty());
  for (MessageRule* rule : claims) rule->release();
  EXPECT_TRUE(finish_task(creation).is_ok);
}

TEST_F(ConfigRollbackScenario, OrdinaryFailoverWaitsForNoShard) {
  reboot_config();
  ASSERT_TRUE(list_collections().ok());
  wait_for_convergence();
  intercept_requests(shard_methods::claim_shard.id, MessageAction::drop);
  Process& primary = wait_for_primary("config");
  primary.kill();
  wait_for_primary("config", &primary);
  EXPECT_TRUE(list_collections().ok());
}

}  // namespace
}  // namespace waybill::simulation
