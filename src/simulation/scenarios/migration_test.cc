// "Interleaving" and "Bug" numbers refer to the tables in docs/testing.md.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using MigrationScenario = Scenario;

TEST_F(MigrationScenario, Interleaving01FenceIsRolledBackWithItsDonor) {
  Process& donor = wait_for_primary("shard0");
  MessageRule& fence_request = delay_fence_request();
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(fence_request);
  for (const Process* follower : get_followers("shard0")) {
    intercept_replies(replication::pull_method.id, MessageAction::drop, donor.get_name(),
                      follower->get_name());
  }
  const std::uint64_t fence_index = donor.get_status().last_index() + 1;
  fence_request.release();
  wait_until("the fence is appended",
             [&] { return donor.get_status().last_index() >= fence_index; });
  donor.kill();

  const Operation write = save_event(1, moved_key);
  EXPECT_GT(wait_for_primary("shard0").get_status().commit_index(), fence_index);
  finish_task(move);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(MigrationScenario, Interleaving02RangeMovesBackAfterDelete) {
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  EXPECT_EQ(save_event(0, moved_key, Action::remove).existed, true);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard0")).is_ok);
  EXPECT_EQ(run_task(read_key(connect_client(1), moved_key)).existed, false);
  world_.run_for(1min);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count - 1);
}

TEST_F(MigrationScenario, Interleaving03FenceRequestArrivesAfterAbort) {
  MessageRule& fence_request = delay_fence_request();
  const auto& decision =
      intercept_replies(shard_methods::finish_migration.id, MessageAction::observe, "shard0");
  start_task(move_range(moved_min, "shard2"));
  wait_for_match(fence_request);
  for (Process* member : cluster_.get_members("shard2")) member->kill();
  wait_for_match(decision);
  fence_request.release();

  const auto reply = repeat_request(shard_methods::fetch_chunk, fence_request, "shard0");
  ASSERT_FALSE(reply.ok());
  EXPECT_EQ(reply.error().code, ErrorCode::migration_finished);
  for (Process* member : cluster_.get_members("config")) member->kill();
  EXPECT_EQ(count_applications(save_event(1, moved_key)), 1);
}

class AllRangesScenario : public Scenario {
 protected:
  AllRangesScenario()
      : Scenario([](node::Settings& settings) { settings.router.max_listed_range_count = 0; }) {}
};

TEST_F(AllRangesScenario, Interleaving04ShardGainsTwoRangesAndFirstDecisionIsLate) {
  const std::vector<MessageRule*> first_decision = delay_decision("shard2");
  const auto first_move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(*first_decision.front());
  const auto second_move = start_task(move_range(12, "shard2"));
  world_.run_for(1s);
  const auto scan = start_task(scan_collection(connect_client(1)));
  world_.run_for(500ms);
  EXPECT_FALSE(scan->has_value());

  for (MessageRule* rule : first_decision) rule->release();
  EXPECT_EQ(count_documents(finish_task(scan)), key_count);
  EXPECT_TRUE(finish_task(first_move).is_ok);
  finish_task(second_move);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(2)))), key_count);
}

TEST_F(MigrationScenario, Interleaving05SupersededWriteReachesRecipient) {
  const auto& requests =
      intercept_requests(shard_methods::write_documents.id, MessageAction::observe);
  Client& client = connect_client(1);
  const Operation write = run_task(write_key(client, moved_key));
  ASSERT_EQ(run_task(write_key(client, resident_key)).outcome, Outcome::completed);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  save_event(1, moved_key);

  // The first write again, as a router sends it after refreshing its map.
  auto duplicate = parse_request(shard_methods::write_documents, requests.get_matches().front());
  *duplicate.mutable_header() =
      parse_request(shard_methods::write_documents, requests.get_matches().back()).header();
  const auto reply = send_request(shard_methods::write_documents, duplicate, "shard2");
  ASSERT_FALSE(reply.ok());
  EXPECT_EQ(reply.error().code, ErrorCode::transaction_too_old);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(MigrationScenario, Interleaving08HalfOfUnansweredUpdateManyMoves) {
  MessageRule& reply = intercept_replies(shard_methods::write_documents.id, MessageAction::drop,
                                         "shard0", "router-1");
  Client& client = connect_client(1);
  const auto update =
      start_task(client.writes.write_many(collection, select_id_interval(0, 12), Action::append));
  wait_for_match(reply);
  cluster_.get_process("router-1").pause();
  reply.release();
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  cluster_.get_process("router-1").resume();

  for (const Operation& write : finish_task(update)) EXPECT_EQ(count_applications(write), 1);
  EXPECT_EQ(client.writes.get_last_result().get_integer("n"), 12);
}

TEST_F(MigrationScenario, Bug16ConfigFailsOverDuringCommit) {
  Process& config_primary = wait_for_primary("config");
  MessageRule& fence_request = delay_fence_request();
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(fence_request);
  const std::uint64_t last_index = config_primary.get_status().last_index();
  fence_request.release();
  wait_until("config logs the move",
             [&] { return config_primary.get_status().durable_index() > last_index; });
  config_primary.lose_power();
  finish_task(move);

  const Operation write = save_event(1, moved_key);
  cluster_.get_process("router-2").kill();
  cluster_.get_process("router-2").start();
  EXPECT_TRUE(contains_event(run_task(read_key(connect_client(2), moved_key)), write));
}

TEST_F(MigrationScenario, Bug18ShardIsAskedToDonateAndReceiveAtOnce) {
  const auto incoming_move = start_task(move_range(moved_min, "shard1"));
  const auto outgoing_move = start_task(move_range(12, "shard2"));
  EXPECT_TRUE(finish_task(incoming_move).is_ok);
  EXPECT_TRUE(finish_task(outgoing_move).is_ok);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count);
}

TEST_F(MigrationScenario, Bug19DonorDoesNotLearnThatMoveCommitted) {
  const std::vector<MessageRule*> decision = delay_decision("shard0");
  start_task(move_range(moved_min, "shard2"));
  wait_for_match(*decision.front());
  world_.run_for(1min);
  const auto& donor_replies =
      intercept_replies(shard_methods::write_documents.id, MessageAction::observe, "shard0");
  run_task(write_key(connect_client(1, single_attempt), moved_key));
  EXPECT_FALSE(has_success(donor_replies));
  EXPECT_EQ(count_applications(save_event(1, resident_key)), 1);
}

TEST_F(MigrationScenario, Bug20DocumentChangesAfterItWasCopied) {
  MessageRule& chunk = intercept_replies(shard_methods::fetch_chunk.id, MessageAction::delay);
  MessageRule& fence_request = delay_fence_request();
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(chunk);
  const Operation early_write = save_event(1, moved_key);
  chunk.release();
  wait_for_match(fence_request);
  const Operation late_write = save_event(1, moved_key);
  fence_request.release();

  ASSERT_TRUE(finish_task(move).is_ok);
  EXPECT_EQ(count_applications(early_write), 1);
  EXPECT_EQ(count_applications(late_write), 1);
}

TEST_F(MigrationScenario, Bug21ChangesOutsideRangePrecedeLastChange) {
  MessageRule& fence_request = delay_fence_request();
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(fence_request);
  for (int index = 0; index < 30; ++index) save_event(1, resident_key);
  const Operation write = save_event(1, moved_key);
  fence_request.release();

  ASSERT_TRUE(finish_task(move).is_ok);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(MigrationScenario, Bug22WriteIsUncommittedWhenFenceArrives) {
  Process& donor = wait_for_primary("shard0");
  MessageRule& fence_request = delay_fence_request();
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(fence_request);
  MessageRule& entries =
      intercept_replies(replication::pull_method.id, MessageAction::delay, "shard0");
  const std::uint64_t last_index = donor.get_status().last_index();
  const auto write = start_task(write_key(connect_client(1), moved_key));
  wait_until("the write is appended", [&] { return donor.get_status().last_index() > last_index; });
  fence_request.release();
  world_.run_for(20ms);
  entries.release();

  ASSERT_TRUE(finish_task(move).is_ok);
  EXPECT_EQ(count_applications(finish_task(write)), 1);
}

TEST_F(MigrationScenario, Bug23RangeMovesBetweenShardsOfOneUpdateMany) {
  MessageRule& request = intercept_requests(shard_methods::write_documents.id, MessageAction::delay,
                                            "router-1", "shard1");
  const auto update =
      start_task(connect_client(1).writes.write_many(collection, select_all(), Action::append));
  wait_for_match(request);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard1")).is_ok);
  ASSERT_TRUE(run_task(move_range(12, "shard0")).is_ok);
  request.release();
  for (const Operation& write : finish_task(update)) EXPECT_EQ(count_applications(write), 1);
}

TEST_F(MigrationScenario, Bug24RangeMovesBetweenShardsOfOneScan) {
  MessageRule& request = intercept_requests(shard_methods::scan_documents.id, MessageAction::delay,
                                            "router-1", "shard1");
  const auto scan = start_task(scan_collection(connect_client(1)));
  wait_for_match(request);
  ASSERT_TRUE(run_task(move_range(12, "shard0")).is_ok);
  request.release();
  EXPECT_EQ(count_documents(finish_task(scan)), key_count);
}

TEST_F(MigrationScenario, Bug25RangeIsDeletedBeneathFollowerCursor) {
  const auto scan = start_task(scan_collection(
      connect_client(1), {.kind = CommandKind::follower_read, .batch_size = 2, .batch_delay = 2s}));
  world_.run_for(1s);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
  EXPECT_EQ(count_documents(finish_task(scan)), key_count);
}

class SmallLogScenario : public Scenario {
 protected:
  SmallLogScenario()
      : Scenario([](node::Settings& settings) {
          settings.replication.log_window_bytes = 16 * kibibyte;
        }) {}
};

TEST_F(SmallLogScenario, Bug26WriteHasLeftLogWhenRangeMoves) {
  const LostReply lost = lose_write_reply(moved_key);
  Process& donor = wait_for_primary("shard0");
  const std::uint64_t write_index = donor.get_status().last_index();
  for (int index = 0; index < 2000 && donor.get_status().first_index() <= write_index; ++index) {
    save_event(0, resident_key);
  }
  ASSERT_GT(donor.get_status().first_index(), write_index);
  ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);

  const Operation write = retry_write(lost);
  EXPECT_EQ(write.outcome, Outcome::completed);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(MigrationScenario, Bug27DonorFailsOverWhileFenced) {
  const std::vector<MessageRule*> decision = delay_decision("shard0");
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(*decision.front());
  wait_for_primary("shard0").kill();
  const auto& donor_replies =
      intercept_replies(shard_methods::write_documents.id, MessageAction::observe, "shard0");
  const auto write = start_task(write_key(connect_client(1), moved_key));
  world_.run_for(3s);
  for (MessageRule* rule : decision) rule->release();

  EXPECT_EQ(count_applications(finish_task(write)), 1);
  EXPECT_FALSE(has_success(donor_replies));
}

}  // namespace
}  // namespace waybill::simulation
