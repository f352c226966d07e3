// cluster init, finalize-upgrade, and the commands that give up a replica set's data.

#include "base/cluster_uuid.h"
#include "messages/cluster_methods.h"
#include "replication/methods.h"
#include "replication/replica.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

namespace cluster_methods = messages::cluster_methods;
using testing::HasSubstr;

class IdentityScenario : public Scenario {
 protected:
  using Scenario::Scenario;

  void empty_config_service() {
    recorder_.add_lost_set("config", SetLoss::emptied);
    recorder_.permit_error(ErrorCode::shard_not_found, Duration::max());
    for (Process* member : cluster_.get_members("config")) {
      member->lose_power();
      member->wipe_disk();
    }
    for (Process* member : cluster_.get_members("config")) member->start();
    wait_for_primary("config");
  }

  void recover_config_service() {
    for (Process* router : cluster_.get_members("")) router->kill();
    empty_config_service();
    messages::RecoverCatalogRequest request;
    for (const char* name : {"shard0", "shard1", "shard2"})
      *request.add_shards() = make_addition(name);
    const auto reply = send_request(config_methods::recover_catalog, request, "config");
    ASSERT_TRUE(reply.ok()) << reply.error().message;
    for (Process* router : cluster_.get_members("")) router->start();
  }

  messages::AddShardRequest make_addition(const std::string& name) {
    messages::AddShardRequest request;
    request.set_name(name);
    request.set_min_shard_id(1);
    for (Process* member : cluster_.get_members(name)) request.add_addresses(member->get_address());
    return request;
  }

  Result<messages::ClusterDescription> initialize_cluster() {
    messages::InitializeClusterRequest request;
    request.set_cluster_version(to_underlying(newest_cluster_version));
    return send_request(cluster_methods::initialize_cluster, request, "config");
  }

  const replication::ReplicaSet& get_replica_set(const std::string& name) {
    return wait_for_primary(name).get_node().get_replica()->get_replica_set();
  }

  void expect_cluster(ClusterVersion version, const std::string& uuid) {
    for (const std::string& name : cluster_.get_set_names()) {
      EXPECT_EQ(get_replica_set(name).cluster_version(), to_underlying(version)) << name;
      EXPECT_EQ(get_replica_set(name).cluster_uuid(), uuid) << name;
    }
  }

  void add_shard() {
    const std::string name = cluster_.start_shard();
    ASSERT_TRUE(run_task(cluster_.register_shard(
                             name, cluster_.get_client_runtime().get_deadline_after(10s)))
                    .ok());
  }
};

TEST_F(IdentityScenario, EmptiedConfigServiceFormsNoClusterForTheFormerNodes) {
  const std::string uuid = get_replica_set("config").cluster_uuid();
  ASSERT_TRUE(is_cluster_uuid(uuid));
  EXPECT_EQ(initialize_cluster().error().code, ErrorCode::already_initialized);
  empty_config_service();
  const messages::AddShardRequest addition = make_addition(cluster_.start_shard());
  wait_for_primary(addition.name());
  EXPECT_THAT(run_task(run_catalog_command(config_methods::add_shard, addition)).error().message,
              HasSubstr("holds no cluster"));
  world_.run_for(2s);
  EXPECT_THAT(initialize_cluster().error().message, HasSubstr("owns ranges of a former"));
  std::vector<Process*> former_members = cluster_.get_members("shard0");
  std::ranges::copy(cluster_.get_members("shard1"), std::back_inserter(former_members));
  for (Process* member : former_members) member->kill();
  empty_config_service();
  EXPECT_THAT(initialize_cluster().error().message, HasSubstr("has lost its data"));

  for (Process* member : cluster_.get_members("config")) member->set_cluster_uuid("");
  empty_config_service();
  const std::string other_uuid = initialize_cluster().value().cluster_uuid();
  EXPECT_NE(other_uuid, uuid);
  EXPECT_EQ(initialize_cluster().value().cluster_uuid(), other_uuid);
  EXPECT_THAT(run_task(run_catalog_command(config_methods::add_shard, addition)).error().message,
              HasSubstr("has cluster_uuid=" + uuid));

  for (Process* member : former_members) member->start();
  recover_config_service();
  ASSERT_TRUE(run_task(cluster_.register_shard(addition.name(), no_deadline)).ok());
  expect_cluster(newest_cluster_version, uuid);
}

TEST_F(IdentityScenario, TwoEmptyDisksWaitForConsent) {
  const std::vector<Process*> emptied = get_followers("shard1");
  Process& survivor = wait_for_primary("shard1");
  for (Process* member : emptied) {
    member->lose_power();
    member->wipe_disk();
  }
  for (Process* member : emptied) member->start();
  world_.run_for(10s);
  EXPECT_EQ(cluster_.find_primary("shard1"), nullptr);
  EXPECT_EQ(survivor.get_status().lost_member_names_size(), 2);
  ASSERT_TRUE(run_task(cluster_.get_rpc_client().call(replication::trust_disk_method,
                                                      {survivor.get_name(), survivor.get_address()},
                                                      replication::Empty(), no_deadline))
                  .ok());
  wait_for_primary("shard1");
}

class UpgradeScenario : public IdentityScenario {
 protected:
  UpgradeScenario() : IdentityScenario({}, ClusterVersion::release_0_2) {}

  Result<messages::ClusterDescription> finalize_upgrade(const std::string& lost_shard_name = "") {
    messages::FinalizeUpgradeRequest request;
    if (!lost_shard_name.empty()) request.add_lost_shard_names(lost_shard_name);
    return send_request(cluster_methods::finalize_upgrade, request, "config");
  }
};

TEST_F(UpgradeScenario, AddedShardAndRecoveredConfigServiceKeepTheVersion) {
  recover_config_service();
  add_shard();
  expect_cluster(ClusterVersion::release_0_2, "");
  const std::string uuid = finalize_upgrade().value().cluster_uuid();
  EXPECT_FALSE(is_required_in_settings(uuid));
  add_shard();
  expect_cluster(newest_cluster_version, uuid);
}

TEST_F(UpgradeScenario, MemberThatIsDownPreventsFinalization) {
  get_followers("shard1").front()->kill();
  EXPECT_THAT(finalize_upgrade().error().message, HasSubstr("does not answer"));
  expect_cluster(ClusterVersion::release_0_2, "");
}

TEST_F(UpgradeScenario, SettingOfAnotherClusterPreventsFinalization) {
  Process& member = *get_followers("shard1").front();
  member.set_cluster_uuid(derive_cluster_uuid(1));
  member.kill();
  member.start();
  wait_for_convergence();
  EXPECT_THAT(finalize_upgrade().error().message, HasSubstr("remove the setting"));
  expect_cluster(ClusterVersion::release_0_2, "");
}

TEST_F(UpgradeScenario, CallerOfThePreviousReleasePreventsFinalizationAndIsRefusedAfterIt) {
  Runtime& runtime = cluster_.get_client_runtime();
  rpc::Client old_client(runtime,
                         {.cluster_id = cluster_.get_rpc_client().get_identity().cluster_id,
                          .member_name = "archiver",
                          .newest_supported_version = ClusterVersion::release_0_2});
  const auto call_primary = [&](const std::string& set_name) {
    const rpc::Peer peer{set_name, wait_for_primary(set_name).get_address()};
    return run_task(
        old_client.call(replication::get_status_method, peer, {}, runtime.get_deadline_after(1s)));
  };
  ASSERT_TRUE(call_primary("config").ok());
  ASSERT_TRUE(call_primary("shard0").ok());
  EXPECT_THAT(finalize_upgrade().error().message, HasSubstr("archiver runs an earlier release"));
  world_.run_for(11s);
  ASSERT_TRUE(finalize_upgrade().ok());
  // The first two connections are already open.
  for (const char* name : {"config", "shard0", "shard1"})
    EXPECT_THAT(call_primary(name).error().message, HasSubstr("archiver runs release 0.2"));
}

TEST_F(UpgradeScenario, InterruptedFinalizationIsCompletedByRecoverConfig) {
  MessageRule& rule =
      intercept_requests(shard_methods::claim_shard.id, MessageAction::drop, "", "shard1");
  EXPECT_THAT(finalize_upgrade().error().message, HasSubstr("shard1 has not logged"));
  EXPECT_EQ(get_replica_set("config").cluster_version(), 0);
  const std::string uuid = get_replica_set("shard0").cluster_uuid();
  rule.release();
  recover_config_service();
  wait_until("shard1 has the version", [&] {
    Process* primary = cluster_.find_primary("shard1");
    return primary != nullptr &&
           primary->get_node().get_replica()->get_cluster_version() == newest_cluster_version;
  });
  expect_cluster(newest_cluster_version, uuid);
}

TEST_F(UpgradeScenario, ShardThatWasDeclaredLostGetsTheVersionWhenItReturns) {
  for (Process* member : cluster_.get_members("shard2")) member->kill();
  EXPECT_FALSE(finalize_upgrade().ok());
  const std::string uuid = finalize_upgrade("shard2").value().cluster_uuid();
  for (Process* member : cluster_.get_members("shard2")) member->start();
  world_.run_for(5s);
  expect_cluster(newest_cluster_version, uuid);
}

}  // namespace
}  // namespace waybill::simulation
