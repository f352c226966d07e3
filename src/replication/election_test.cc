#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/protocol.h"
#include "replication/testing/test_set.h"
#include "rpc/frame.h"

namespace waybill::replication::testing {
namespace {

class ElectionTest : public ::testing::Test {
 protected:
  ElectionTest() {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    followers_ = set_.list_others(primary_);
  }

  simulated_runtime::World& get_world() { return set_.get_world(); }

  // Returns the simulated time that one write takes.
  Duration measure_write() {
    const auto start_time = get_world().get_time();
    set_.write_commands(1);
    return get_world().get_time() - start_time;
  }

  Status run_on_primary(Task<Status> task) {
    return set_.get_member(primary_).get_runtime().run_task(std::move(task));
  }
  MonotonicTime get_primary_deadline() {
    return set_.get_member(primary_).get_runtime().get_deadline_after(5s);
  }

  TestSet set_;
  std::string primary_;
  std::vector<std::string> followers_;
};

TEST_F(ElectionTest, WritesResumeWithin75MillisecondsOfAKill) {
  set_.kill_member(primary_);
  EXPECT_LT(measure_write(), 75ms);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(ElectionTest, WritesResumeWithin300MillisecondsOfAPause) {
  set_.get_member(primary_).get_runtime().pause();
  EXPECT_LT(measure_write(), 300ms);
  set_.get_member(primary_).get_runtime().resume();
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(ElectionTest, IdleSetFailsOverAsFastAsAnActiveOne) {
  get_world().run_for(10s);
  get_world().get_fabric().isolate_host(primary_);
  EXPECT_LT(measure_write(), 500ms);
}

TEST_F(ElectionTest, IdleSetSendsFewMessagesAndKeepsItsPrimary) {
  get_world().run_for(3s);
  int segment_count = 0;
  get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment&) { ++segment_count; });
  get_world().run_for(20s);
  get_world().get_fabric().set_interceptor({});
  // One heartbeat and one reply per follower and second.
  EXPECT_LE(segment_count, 2 * 2 * 21);
  EXPECT_EQ(set_.find_primary(), primary_);
}

TEST_F(ElectionTest, ReturningFollowerDoesNotDeposeThePrimary) {
  const Term term = *set_.get_replica(primary_).check_primary();
  get_world().get_fabric().isolate_host(followers_[0]);
  get_world().run_for(10s);
  get_world().get_fabric().heal_all();
  set_.wait_until_converged();
  set_.kill_member(followers_[1]);
  set_.start_member(followers_[1]);
  get_world().run_for(5s);
  EXPECT_EQ(set_.find_primary(), primary_);
  EXPECT_EQ(*set_.get_replica(primary_).check_primary(), term);
}

TEST_F(ElectionTest, CutOffPrimaryAcknowledgesNothingAndIsRolledBack) {
  Replica& replica = set_.get_replica(primary_);
  get_world().get_fabric().isolate_host(primary_);
  const LogPosition position = *replica.append_entry("rolled back");
  const Status committed =
      run_on_primary(replica.wait_for_commit(position, get_primary_deadline()));
  ASSERT_FALSE(committed.ok());
  EXPECT_EQ(committed.error().code, ErrorCode::not_primary);
  EXPECT_TRUE(committed.error().outcome_unknown);

  set_.write_commands(3);
  get_world().get_fabric().heal_all();
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_GT(get_world().get_probe_count("divergent_entries_truncated"), 0);
  // The index is applied now, but with another term's entry.
  EXPECT_FALSE(run_on_primary(replica.wait_for_commit(position, get_primary_deadline())).ok());
}

TEST_F(ElectionTest, DeposedPrimaryCannotConfirmAnAnswer) {
  Replica& replica = set_.get_replica(primary_);
  const Term term = *replica.check_primary();
  get_world().get_fabric().isolate_host(primary_);
  set_.write_commands(1);
  ASSERT_TRUE(replica.is_primary()) << "it has not noticed yet";
  EXPECT_FALSE(run_on_primary(replica.wait_for_barrier(term, get_primary_deadline())).ok());
}

TEST_F(ElectionTest, EachReadNeedsAQuorumExchangeOfItsOwn) {
  Replica& replica = set_.get_replica(primary_);
  const Term term = *replica.check_primary();
  EXPECT_TRUE(run_on_primary(replica.confirm_primary(term, get_primary_deadline())).ok());
  get_world().get_fabric().isolate_host(primary_);
  EXPECT_FALSE(run_on_primary(replica.confirm_primary(term, get_primary_deadline())).ok());
}

TEST_F(ElectionTest, TransferPausesWritesBriefly) {
  Replica& replica = set_.get_replica(primary_);
  const auto start_time = get_world().get_time();
  ASSERT_TRUE(run_on_primary(replica.transfer_leadership(get_primary_deadline())).ok());
  set_.write_commands(1);
  EXPECT_LT(get_world().get_time() - start_time, 20ms);
  EXPECT_NE(set_.find_primary(), primary_);
}

TEST_F(ElectionTest, TakeOverIsSentBeforeTheRoleEnds) {
  set_.write_commands(1);
  Replica& replica = set_.get_replica(primary_);
  int request_count = 0;
  get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
    if (segment.get_source().host->name != primary_) return;
    if ((*rpc::parse_frame(segment.bytes, rpc::max_body_bytes))->header.method_id !=
        take_over_method.id)
      return;
    ++request_count;
    EXPECT_TRUE(set_.get_member(primary_).is_stepped_up());
  });
  EXPECT_TRUE(run_on_primary(replica.transfer_leadership(no_deadline)).ok());
  get_world().get_fabric().set_interceptor(nullptr);
  EXPECT_EQ(request_count, 1);
  EXPECT_NE(set_.wait_for_primary(), primary_);
}

TEST_F(ElectionTest, NamedSuccessorTakesOverUnlessItsDiskIsSlowOrTheTermIsOld) {
  TransferRequest request;
  request.set_term(to_underlying(*set_.get_replica(primary_).check_primary()));
  request.set_successor_name(followers_[0]);
  get_world().get_host(followers_[0]).job_latency = {200ms, 201ms};
  EXPECT_FALSE(set_.call_member(primary_, transfer_leadership_method, request).ok());
  EXPECT_EQ(set_.find_primary(), primary_);

  request.set_successor_name(followers_[1]);
  EXPECT_TRUE(set_.call_member(primary_, transfer_leadership_method, request).ok());
  get_world().run_for(100ms);
  EXPECT_TRUE(set_.call_member(followers_[1], transfer_leadership_method, request).ok());
  request.set_successor_name(primary_);
  EXPECT_FALSE(set_.call_member(followers_[1], transfer_leadership_method, request).ok());
  EXPECT_EQ(set_.find_primary(), followers_[1]);
}

TEST_F(ElectionTest, DelayedTakeOverOfAnEarlierTermIsIgnored) {
  TakeOverRequest request;
  request.set_term(to_underlying(*set_.get_replica(primary_).check_primary()));
  ASSERT_TRUE(set_.call_member(primary_, step_down_method, Empty()).ok());
  const std::string successor = set_.wait_until_converged();
  for (const std::string& name : set_.list_others(successor)) {
    ASSERT_TRUE(set_.call_member(name, take_over_method, request).ok());
  }
  get_world().run_for(1s);
  EXPECT_EQ(set_.find_primary(), successor);
}

TEST_F(ElectionTest, TransferWithoutAHealthyFollowerFails) {
  for (const std::string& name : followers_) set_.kill_member(name);
  get_world().run_for(200ms);
  const Status status =
      run_on_primary(set_.get_replica(primary_).transfer_leadership(get_primary_deadline()));
  ASSERT_FALSE(status.ok());
  EXPECT_EQ(status.error().code, ErrorCode::operation_failed);
}

TEST_F(ElectionTest, SlowDisksDelayWritesButCauseNoElection) {
  for (const char* name : {"a", "b", "c"}) get_world().get_host(name).job_latency = {900ms, 901ms};
  set_.write_commands(4);
  EXPECT_EQ(set_.find_primary(), primary_);
  EXPECT_EQ(set_.get_member(primary_).get_counter("waybill_elections_total"), 1);
}

TEST_F(ElectionTest, OneSlowDiskDoesNotDelayWrites) {
  for (const char* name : {"a", "b", "c"}) {
    const auto latency = std::exchange(get_world().get_host(name).job_latency, {200ms, 201ms});
    for (int index = 0; index < 20; ++index) EXPECT_LT(measure_write(), 20ms) << name;
    get_world().get_host(name).job_latency = latency;
    get_world().run_for(500ms);
  }
}

TEST_F(ElectionTest, OnlyThePrimarysSlowDiskCausesATransfer) {
  get_world().run_for(5s);
  const auto write_with_slow_disk = [&](const std::string& name) {
    const auto latency = std::exchange(get_world().get_host(name).job_latency, {400ms, 401ms});
    for (int index = 0; index < 20; ++index) measure_write();
    get_world().run_for(2s);
    get_world().get_host(name).job_latency = latency;
  };
  write_with_slow_disk(followers_.front());
  EXPECT_EQ(set_.find_primary(), primary_);
  write_with_slow_disk(primary_);
  set_.write_commands(4);
  EXPECT_NE(set_.find_primary(), primary_);
}

TEST_F(ElectionTest, EquallySlowDisksWithJitterCauseNoTransfer) {
  for (const char* name : {"a", "b", "c"}) get_world().get_host(name).job_latency = {20ms, 400ms};
  for (int index = 0; index < 200; ++index) measure_write();
  EXPECT_EQ(set_.find_primary(), primary_);
  EXPECT_EQ(set_.get_member(primary_).get_counter("waybill_elections_total"), 1);
}

TEST_F(ElectionTest, BusyClientKeepsConnectionsToTheFollowers) {
  measure_write();
  std::set<std::string> contacted_names;
  get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
    if (segment.get_source().host->name == "client") {
      contacted_names.insert(segment.get_destination().host->name);
    }
  });
  for (int index = 0; index < 1200; ++index) measure_write();
  get_world().get_fabric().set_interceptor(nullptr);
  EXPECT_EQ(contacted_names, (std::set<std::string>{"a", "b", "c"}));
}

TEST_F(ElectionTest, CallsShorterThanTheDiscoveryDelayReachTheSuccessor) {
  set_.write_commands(1);
  get_world().get_fabric().isolate_host(primary_);
  const Duration timeout = ClientOptions().discovery_delay / 2;
  bool is_written = false;
  for (int attempt = 0; attempt < 15 && !is_written; ++attempt) {
    is_written = set_.get_client_runtime().run_task(set_.write_command("x", timeout)).ok();
  }
  EXPECT_TRUE(is_written);
}

TEST_F(ElectionTest, FollowerNamesASuccessorOnlyOnceItServes) {
  for (const std::string& name : followers_) get_world().get_host(name).job_latency = {30ms, 31ms};
  FindPrimaryRequest request;
  request.set_minimum_term(to_underlying(*set_.get_replica(primary_).check_primary()) + 1);
  request.set_wait_ms(1000);
  set_.kill_member(primary_);
  const std::string named =
      set_.call_member(followers_[1], find_primary_method, request)->primary_name();
  EXPECT_EQ(named, followers_[0]);
  EXPECT_EQ(set_.find_primary(), named);
}

TEST_F(ElectionTest, ClientDoesNotProbeWhileThePrimaryAnswersLate) {
  get_world().get_fabric().get_conditions().latency = {60ms, 61ms};
  TaskGroup calls(set_.get_client_runtime());
  const auto call_once = [](ReplicaSetClient& client) -> Task<> {
    const Empty request;
    std::ignore = co_await client.call_primary(get_status_method, request, no_deadline);
  };
  int probe_count = 0;
  for (int index = 0; index < 150; ++index) {
    calls.spawn(call_once(set_.get_client()));
    get_world().run_for(10ms);
    if (index != 100) continue;
    get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
      if (segment.get_source().host->name == "client" &&
          segment.get_destination().host->name != primary_)
        ++probe_count;
    });
  }
  get_world().get_fabric().set_interceptor(nullptr);
  // One request may keep a follower's connection open.
  EXPECT_LE(probe_count, 1);
  EXPECT_EQ(set_.find_primary(), primary_);
}

TEST_F(ElectionTest, ClientRepeatsACallWhoseRequestOrReplyWasLost) {
  for (const std::string& source : {std::string("client"), primary_}) {
    bool is_lost = false;
    get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
      const std::string& sender = segment.get_source().host->name;
      const bool involves_client =
          sender == "client" || segment.get_destination().host->name == "client";
      if (sender == source && involves_client && !std::exchange(is_lost, true))
        segment.bytes.clear();
    });
    EXPECT_GT(measure_write(), ClientOptions().probe_timeout);
    get_world().get_fabric().set_interceptor(nullptr);
    get_world().run_for(500ms);
  }
}

TEST_F(ElectionTest, ClientReportsAnUnreachableSetBeforeItsDeadline) {
  for (const char* name : {"a", "b", "c"}) get_world().get_fabric().isolate_host(name);
  const Status written = set_.get_client_runtime().run_task(set_.write_command("x"));
  ASSERT_FALSE(written.ok());
  EXPECT_EQ(written.error().code, ErrorCode::unavailable);
  EXPECT_TRUE(written.error().outcome_unknown);
}

}  // namespace
}  // namespace waybill::replication::testing
