// Interleavings of addShard and removeShard.

#include "messages/shard_record.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class TopologyScenario : public Scenario {
 protected:
  messages::ListShardsReply list_shards() {
    messages::ListShardsRequest request;
    request.set_is_linearizable(true);
    return send_request(config_methods::list_shards, request, "config").value();
  }

  bool is_registered(const std::string& name) {
    return std::ranges::count(list_shards().shards(), name, &messages::ShardRecord::name) > 0;
  }

  CommandResult run_command(const std::string& command) {
    return run_task(connect_client(0).administration.run_command("admin", command));
  }

  void add_shard(const std::string& name) {
    const CommandResult result = run_command(fmt::format(
        "{{'addShard': '{}/{}'}}", name, fmt::join(make_add_request(name).addresses(), ",")));
    ASSERT_TRUE(result.is_ok);
  }

  messages::AddShardRequest make_add_request(const std::string& name) {
    messages::AddShardRequest request;
    request.set_min_shard_id(messages::get_min_shard_id(list_shards(), name));
    request.set_name(name);
    for (Process* member : cluster_.get_members(name)) request.add_addresses(member->get_address());
    return request;
  }

  void remove_empty_shard(const std::string& name) {
    const std::string command = fmt::format("{{'removeShard': '{}'}}", name);
    ASSERT_TRUE(run_command(command).is_ok);
    ASSERT_EQ(run_command(command).get_reply().get("state").as_string(), "completed");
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
    const auto delayed_addition =
        start_task(run_catalog_command(config_methods::add_shard, request));
    wait_for_match(claim_reply);
    ASSERT_TRUE(run_task(run_catalog_command(config_methods::add_shard, request)).ok());
    remove_empty_shard(name);
    claim_reply.release();

    const auto reply = finish_task(delayed_addition);
    ASSERT_FALSE(reply.ok());
    EXPECT_EQ(reply.error().code, ErrorCode::conflicting_operation_in_progress);
    EXPECT_FALSE(is_registered(name));
    // An addShard that starts after the removal still succeeds.
    add_shard(name);
  }
};

TEST_F(TopologyScenario, DelayedAdditionOfNewShardDoesNotUndoRemoval) {
  check_delayed_addition(cluster_.start_shard());
}

TEST_F(TopologyScenario, DelayedAdditionOfRegisteredShardDoesNotUndoRemoval) {
  check_delayed_addition("shard2");
}

TEST_F(TopologyScenario, AdditionThatArrivesAfterRemovalIsRefused) {
  const std::string name = cluster_.start_shard();
  wait_for_primary(name);
  const MessageRule& requests =
      intercept_requests(config_methods::add_shard.id, MessageAction::observe);
  add_shard(name);
  remove_empty_shard(name);
  EXPECT_FALSE(repeat_request(config_methods::add_shard, requests, "config").ok());
  EXPECT_FALSE(is_registered(name));
}

TEST_F(TopologyScenario, RequestsOfAbandonedAdditionClaimNoShard) {
  const std::string name = cluster_.start_shard();
  wait_for_primary(name);
  const MessageRule& requests =
      intercept_requests(config_methods::add_shard.id, MessageAction::observe);
  add_shard(name);
  remove_empty_shard(name);
  const std::vector<Message> late_requests = requests.get_matches();
  const std::string other_name = cluster_.start_shard();
  wait_for_primary(other_name);
  for (const Message& message : late_requests) {
    // As if an unused replica set had taken over the removed shard's name and addresses.
    messages::AddShardRequest request = make_add_request(other_name);
    *request.mutable_identity() = parse_request(config_methods::add_shard, message).identity();
    std::ignore = send_request(config_methods::add_shard, request, "config");
  }
  EXPECT_FALSE(is_registered(other_name));
  EXPECT_EQ(send_request(shard_methods::read_catalog, {}, other_name)->config_set_id(), 0);
}

TEST_F(TopologyScenario, RemovalThatArrivesAfterAdditionIsRefused) {
  const MessageRule& requests =
      intercept_requests(config_methods::remove_shard.id, MessageAction::observe);
  remove_empty_shard("shard2");
  add_shard("shard2");
  EXPECT_FALSE(repeat_request(config_methods::remove_shard, requests, "config").ok());
  const messages::ListShardsReply list = list_shards();
  EXPECT_TRUE(std::ranges::none_of(list.shards(), &messages::ShardRecord::is_draining));
}

}  // namespace
}  // namespace waybill::simulation
