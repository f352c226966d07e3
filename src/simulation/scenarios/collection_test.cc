// "Interleaving" and "Bug" numbers refer to the tables in docs/testing.md.

#include "document/shard_key_pattern.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using CollectionScenario = Scenario;

TEST_F(CollectionScenario, Interleaving06RetryArrivesAfterTwoRecreations) {
  const LostReply lost = lose_write_reply(moved_key, Action::upsert);
  recreate_collection("shard1");
  recreate_collection("shard2");
  const Operation write = retry_write(lost);
  EXPECT_EQ(ErrorCode{write.error_code}, ErrorCode::query_plan_killed);
  cluster_.get_process("router-1").resume();
  world_.run_for(5s);
  EXPECT_EQ(count_applications(write), 0);
}

class RenameScenario : public Scenario {
 protected:
  Task<CommandResult> rename_collection(const std::string& from, const std::string& to) {
    return connect_client(0).administration.run_command(
        "admin",
        fmt::format("{{'renameCollection': '{0}.{1}', 'to': '{0}.{2}'}}", database_name, from, to));
  }
};

TEST_F(RenameScenario, RetryAfterRenameAndItsReversalIsNotAppliedAgain) {
  const LostReply lost = lose_write_reply(moved_key);
  ASSERT_TRUE(run_task(rename_collection(collection, "renamed")).is_ok);
  ASSERT_TRUE(run_task(rename_collection("renamed", collection)).is_ok);
  const Operation write = retry_write(lost);
  cluster_.get_process("router-1").resume();
  world_.run_for(5s);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(RenameScenario, NewConfigPrimaryFinishesRenameThatReachedOneShard) {
  MessageRule& request =
      intercept_requests(shard_methods::rename_incarnation.id, MessageAction::drop, "", "shard1");
  const auto rename = start_task(rename_collection(collection, "renamed"));
  wait_for_match(request);
  world_.run_for(100ms);
  wait_for_primary("config").kill();
  request.release();
  ASSERT_TRUE(finish_task(rename).is_ok);
  ASSERT_TRUE(run_task(rename_collection("renamed", collection)).is_ok);
  save_event(1, moved_key);
}

TEST_F(CollectionScenario, RetryBetweenDropAndRecreationDoesNotReportNoMatch) {
  const LostReply lost = lose_write_reply(moved_key);
  run_task(connect_client(0).writes.drop_collection(collection));
  EXPECT_EQ(ErrorCode{retry_write(lost).error_code}, ErrorCode::query_plan_killed);
}

TEST_F(CollectionScenario, Interleaving07KeylessWriteRunsOnTwoRouters) {
  const Selection selection = select_tag(2);
  const Key first_choice = selection.keys.back();
  for (const Key key : selection.keys) {
    if (key != first_choice) save_event(0, key, Action::remove);
  }
  MessageRule& first_write =
      intercept_requests(shard_methods::write_documents.id, MessageAction::delay, "router-1");
  Client& client = connect_client(1, {.attempt_timeout = 200ms});
  client.session.hold_retries(true);
  const auto write = start_task(client.writes.append_to_any(collection, selection));
  wait_for_match(first_write);
  cluster_.get_process("router-1").pause();
  // The retry can find only a document of the other shard.
  save_event(0, first_choice, Action::remove);
  save_event(0, selection.keys.front());
  client.session.hold_retries(false);
  const History operations = finish_task(write);
  save_event(0, first_choice);
  first_write.release();
  cluster_.get_process("router-1").resume();
  world_.run_for(5s);

  EXPECT_EQ(count_applications(operations.front()), 1);
  EXPECT_EQ(count_applications(operations.back()), 0);
}

TEST_F(CollectionScenario, Interleaving09StaleRouterAndCursorMeetRekeyedCollection) {
  Client& client = connect_client(0);
  run_task(client.writes.drop_collection(collection));
  run_task(client.writes.write_documents(collection, select_all().keys, Action::insert));
  const auto scan =
      start_task(scan_collection(connect_client(1), {.batch_size = 2, .batch_delay = 2s}));
  ASSERT_EQ(run_task(read_key(connect_client(2), moved_key)).existed, true);
  world_.run_for(100ms);
  ASSERT_TRUE(run_task(client.administration.shard_collection(collection, "{'depot': 1}")).is_ok);

  EXPECT_EQ(save_event(2, moved_key).existed, true);
  EXPECT_EQ(ErrorCode{finish_task(scan).back().error_code}, ErrorCode::query_plan_killed);
  EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(1)))), key_count);
}

TEST_F(CollectionScenario, DeposedPrimaryDoesNotReportThatRekeyingFailed) {
  messages::RekeyCollectionRequest request;
  request.set_operation_id(1);
  request.set_wait_ms(20);
  request.mutable_metadata()->set_shard_key(
      std::string(document::ShardKeyPattern().get_document().bytes()));
  request.mutable_metadata()->set_incarnation(100);
  ASSERT_EQ(send_request(shard_methods::rekey_collection, request, "shard0")->state(),
            messages::OperationProgress::STATE_FAILED);

  Process& deposed = wait_for_primary("shard0");
  isolate_from_set(deposed);
  deposed.pause();
  wait_for_primary("shard0", &deposed);
  // The successor may have created this incarnation, and may have re-keyed it.
  request.mutable_metadata()->set_incarnation(101);
  const auto poll = start_task(cluster_.get_set_client("shard0").call_primary(
      shard_methods::rekey_collection, request,
      cluster_.get_client_runtime().get_deadline_after(50ms)));
  deposed.resume();
  const Result<messages::OperationProgress> progress = finish_task(poll);
  ASSERT_TRUE(progress.ok()) << progress.error().to_string();
  EXPECT_EQ(progress->state(), messages::OperationProgress::STATE_RUNNING);
}

TEST_F(CollectionScenario, Interleaving10SessionReadsFollowerOfOldOwnerAfterNewIncarnation) {
  const std::vector<Process*> followers = get_followers("shard0");
  MessageRule& entries = intercept_replies(replication::pull_method.id, MessageAction::delay, "",
                                           followers[0]->get_name());
  recreate_collection("shard2");
  const Operation write = save_event(0, moved_key);
  Client& client = connect_client(0);
  ASSERT_TRUE(contains_event(run_task(read_key(client, moved_key)), write));

  disconnect_hosts("router-1", followers[1]->get_name());
  client.session.select_router(1);
  const auto read = start_task(read_key(client, moved_key, CommandKind::follower_read));
  world_.run_for(1s);
  entries.release();
  EXPECT_TRUE(contains_event(finish_task(read), write));
}

TEST_F(CollectionScenario, Interleaving11RouterThatSawDropIsAskedForSuccessorsDocument) {
  run_task(connect_client(1).writes.drop_collection(collection));
  ASSERT_EQ(run_task(read_key(connect_client(1), moved_key)).existed, false);
  const Operation write = save_event(0, moved_key);
  EXPECT_TRUE(contains_event(run_task(read_key(connect_client(1), moved_key)), write));
}

TEST_F(CollectionScenario, Interleaving16WallClockJumpsBetweenWriteAndRetry) {
  const LostReply lost = lose_write_reply(moved_key);
  for (Process& process : cluster_.get_processes()) process.get_host().clock.jump_wall_time(24h);
  save_event(0, resident_key);
  world_.run_for(2min);
  save_event(0, resident_key);
  const Operation write = retry_write(lost);
  EXPECT_EQ(write.outcome, Outcome::completed);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(CollectionScenario, SessionTimeFromFastWallClockIsAcceptedByIdleRouter) {
  wait_for_primary("shard0").get_host().clock.jump_wall_time(24h);
  Client& client = connect_client(0);
  const Operation write = run_task(write_key(client, moved_key));
  client.session.select_router(1);
  EXPECT_TRUE(
      contains_event(run_task(read_key(client, moved_key, CommandKind::follower_read)), write));
}

TEST_F(CollectionScenario, Bug15FollowerServesRecreatedCollectionWithEqualVersion) {
  recreate_collection("shard0");
  save_event(1, moved_key);
  recreate_collection("shard0");
  const Operation write = save_event(0, moved_key);
  wait_for_convergence();
  const Operation read =
      run_task(read_key(connect_client(1), moved_key, CommandKind::follower_read));
  ASSERT_TRUE(read.document.has_value());
  EXPECT_THAT(read.document->events, testing::ElementsAre(write.event));
}

TEST_F(CollectionScenario, Bug17ShardFailsOverDuringDrop) {
  const auto& tombstone = intercept_replies(shard_methods::drop_incarnation.id, MessageAction::drop,
                                            wait_for_primary("shard0").get_name());
  const auto drop = start_task(connect_client(0).writes.drop_collection(collection));
  wait_for_match(tombstone);
  wait_for_primary("shard0").kill();
  ASSERT_EQ(finish_task(drop).front().outcome, Outcome::completed);

  const Operation write = save_event(1, moved_key);
  EXPECT_EQ(write.existed, false);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(CollectionScenario, Bug28DropWaitsForUnreachableShard) {
  for (const Process* member : cluster_.get_members("shard1")) {
    for (const Process* other : cluster_.get_members("config")) {
      disconnect_hosts(member->get_name(), other->get_name());
    }
  }
  const auto drop = start_task(connect_client(0).writes.drop_collection(collection));
  world_.run_for(2s);
  wait_for_primary("config").kill();
  world_.run_for(2s);
  EXPECT_FALSE(drop->has_value());

  fabric_.heal_all();
  EXPECT_EQ(finish_task(drop).front().outcome, Outcome::completed);
  EXPECT_EQ(run_task(read_key(connect_client(1), key_count - 1)).existed, false);
}

TEST_F(CollectionScenario, Bug29DropRequestsRepeatAfterRecreation) {
  const auto& collection_drop =
      intercept_requests(config_methods::drop_collection.id, MessageAction::observe);
  const auto& database_drop =
      intercept_requests(config_methods::drop_database.id, MessageAction::observe);
  recreate_collection("shard0");
  run_task(connect_client(0).writes.drop_database({collection}));
  const Operation write = save_event(0, moved_key);
  wait_for_primary("config").kill();

  EXPECT_TRUE(repeat_request(config_methods::drop_collection, collection_drop, "config").ok());
  // The first request has no ticket, and the second has that of the finished command.
  EXPECT_FALSE(repeat_request(config_methods::drop_database, database_drop, "config").ok());
  const auto with_ticket =
      parse_request(config_methods::drop_database, database_drop.get_matches().at(1));
  EXPECT_TRUE(send_request(config_methods::drop_database, with_ticket, "config").ok());
  EXPECT_EQ(count_applications(write), 1);
}

}  // namespace
}  // namespace waybill::simulation
