// Interleavings of addShard and removeShard.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class TopologyScenario : public Scenario {
 protected:
  messages::AddShardRequest make_add_request(const std::string& name) {
    messages::AddShardRequest request;
    request.set_name(name);
    for (Process* member : cluster_.get_members(name)) request.add_addresses(member->get_address());
    return request;
  }

  void remove_empty_shard(const std::string& name) {
    messages::RemoveShardRequest request;
    request.set_name(name);
    ASSERT_TRUE(send_request(config_methods::remove_shard, request, "config").ok());
    const auto reply = send_request(config_methods::remove_shard, request, "config");
    ASSERT_TRUE(reply.ok()) << reply.error().message;
    ASSERT_EQ(reply->state(), messages::RemoveShardReply::COMPLETED);
  }

  // Delays the shard's reply to one addShard until a second addShard and a removal have completed.
  void check_delayed_addition(const std::string& name) {
    wait_for_primary(name);
    const messages::AddShardRequest request = make_add_request(name);
    const auto is_success = [](const Message& message) { return !message.is_error; };
    MessageRule& claim_reply = intercept_messages({.method_id = shard_methods::claim_shard.id,
                                                   .direction = MessageDirection::reply,
                                                   .predicate = is_success},
                                                  MessageAction::delay, 1);
    const auto delayed_addition = start_task(cluster_.get_set_client("config").call_primary(
        config_methods::add_shard, request, cluster_.get_client_runtime().get_deadline_after(5s)));
    wait_for_match(claim_reply);
    ASSERT_TRUE(send_request(config_methods::add_shard, request, "config").ok());
    remove_empty_shard(name);
    claim_reply.release();

    const auto reply = finish_task(delayed_addition);
    ASSERT_FALSE(reply.ok());
    EXPECT_EQ(reply.error().code, ErrorCode::conflicting_operation_in_progress);
    messages::ListShardsRequest list_request;
    list_request.set_is_linearizable(true);
    const auto list = send_request(config_methods::list_shards, list_request, "config");
    ASSERT_TRUE(list.ok());
    for (const messages::ShardRecord& shard : list->shards()) EXPECT_NE(shard.name(), name);
    // An addShard that starts after the removal still succeeds.
    EXPECT_TRUE(send_request(config_methods::add_shard, request, "config").ok());
  }
};

TEST_F(TopologyScenario, DelayedAdditionOfNewShardDoesNotUndoRemoval) {
  check_delayed_addition(cluster_.start_shard());
}

TEST_F(TopologyScenario, DelayedAdditionOfRegisteredShardDoesNotUndoRemoval) {
  check_delayed_addition("shard2");
}

}  // namespace
}  // namespace waybill::simulation
