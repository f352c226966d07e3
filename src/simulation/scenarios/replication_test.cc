// "Interleaving" and "Bug" numbers refer to the tables in docs/testing.md.

#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"
#include "storage/store/store.h"

namespace waybill::simulation {
namespace {

// Acts on shard0, whose members are `primary_`, `first_` and `second_` at the start.
class ReplicationScenario : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    primary_ = &wait_for_primary("shard0");
    const std::vector<Process*> followers = get_followers("shard0");
    first_ = followers[0];
    second_ = followers[1];
    // Ends the idle state, in which failures are noticed later.
    save_event(0, resident_key);
    wait_for_convergence();
  }

  // Router 1 can then reach only `primary_`, and the other members cannot.
  void partition_primary_with_router() {
    isolate_from_set(*primary_);
    disconnect_hosts("router-0", primary_->get_name());
    disconnect_hosts("router-1", first_->get_name());
    disconnect_hosts("router-1", second_->get_name());
  }

  // Has `member` append a write of router 1.
  Pending<Operation> start_appended_write(Process& member, Key key,
                                          Action action = Action::append) {
    const std::uint64_t last_index = member.get_status().last_index();
    auto write = start_task(write_key(connect_client(1, single_attempt), key, action));
    wait_until("the write is appended",
               [&] { return member.get_status().last_index() > last_index; });
    return write;
  }

  // Leaves `count` writes in the log of the partitioned `primary_` that nobody retries.
  Operation append_dead_branch(int count) {
    partition_primary_with_router();
    Pending<Operation> write;
    for (int index = 0; index < count; ++index) write = start_appended_write(*primary_, moved_key);
    world_.run_for(10ms);
    cluster_.get_process("router-1").kill();
    return finish_task(write);
  }

  // Returns a write that only `primary_` and `first_` hold; `second_` is down.
  Operation save_event_without_second() {
    second_->kill();
    return save_event(0, moved_key);
  }

  void expect_no_primary() {
    EXPECT_FALSE(world_.run_until([&] { return cluster_.find_primary("shard0") != nullptr; }, 10s));
  }

  MessageRule& observe_write_replies(const Process& member) {
    return intercept_replies(shard_methods::write_documents.id, MessageAction::observe,
                             member.get_name(), "router-1");
  }

  Process* primary_ = nullptr;
  Process* first_ = nullptr;
  Process* second_ = nullptr;
};

TEST_F(ReplicationScenario, Interleaving12DelayedLeadershipTransferArrivesDuringReads) {
  MessageRule& take_over =
      intercept_requests(replication::take_over_method.id, MessageAction::delay);
  const replication::Empty request;
  start_task(cluster_.get_set_client("shard0").call_primary(
      replication::step_down_method, request,
      cluster_.get_client_runtime().get_deadline_after(1s)));
  wait_for_match(take_over);
  // The transfer has timed out or been superseded, and some member serves reads.
  EXPECT_EQ(run_task(read_key(connect_client(1), moved_key)).existed, true);
  Process& reader = wait_for_primary("shard0");
  take_over.release();
  world_.run_for(1ms);
  isolate_from_set(reader);
  disconnect_hosts("router-0", reader.get_name());

  const Operation write = save_event(0, moved_key);
  EXPECT_TRUE(contains_event(run_task(read_key(connect_client(1), moved_key)), write));
}

TEST_F(ReplicationScenario, Interleaving12DeposedPrimaryFindsNoMatch) {
  save_event(1, moved_key, Action::remove);
  partition_primary_with_router();
  primary_->pause();
  save_event(0, moved_key, Action::insert);
  const auto write = start_task(write_key(connect_client(1, single_attempt), moved_key));
  world_.run_for(5ms);
  primary_->resume();
  EXPECT_NE(finish_task(write).outcome, Outcome::completed);
}

TEST_F(ReplicationScenario, Interleaving13AcknowledgementArrivesAfterItsMemberWasWiped) {
  second_->kill();
  const std::uint64_t write_index = primary_->get_status().last_index() + 1;
  const auto acknowledges_write = [write_index](const Message& message) {
    replication::PullRequest request;
    return request.ParseFromString(message.body) && request.report().durable_index() >= write_index;
  };
  MessageRule& acknowledgement =
      intercept_messages({replication::pull_method.id, MessageDirection::request,
                          first_->get_name(), "", acknowledges_write},
                         MessageAction::delay, 1);
  const auto write = start_appended_write(*primary_, moved_key);
  wait_for_match(acknowledgement);
  // A power loss leaves the old connection open at the primary.
  first_->lose_power();
  first_->wipe_disk();
  first_->start();
  world_.run_for(50ms);
  acknowledgement.release();
  world_.run_for(20ms);
  primary_->kill();
  second_->start();
  world_.run_for(5s);
  primary_->start();

  // The checkers require the write if it was acknowledged.
  const Operation result = finish_task(write);
  EXPECT_GE(count_applications(result), result.outcome == Outcome::completed ? 1 : 0);
}

TEST_F(ReplicationScenario, Interleaving14WinnerOfAllMemberElectionCrashes) {
  const Operation write = save_event_without_second();
  primary_->lose_power();
  first_->wipe_disk();
  const std::uint64_t old_win_count = world_.get_probe_count("recovered_by_unanimous_election");
  MessageRule& entries =
      intercept_replies(replication::pull_method.id, MessageAction::drop, "shard0");
  for (Process* member : {primary_, first_, second_}) member->start();
  wait_until("a member wins", [&] {
    return world_.get_probe_count("recovered_by_unanimous_election") > old_win_count;
  });
  world_.run_for(5ms);
  primary_->kill();
  entries.release();

  expect_no_primary();
  primary_->start();
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ReplicationScenario, Interleaving15RecoveringMemberRestartsAgain) {
  const Operation write = save_event_without_second();
  primary_->kill();
  first_->lose_power();
  first_->wipe_disk();
  second_->start();
  for (int restart = 0; restart < 2; ++restart) {
    first_->kill();
    first_->start();
    expect_no_primary();
    EXPECT_TRUE(first_->get_status().is_recovering());
  }
  primary_->start();
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ReplicationScenario, Interleaving15OldDiskHasDivergentEntryAtMarkerIndex) {
  append_dead_branch(10);
  const simulated_runtime::DiskImage old_disk = primary_->capture_disk();
  const std::uint64_t old_last_index = primary_->get_status().last_index();
  wait_for_primary("shard0", primary_);
  fabric_.heal_all();
  const Operation write = save_event(0, moved_key);
  wait_for_convergence();
  ASSERT_LE(primary_->get_status().last_index(), old_last_index);

  // The marker survives, and the old log is long enough to hold its index.
  isolate_from_set(*primary_);
  primary_->restore_disk(old_disk);
  primary_->start();
  world_.run_for(2s);
  EXPECT_TRUE(primary_->get_status().is_recovering());
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ReplicationScenario, Bug01FollowerReceivesOldPrimarysEntryAfterVoting) {
  const MessageRule& replies = observe_write_replies(*primary_);
  partition_primary_with_router();
  start_appended_write(*primary_, moved_key);
  // Paused, the old primary neither times out nor learns of the election.
  world_.run_for(5ms);
  primary_->pause();
  wait_for_primary("shard0", primary_);
  cluster_.get_process("router-1").pause();
  fabric_.heal_all();
  world_.run_for(50ms);
  primary_->resume();
  wait_for_convergence();
  EXPECT_FALSE(has_success(replies));
}

TEST_F(ReplicationScenario, Bug02PrimaryIsReelectedAfterRollingBackWaitingWrite) {
  const MessageRule& replies = observe_write_replies(*primary_);
  partition_primary_with_router();
  start_appended_write(*primary_, moved_key);
  cluster_.get_process("router-1").pause();
  wait_for_primary("shard0", primary_);
  fabric_.heal_all();
  transfer_leadership(*primary_);
  save_event(0, moved_key);
  EXPECT_FALSE(has_success(replies));
}

TEST_F(ReplicationScenario, Bug03LongerStaleBranchMeetsCommittedEntry) {
  const Operation dead_write = append_dead_branch(10);
  const Operation write = save_event(0, moved_key);
  wait_for_primary("shard0", primary_).kill();
  fabric_.heal_all();
  EXPECT_EQ(count_applications(write), 1);
  EXPECT_EQ(count_applications(dead_write), 0);
}

TEST_F(ReplicationScenario, Bug04RolledBackPositionIsNotCounted) {
  append_dead_branch(10);
  Process& successor = wait_for_primary("shard0", primary_);
  fabric_.heal_all();
  wait_for_convergence();
  cluster_.get_process("router-1").start();
  save_event(1, resident_key);
  const MessageRule& replies = observe_write_replies(successor);
  intercept_replies(replication::pull_method.id, MessageAction::drop, "shard0");
  finish_task(start_appended_write(successor, moved_key));
  EXPECT_FALSE(has_success(replies));
}

TEST_F(ReplicationScenario, Bug05MemberOnDeadBranchLearnsLaterCommitIndex) {
  const Operation dead_write = append_dead_branch(2);
  for (int index = 0; index < 5; ++index) save_event(0, resident_key);
  fabric_.heal_all();
  disconnect_hosts("router-2", first_->get_name());
  disconnect_hosts("router-2", second_->get_name());
  wait_for_convergence();
  const Operation read =
      run_task(read_key(connect_client(2), moved_key, CommandKind::follower_read));
  EXPECT_EQ(read.existed, true);
  EXPECT_FALSE(contains_event(read, dead_write));
}

TEST_F(ReplicationScenario, Bug06WriteWithoutMajorityHasUnknownOutcome) {
  first_->kill();
  second_->kill();
  EXPECT_EQ(finish_task(start_appended_write(*primary_, moved_key)).outcome, Outcome::unknown);
}

TEST_F(ReplicationScenario, Bug07PartitionedPrimaryIsAskedToRead) {
  partition_primary_with_router();
  primary_->pause();
  save_event(0, moved_key);
  const auto read = start_task(read_key(connect_client(1, single_attempt), moved_key));
  world_.run_for(5ms);
  primary_->resume();
  EXPECT_EQ(finish_task(read).outcome, Outcome::refused);
}

TEST_F(ReplicationScenario, Bug08SessionReadsLaggingFollowerAcrossFailover) {
  MessageRule& entries =
      intercept_replies(replication::pull_method.id, MessageAction::drop, "", second_->get_name());
  Client& client = connect_client(0);
  const Operation write = run_task(write_key(client, moved_key));
  primary_->kill();
  client.session.select_router(1);
  disconnect_hosts("router-1", first_->get_name());
  const auto read = start_task(read_key(client, moved_key, CommandKind::follower_read));
  world_.run_for(1s);
  entries.release();
  EXPECT_TRUE(contains_event(finish_task(read), write));
}

TEST_F(ReplicationScenario, Bug09DuplicateKeyRestsOnUncommittedInsert) {
  save_event(1, moved_key, Action::remove);
  partition_primary_with_router();
  start_appended_write(*primary_, moved_key, Action::insert);
  const Operation duplicate =
      run_task(write_key(connect_client(1, single_attempt), moved_key, Action::insert));
  EXPECT_NE(duplicate.outcome, Outcome::completed);
  EXPECT_EQ(run_task(read_key(connect_client(0), moved_key)).existed, false);
}

TEST_F(ReplicationScenario, Bug10RetryFollowsPowerLossOfWholeShard) {
  const LostReply lost = lose_write_reply(moved_key);
  for (Process* member : {primary_, first_, second_}) member->lose_power();
  for (Process* member : {primary_, first_, second_}) member->start();
  const Operation write = retry_write(lost);
  EXPECT_EQ(write.outcome, Outcome::completed);
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ReplicationScenario, Bug11WipedMemberIsAskedToElectLaggingMember) {
  const Operation write = save_event_without_second();
  primary_->kill();
  first_->wipe_disk();
  first_->start();
  second_->start();
  expect_no_primary();
  primary_->start();
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ReplicationScenario, Bug12OldEntriesAreReplayed) {
  const simulated_runtime::DiskImage old_store =
      first_->get_host().disk.capture_image(store_directory);
  for (const Action action : {Action::append, Action::remove, Action::insert, Action::append}) {
    save_event(0, moved_key, action);
  }
  wait_for_convergence();
  const auto compute_digest = [&] {
    return first_->get_node().get_store()->get_snapshot().compute_digest().value();
  };
  const std::uint64_t digest = compute_digest();
  first_->kill();
  first_->get_host().disk.restore_image(store_directory, old_store);
  first_->start();
  wait_for_convergence();
  EXPECT_EQ(compute_digest(), digest);
}

TEST_F(ReplicationScenario, Bug13RefusalFollowsAttemptThatCommitted) {
  MessageRule& reply = intercept_replies(shard_methods::write_documents.id, MessageAction::drop);
  const auto write = start_task(write_key(connect_client(1, {.max_attempt_count = 1}), moved_key));
  wait_for_match(reply);
  reply.release();
  for (Process* member : {primary_, first_, second_}) member->kill();
  EXPECT_EQ(finish_task(write).outcome, Outcome::unknown);
  for (Process* member : {primary_, first_, second_}) member->start();
  EXPECT_EQ(count_applications(finish_task(write)), 1);
}

// Otherwise one copy could be refused as not applied, and the other applied.
TEST_F(ReplicationScenario, DuplicatedRequestIsExecutedOnce) {
  MessageRule& duplicate =
      intercept_requests(shard_methods::write_documents.id, MessageAction::duplicate);
  const MessageRule& replies = observe_write_replies(*primary_);
  save_event(1, moved_key);
  duplicate.release();
  world_.run_for(1s);
  EXPECT_EQ(replies.get_matches().size(), 1);
}

TEST_F(ReplicationScenario, PartitionedFollowerRefusesReadsPastLagBound) {
  isolate_from_set(*second_);
  disconnect_hosts("router-1", first_->get_name());
  save_event(0, moved_key);
  world_.run_for(cluster_.get_settings().replication.max_follower_lag);
  const Operation read =
      run_task(read_key(connect_client(1, single_attempt), moved_key, CommandKind::follower_read));
  EXPECT_EQ(read.outcome, Outcome::refused);
}

}  // namespace
}  // namespace waybill::simulation
