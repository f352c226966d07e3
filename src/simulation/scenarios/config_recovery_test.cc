// All config disks are lost in the middle of an operation, and the catalog is rebuilt.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class ConfigRecoveryScenario : public Scenario {
 protected:
  using Scenario::Scenario;

  // Also stops the routers, so that no command is repeated on the new config service.
  void lose_config_service() {
    recorder_.add_lost_set("config", SetLoss::emptied);
    for (Process* router : cluster_.get_members("")) router->kill();
    for (Process* member : cluster_.get_members("config")) {
      member->lose_power();
      member->wipe_disk();
    }
    for (Process* member : cluster_.get_members("config")) member->start();
    wait_for_primary("config");
  }

  messages::RecoverCatalogRequest make_recovery_request(
      const std::vector<std::string>& shard_names) {
    messages::RecoverCatalogRequest request;
    for (const std::string& name : shard_names) {
      messages::AddShardRequest& shard = *request.add_shards();
      shard.set_name(name);
      for (Process* member : cluster_.get_members(name)) shard.add_addresses(member->get_address());
    }
    return request;
  }

  Result<messages::RecoverCatalogReply> recover_catalog(
      const std::vector<std::string>& shard_names,
      const std::vector<std::string>& discarded_names = {}) {
    messages::RecoverCatalogRequest request = make_recovery_request(shard_names);
    for (const std::string& name : discarded_names) request.add_discarded_names(name);
    return send_request(config_methods::recover_catalog, request, "config");
  }

  void recover_and_check(const std::string& expected_owner) {
    const auto reply = recover_catalog(cluster_.get_shard_names());
    ASSERT_TRUE(reply.ok()) << reply.error().message;
    for (Process* router : cluster_.get_members("")) router->start();
    const auto layout = run_task(connect_client(0).administration.read_layout(collection));
    ASSERT_TRUE(layout.has_value());
    EXPECT_EQ(layout->ranges.at(layout->ranges.size() - 2).shard, expected_owner);
    EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count);
    const Operation write = save_event(1, moved_key);
    ASSERT_TRUE(run_task(move_range(moved_min, "shard1")).is_ok);
    EXPECT_EQ(count_applications(write), 1);
  }

  // Moves a range from shard0 to shard2, and loses the config service after its commit. The
  // decision never reaches `uninformed_shards`.
  void lose_during_move(const std::vector<std::string>& uninformed_shards) {
    std::vector<MessageRule*> rules;
    for (const std::string& shard : uninformed_shards) {
      rules.push_back(
          &intercept_requests(shard_methods::finish_migration.id, MessageAction::drop, "", shard));
      rules.push_back(
          &intercept_replies(config_methods::decide_migration.id, MessageAction::drop, "", shard));
    }
    start_task(move_range(moved_min, "shard2"));
    wait_for_match(*rules.front());
    world_.run_for(200ms);
    lose_config_service();
    for (MessageRule* rule : rules) rule->release();
  }
};

TEST_F(ConfigRecoveryScenario, MoveThatNoShardLoggedIsAborted) {
  lose_during_move({"shard0", "shard2"});
  recover_and_check("shard0");
}

TEST_F(ConfigRecoveryScenario, MoveThatOnlyTheRecipientLoggedIsCommitted) {
  lose_during_move({"shard0"});
  recover_and_check("shard2");
}

TEST_F(ConfigRecoveryScenario, MoveThatOnlyTheDonorLoggedIsCommitted) {
  lose_during_move({"shard2"});
  recover_and_check("shard2");
}

TEST_F(ConfigRecoveryScenario, InterruptedRecoveryIsRepeated) {
  lose_during_move({"shard2"});
  MessageRule& rule =
      intercept_requests(shard_methods::rename_incarnation.id, MessageAction::drop, "", "shard1");
  EXPECT_FALSE(recover_catalog(cluster_.get_shard_names()).ok());
  EXPECT_FALSE(rule.get_matches().empty());
  for (Process* member : cluster_.get_members("config")) member->kill();
  for (Process* member : cluster_.get_members("config")) member->start();
  wait_for_primary("config");
  rule.release();
  recover_and_check("shard2");
}

TEST_F(ConfigRecoveryScenario, MissingShardIsRefused) {
  lose_config_service();
  EXPECT_EQ(recover_catalog({"shard0", "shard2"}).error().code, ErrorCode::illegal_operation);
  recover_and_check("shard0");
}

TEST_F(ConfigRecoveryScenario, RangesOfADiscardedShardLeaveAGap) {
  lose_config_service();
  for (Process* member : cluster_.get_members("shard1")) member->kill();
  const auto reply = recover_catalog({"shard0", "shard2"}, {"shard1"});
  ASSERT_FALSE(reply.ok());
  EXPECT_THAT(reply.error().message, testing::HasSubstr("have a gap"));
  for (Process* member : cluster_.get_members("shard1")) member->start();
  wait_for_primary("shard1");
  recover_and_check("shard0");
}

TEST_F(ConfigRecoveryScenario, ShardWithoutRangesMustBeNamedToo) {
  lose_config_service();
  EXPECT_THAT(recover_catalog({"shard0", "shard1"}).error().message,
              testing::HasSubstr("also had shard2"));
  recover_and_check("shard0");
  EXPECT_TRUE(recover_catalog(cluster_.get_shard_names()).ok());
}

TEST_F(ConfigRecoveryScenario, FormerNameKeepsTheMarksOfARenamedCollection) {
  const auto rename_collection = [&](const std::string& from, const std::string& to) {
    return run_task(connect_client(0).administration.run_command(
        "admin", fmt::format("{{'renameCollection': '{0}.{1}', 'to': '{0}.{2}'}}", database_name,
                             from, to)));
  };
  MessageRule& writes =
      intercept_requests(shard_methods::write_documents.id, MessageAction::observe);
  save_event(1, moved_key);
  const auto write = parse_request(shard_methods::write_documents, writes.get_matches().at(0));
  ASSERT_TRUE(rename_collection(collection, "renamed").is_ok);
  lose_config_service();
  ASSERT_TRUE(recover_catalog(cluster_.get_shard_names()).ok());

  messages::AbsentWriteRequest retry;
  retry.set_name(fmt::format("{}.{}", database_name, collection));
  retry.set_session(write.identity().session());
  retry.set_transaction_number(write.identity().transaction_number());
  EXPECT_EQ(send_request(config_methods::record_absent_write, retry, "config").value().outcome(),
            messages::AbsentWriteReply::ALREADY_USED);
  for (Process* router : cluster_.get_members("")) router->start();
  ASSERT_TRUE(rename_collection("renamed", collection).is_ok);
}

// Every message and every log entry of a recovery has one collection.
class ChunkedRecoveryScenario : public ConfigRecoveryScenario {
 protected:
  ChunkedRecoveryScenario()
      : ConfigRecoveryScenario(
            [](node::Settings& settings) { settings.config.recovery_chunk_bytes = 1; }) {}

  void create_collections() {
    for (const char* name : {"older", "newer"}) {
      const std::string command =
          fmt::format("{{'shardCollection': 'depot.{}', 'key': {{'_id': 'hashed'}}}}", name);
      ASSERT_TRUE(run_task(connect_client(0).administration.run_command("admin", command)).is_ok);
    }
  }

  int count_collections() {
    return send_request(config_methods::list_collections, {}, "config").value().collections_size();
  }
};

TEST_F(ChunkedRecoveryScenario, MoveOfAnEarlierPageIsCommitted) {
  create_collections();
  const int collection_count = count_collections();
  lose_during_move({"shard0"});
  recover_and_check("shard2");
  EXPECT_EQ(count_collections(), collection_count);
}

TEST_F(ChunkedRecoveryScenario, PartOfTheCatalogIsNeverUsed) {
  create_collections();
  const int collection_count = count_collections();
  lose_during_move({"shard2"});
  // The entry of depot.newer has committed when that of depot.older is replicated.
  const auto has_older_collection = [](const Message& message) {
    return message.body.find("depot.older") != std::string::npos;
  };
  MessageRule& rule = intercept_messages({.direction = MessageDirection::reply,
                                          .source = "config",
                                          .destination = "config",
                                          .predicate = has_older_collection},
                                         MessageAction::drop);
  const messages::RecoverCatalogRequest request =
      make_recovery_request({"shard2", "shard1", "shard0"});
  const auto interrupted = start_task(cluster_.get_set_client("config").call_primary_idempotent(
      config_methods::recover_catalog, request,
      cluster_.get_client_runtime().get_deadline_after(5s)));
  wait_for_match(rule);
  for (Process* member : cluster_.get_members("config")) member->kill();
  EXPECT_FALSE(finish_task(interrupted).ok());
  rule.release();
  for (Process* member : cluster_.get_members("config")) member->start();
  wait_for_primary("config");

  routing::RoutingRequest routing_request;
  routing_request.set_name("depot.newer");
  EXPECT_FALSE(
      send_request(config_methods::get_routing, routing_request, "config").value().exists());
  const auto added = run_task(run_catalog_command(config_methods::add_shard, request.shards(0)));
  ASSERT_FALSE(added.ok());
  EXPECT_THAT(added.error().message, testing::HasSubstr("holds no cluster"));
  recover_and_check("shard2");
  EXPECT_EQ(count_collections(), collection_count);
}

}  // namespace
}  // namespace waybill::simulation
