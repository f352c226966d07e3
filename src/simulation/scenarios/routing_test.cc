// "Bug" numbers refer to the table in docs/testing.md.

#include "messages/cluster_methods.h"
#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using ConfigOutageScenario = Scenario;

TEST_F(ConfigOutageScenario, ReadsAndWritesContinueAcrossShardFailover) {
  // Router 1 is stale, so it depends on the delta that the donor's refusal carries.
  ASSERT_TRUE(run_task(move_range(moved_min, "shard1")).is_ok);
  ASSERT_EQ(run_task(read_key(connect_client(0), moved_key)).existed, true);
  for (Process* member : cluster_.get_members("config")) member->lose_power();
  for (const char* failed_shard : {"shard0", "shard1"}) {
    wait_for_primary(failed_shard).kill();
    world_.run_for(1min);
    for (const std::size_t router_index : {0, 1, 2}) {
      EXPECT_EQ(count_applications(save_event(router_index, resident_key)), 1);
      EXPECT_EQ(count_applications(save_event(router_index, moved_key)), 1);
      EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(router_index)))),
                key_count);
    }
  }
}

TEST_F(ConfigOutageScenario, Bug14RestartedShardMeetsStaleRouter) {
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  const Operation write = save_event(0, moved_key);
  // After a power loss the shard needs its registration and a confirmation, but gets no repair.
  const auto is_other_method = [](const Message& message) {
    return message.method_id != config_methods::list_shards.id &&
           message.method_id != messages::cluster_methods::read_commit_evidence.id &&
           message.method_id != replication::find_primary_method.id &&
           message.method_id != config_methods::confirm_shard.id;
  };
  std::vector<MessageRule*> rules;
  for (const MessageDirection direction : {MessageDirection::request, MessageDirection::reply}) {
    rules.push_back(&intercept_messages(
        {std::nullopt, direction, "config", "shard0", is_other_method}, MessageAction::drop));
  }
  for (Process* member : cluster_.get_members("shard0")) {
    member->lose_power();
    member->start();
  }
  wait_for_primary("shard0");
  EXPECT_EQ(run_task(read_key(connect_client(0), resident_key)).outcome, Outcome::completed);
  for (Process* member : cluster_.get_members("config")) member->kill();
  for (MessageRule* rule : rules) rule->release();
  const auto& replies =
      intercept_replies(shard_methods::get_documents.id, MessageAction::observe, "shard0");
  const auto read = start_task(read_key(connect_client(1), moved_key));
  wait_until("shard0 refuses", [&] { return has_error(replies, ErrorCode::stale_routing); });
  for (Process* member : cluster_.get_members("config")) member->start();
  EXPECT_TRUE(contains_event(finish_task(read), write));
  EXPECT_FALSE(has_success(replies));
}

// Routers ignore the deltas in refusals, so that every refresh goes to the config service.
class RefreshScenario : public Scenario {
 protected:
  RefreshScenario()
      : Scenario(
            [](node::Settings& settings) { settings.router.routing.use_carried_deltas = false; }) {}

  MessageRule& count_refreshes() {
    return intercept_requests(config_methods::get_routing.id, MessageAction::observe, "router-1");
  }

  MessageRule& delay_first_refresh_reply() {
    return intercept_messages(
        {config_methods::get_routing.id, MessageDirection::reply, "", "router-1"},
        MessageAction::delay, 1);
  }
};

TEST_F(RefreshScenario, Bug30RefreshSpansDropAndRecreation) {
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  MessageRule& request =
      intercept_requests(config_methods::get_routing.id, MessageAction::delay, "router-1");
  const auto write = start_task(write_key(connect_client(1), moved_key, Action::upsert));
  wait_for_match(request);
  recreate_collection("shard1", "{'depot': 1}");
  request.release();
  EXPECT_EQ(finish_task(write).existed, false);
  EXPECT_EQ(count_applications(finish_task(write)), 1);
}

TEST_F(RefreshScenario, Bug31RequestArrivesDuringOlderRefresh) {
  run_task(connect_client(0).writes.drop_collection(collection));
  const auto reports_no_collection = [](const Message& message) {
    routing::RoutingReply reply;
    return !message.is_error && reply.ParseFromString(message.body) && !reply.exists();
  };
  // The first reply makes the router forget its table; the second is the delayed one.
  ASSERT_EQ(run_task(read_key(connect_client(1), moved_key)).existed, false);
  MessageRule& reply = intercept_messages({config_methods::get_routing.id, MessageDirection::reply,
                                           "", "router-1", reports_no_collection},
                                          MessageAction::delay);
  start_task(read_key(connect_client(1), moved_key));
  wait_for_match(reply);
  const Operation write = save_event(0, moved_key);
  const auto read = start_task(read_key(connect_client(1), moved_key));
  world_.run_for(10ms);
  reply.release();
  EXPECT_TRUE(contains_event(finish_task(read), write));
}

TEST_F(RefreshScenario, Bug32ManyRefusedRequestsShareOneRefresh) {
  ASSERT_TRUE(run_task(move_range(moved_min, "shard1")).is_ok);
  wait_for_convergence();
  const MessageRule& refreshes = count_refreshes();
  std::vector<Pending<Operation>> reads;
  reads.reserve(50);
  for (int index = 0; index < 50; ++index) {
    reads.push_back(start_task(read_key(connect_client(1), moved_key)));
  }
  for (const auto& read : reads) EXPECT_EQ(finish_task(read).existed, true);
  EXPECT_EQ(refreshes.get_matches().size(), 1);
}

TEST_F(RefreshScenario, Bug33SplitAndMergeRefuseNoRequest) {
  AdministrationClient& administration = connect_client(0).administration;
  ASSERT_TRUE(run_task(administration.split_range(collection, "{'_id': 9}")).is_ok);
  ASSERT_TRUE(
      run_task(administration.merge_ranges(collection, "{'_id': {'$minKey': 1}}", "{'_id': 9}"))
          .is_ok);
  const MessageRule& refreshes = count_refreshes();
  save_event(1, moved_key);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count);
  EXPECT_FALSE(refreshes.has_matched());
}

TEST_F(RefreshScenario, Bug34OldRefreshReplyArrivesAfterNewer) {
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  MessageRule& old_reply = delay_first_refresh_reply();
  const auto read = start_task(read_key(connect_client(1), moved_key));
  wait_for_match(old_reply);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard1")).is_ok);
  EXPECT_EQ(finish_task(read).existed, true);
  old_reply.release();
  world_.run_for(10ms);

  const MessageRule& refreshes = count_refreshes();
  save_event(1, moved_key);
  EXPECT_FALSE(refreshes.has_matched());
}

TEST_F(RefreshScenario, Bug35RecipientIsBehindRouter) {
  const std::vector<MessageRule*> decision = delay_decision("shard2");
  start_task(move_range(moved_min, "shard2"));
  wait_for_match(*decision.front());
  const auto& replies =
      intercept_replies(shard_methods::get_documents.id, MessageAction::observe, "shard2");
  const auto read = start_task(read_key(connect_client(1), moved_key));
  wait_for_match(replies);
  const MessageRule& refreshes = count_refreshes();
  world_.run_for(2s);
  EXPECT_FALSE(has_error(replies, ErrorCode::stale_routing));
  EXPECT_FALSE(refreshes.has_matched());
  for (MessageRule* rule : decision) rule->release();
  EXPECT_EQ(finish_task(read).existed, true);
}

TEST_F(RefreshScenario, Bug36DeadShardCausesFewRefreshes) {
  for (Process* member : cluster_.get_members("shard0")) member->kill();
  const MessageRule& refreshes = count_refreshes();
  for (int index = 0; index < 50; ++index) start_task(read_key(connect_client(1), resident_key));
  const Duration outage = 5s;
  world_.run_for(outage);
  EXPECT_LE(refreshes.get_matches().size(),
            1 + outage / cluster_.get_settings().router.unreachable_refresh_interval);
}

}  // namespace
}  // namespace waybill::simulation
