#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

// A set with default options and a client that writes continuously. All times are simulated.
class LivenessTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  LivenessTest() : set_({}, GetParam()), writers_(set_.get_client_runtime()) {
    set_.write_commands(3);
    set_.wait_until_converged();
    writers_.spawn(run_writer());
    get_world().run_for(5s);
  }

  simulated_runtime::World& get_world() { return set_.get_world(); }

  Task<> run_writer() {
    while (true) {
      std::ignore = co_await set_.write_command("x");
      co_await sleep_for(set_.get_client_runtime(), 10ms);
    }
  }

  static Task<> use_quantum(Runtime& runtime) {
    co_await yield_if_needed(runtime, Scheduler::get_quantum() / 1us);
  }

  static Task<> request_log_time(ReplicaSetClient& client) {
    const Empty request;
    EXPECT_TRUE((co_await client.call_primary(get_log_time_method, request, no_deadline)).ok());
  }

  std::uint64_t count_elections() {
    std::uint64_t count = 0;
    for (const std::string& name : set_.list_others("")) {
      count += set_.get_member(name).get_counter("waybill_elections_total");
    }
    return count - 1;
  }

  void pause_primary(Duration duration) {
    auto& runtime = set_.get_member(set_.wait_for_primary()).get_runtime();
    runtime.pause();
    get_world().run_for(duration);
    runtime.resume();
  }

  // Runs until another member than `name` is primary, and returns the time that this took.
  Duration measure_failover(const std::string& name) {
    const auto start_time = get_world().get_time();
    EXPECT_TRUE(get_world().run_until([&] {
      const std::string primary = set_.find_primary();
      return !primary.empty() && primary != name;
    }));
    return get_world().get_time() - start_time;
  }

  Duration measure_failover_of_isolated_primary() {
    const std::string primary = set_.wait_for_primary();
    get_world().get_fabric().isolate_host(primary);
    return measure_failover(primary);
  }

  void stall_primary_repeatedly(int stall_count) {
    for (int index = 0; index < stall_count; ++index) {
      pause_primary(get_world().get_random().draw_duration(300ms, 700ms));
      get_world().run_for(1s);
    }
  }

  TestSet set_;
  TaskGroup writers_;
};

TEST_P(LivenessTest, LongRoundTripsWithSpikesCauseFewElections) {
  get_world().get_fabric().get_conditions().latency = {30ms, 70ms, 0.1, 500ms};
  get_world().run_for(180s);
  EXPECT_LE(count_elections(), 5);
}

TEST_P(LivenessTest, QueueThatEmptiesAndRefillsCausesNoElection) {
  auto& latency = get_world().get_fabric().get_conditions().latency;
  const auto normal_latency = latency;
  for (Duration delay = 25ms; delay <= 250ms; delay += 25ms) {
    latency = {delay, delay + 1ms};
    get_world().run_for(200ms);
  }
  for (int round = 0; round < 10; ++round) {
    latency = normal_latency;
    get_world().run_for(500ms);
    latency = {250ms, 251ms};
    get_world().run_for(1s);
  }
  EXPECT_EQ(count_elections(), 0);

  latency = normal_latency;
  get_world().run_for(5s);
  EXPECT_LT(measure_failover_of_isolated_primary(), 300ms);
}

TEST_P(LivenessTest, SetElectsAPrimaryWhenTheRoundTripExceedsTheTimeout) {
  get_world().get_fabric().get_conditions().latency = {150ms, 160ms};
  const std::string primary = set_.wait_for_primary();
  set_.kill_member(primary);
  EXPECT_LT(measure_failover(primary), 10s);
  set_.write_commands(10);
}

TEST_P(LivenessTest, SetElectsAPrimaryWhenEveryDiskIsVerySlow) {
  const std::string primary = set_.wait_for_primary();
  for (const char* name : {"a", "b", "c"}) get_world().get_host(name).job_latency = {2s, 2001ms};
  set_.kill_member(primary);
  get_world().run_for(300s);
  EXPECT_NE(set_.find_primary(), "");
}

TEST_P(LivenessTest, EarlierElectionsDoNotSlowAFailover) {
  stall_primary_repeatedly(10);
  EXPECT_LT(measure_failover_of_isolated_primary(), 300ms);
}

TEST_P(LivenessTest, RefusedConnectionStartsTheElection) {
  const std::string primary = set_.wait_for_primary();
  set_.kill_member(primary);
  EXPECT_LT(measure_failover(primary), 75ms);
}

TEST_P(LivenessTest, ResetConnectionsCauseNoElection) {
  get_world().get_fabric().get_conditions().reset_probability = 0.02;
  get_world().run_for(30s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(LivenessTest, ReadsAreConfirmedWhileEveryDiskHangs) {
  TestMember& primary = set_.get_member(set_.wait_for_primary());
  for (const char* name : {"a", "b", "c"}) get_world().get_host(name).job_latency = {5s, 5001ms};
  get_world().run_for(2s);
  Replica& replica = primary.get_replica();
  const MonotonicTime deadline = primary.get_runtime().get_deadline_after(5ms);
  EXPECT_TRUE(primary.get_runtime()
                  .run_task(replica.confirm_primary(*replica.check_primary(), deadline))
                  .ok());
  EXPECT_TRUE(replica.get_status().is_late());
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(LivenessTest, PrimaryWhoseDiskHangsHandsOver) {
  const std::string primary = set_.wait_for_primary();
  get_world().get_host(primary).job_latency = {60s, 61s};
  EXPECT_LT(measure_failover(primary), 300ms);
  EXPECT_TRUE(set_.get_replica(primary).get_status().is_late());
  EXPECT_FALSE(set_.get_replica(set_.find_primary()).get_status().is_late());
}

TEST_P(LivenessTest, PrimaryThatClientsCannotReachHandsOver) {
  const std::string primary = set_.wait_for_primary();
  get_world().get_fabric().block_link(primary, "client");
  EXPECT_LT(measure_failover(primary), 1s);
  get_world().run_for(10s);
  EXPECT_EQ(count_elections(), 1);
}

TEST_P(LivenessTest, PrimaryThatReceivesNoRequestHandsOverAtTheFirstComplaints) {
  const std::string primary = set_.wait_for_primary();
  get_world().get_fabric().block_link("client", primary);
  EXPECT_LT(measure_failover(primary), 500ms);
  get_world().run_for(10s);
  EXPECT_EQ(count_elections(), 1);
}

TEST_P(LivenessTest, IdlePrimaryKeepsItsRoleDuringASlowFirstHandshake) {
  writers_.cancel_all();
  const std::string primary = set_.wait_until_converged();
  // The client first calls a follower, which names the primary.
  ReplicaSet members = set_.get_client().get_replica_set();
  if (members.members(0).name() == primary) members.mutable_members()->SwapElements(0, 1);
  simulated_runtime::SimulatedRuntime runtime(get_world(), "router");
  rpc::Client rpc_client(runtime, {"cluster", "router", ""});
  ReplicaSetClient client(runtime, rpc_client, members);
  get_world().get_fabric().block_link("router", primary);
  TaskGroup calls(runtime);
  calls.spawn(request_log_time(client));
  get_world().run_for(650ms);
  get_world().get_fabric().heal_all();
  runtime.run_task(calls.wait_until_empty());
  get_world().run_for(1s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(LivenessTest, PrimaryWhoseRequestsQueueForSecondsKeepsItsRole) {
  auto& runtime = set_.get_member(set_.wait_for_primary()).get_runtime();
  TaskGroup backlog(runtime, WorkClass::point);
  for (int index = 0; index < 2s / Scheduler::get_quantum(); ++index) {
    backlog.spawn(use_quantum(runtime));
  }
  get_world().run_for(5s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(LivenessTest, StallThatFollowsTheLeadershipCausesNoCycle) {
  for (int second = 0; second < 20; ++second) {
    auto& latency = get_world().get_host(set_.wait_for_primary()).job_latency;
    const auto normal_latency = std::exchange(latency, {300ms, 301ms});
    get_world().run_for(1s);
    latency = normal_latency;
  }
  EXPECT_LE(count_elections(), 3);
}

TEST_P(LivenessTest, MemberThatReportedASlowDiskLosesTheNextElection) {
  const std::string slow_member = set_.wait_for_primary();
  get_world().get_host(slow_member).job_latency = {400ms, 401ms};
  measure_failover(slow_member);
  // With equal logs, either follower can win.
  writers_.cancel_all();
  set_.write_commands(1);
  const std::string successor = set_.wait_until_converged();
  set_.kill_member(successor);
  measure_failover(successor);
  EXPECT_NE(set_.find_primary(), slow_member);
}

TEST_P(LivenessTest, MemberThatReportedASlowDiskWinsIfNoOtherCan) {
  const std::string slow_member = set_.wait_for_primary();
  auto& latency = get_world().get_host(slow_member).job_latency;
  const auto normal_latency = std::exchange(latency, {400ms, 401ms});
  measure_failover(slow_member);
  latency = normal_latency;
  writers_.cancel_all();
  const std::string successor = set_.wait_until_converged();
  for (const std::string& name : set_.list_others(successor)) {
    if (name != slow_member) get_world().get_fabric().block_link(successor, name);
  }
  set_.write_commands(3);
  set_.kill_member(successor);
  EXPECT_LT(measure_failover(successor), 300ms);
  EXPECT_EQ(set_.find_primary(), slow_member);
}

TEST_P(LivenessTest, PrimaryWithABlockedPortIsReplacedOnce) {
  const std::string primary = set_.wait_for_primary();
  for (const char* name : {"a", "b", "c", "client"}) {
    get_world().get_fabric().block_connections(name, primary);
  }
  EXPECT_LT(measure_failover(primary), 1s);
  get_world().run_for(10s);
  EXPECT_EQ(count_elections(), 1);
}

TEST_P(LivenessTest, SuccessiveUnreachablePrimariesDoNotSlowTheHandOver) {
  for (int round = 0; round < 10; ++round) {
    const std::string primary = set_.wait_for_primary();
    get_world().get_fabric().block_connections("client", primary);
    EXPECT_LT(measure_failover(primary), 1500ms) << "round " << round;
    get_world().get_fabric().heal_all();
    get_world().run_for(2s);
  }
  EXPECT_EQ(count_elections(), 10);
}

TEST_P(LivenessTest, PrimaryThatOnlyClientsReachIsReplaced) {
  const std::string primary = set_.wait_for_primary();
  for (const std::string& name : set_.list_others(primary)) {
    get_world().get_fabric().block_connections(name, primary);
  }
  EXPECT_LT(measure_failover(primary), 2s);
  set_.write_commands(1);
}

TEST_P(LivenessTest, PrimaryThatOneFollowerReachesKeepsItsRole) {
  const std::string primary = set_.wait_for_primary();
  get_world().get_fabric().block_connections(set_.list_others(primary)[0], primary);
  get_world().run_for(10s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(LivenessTest, WinnerWithABlockedPortYieldsToTheOtherTwo) {
  writers_.cancel_all();
  const std::string primary = set_.wait_until_converged();
  const std::string blocked = set_.list_others(primary)[0];
  for (const char* name : {"a", "b", "c", "client"}) {
    get_world().get_fabric().block_connections(name, blocked);
  }
  set_.kill_member(primary);
  ASSERT_TRUE(get_world().run_until(
      [&] { return set_.get_member(blocked).get_counter("waybill_elections_total") == 1; }));
  set_.start_member(primary);
  EXPECT_LT(measure_failover(blocked), 2s);
  set_.write_commands(1);
}

TEST_P(LivenessTest, MemberWithABlockedPortFormsAQuorumWithTheOnlyOther) {
  for (const bool has_longer_log : {false, true}) {
    simulated_runtime::Fabric& fabric = get_world().get_fabric();
    const std::string primary = set_.wait_for_primary();
    const std::vector<std::string> followers = set_.list_others(primary);
    const std::string& blocked = followers[0];
    fabric.block_link(primary, has_longer_log ? followers[1] : blocked);
    get_world().run_for(100ms);
    for (const char* name : {"a", "b", "c", "client"}) fabric.block_connections(name, blocked);
    set_.kill_member(primary);
    set_.write_commands(1);
    EXPECT_EQ(set_.find_primary(), followers[1]);
    const std::uint64_t election_count = count_elections();
    get_world().run_for(15s);
    set_.write_commands(1);
    EXPECT_EQ(count_elections(), election_count);
    fabric.heal_all();
    // New processes have no reverse streams.
    set_.kill_member(blocked);
    for (const std::string& name : {primary, blocked}) set_.start_member(name);
    get_world().run_for(5s);
  }
  writers_.cancel_all();
  set_.wait_until_converged();
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_P(LivenessTest, PrimaryThatClientsDoNotReachHandsOverToTheFollowerThatPulls) {
  simulated_runtime::Fabric& fabric = get_world().get_fabric();
  for (const std::size_t index : {0, 1}) {
    const std::string primary = set_.wait_for_primary();
    const std::vector<std::string> followers = set_.list_others(primary);
    fabric.block_connections(followers[index], primary);
    get_world().run_for(1s);
    fabric.block_connections("client", primary);
    EXPECT_LT(measure_failover(primary), 1s);
    EXPECT_EQ(set_.find_primary(), followers[1 - index]);
    fabric.heal_all();
    // The members forget their stalls.
    get_world().run_for(61s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LivenessTest, ::testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace waybill::replication::testing
