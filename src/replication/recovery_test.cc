#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/protocol.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

using ::testing::HasSubstr;

class RecoveryTest : public ::testing::Test {
 protected:
  RecoveryTest() {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    holder_ = set_.list_others(primary_)[0];
    laggard_ = set_.list_others(primary_)[1];
  }

  simulated_runtime::World& get_world() { return set_.get_world(); }
  simulated_runtime::DiskImage capture_disk(const std::string& name) {
    return set_.get_disk(name).capture_image(TestSet::data_directory);
  }

  // Commits commands that only the primary and holder_ have, then stops both.
  void commit_without_laggard() {
    set_.kill_member(laggard_);
    set_.write_commands(3);
    set_.kill_member(primary_);
    set_.kill_member(holder_);
    set_.start_member(laggard_);
  }

  // Starts holder_ with a disk that has lost commands, while their only other copy is down.
  void expect_wait_for_primary() {
    set_.start_member(holder_);
    get_world().run_for(10s);
    EXPECT_EQ(set_.find_primary(), "");
    EXPECT_EQ(set_.get_state(holder_), "recovering");
    EXPECT_THAT(set_.get_replica(holder_).get_status().waiting_for(),
                HasSubstr("no answer from " + primary_));
    set_.start_member(primary_);
    EXPECT_TRUE(set_.check_commands().ok());
  }

  TestSet set_;
  std::string primary_;
  std::string holder_;
  std::string laggard_;
};

TEST_F(RecoveryTest, MarkerLetsARestartedMemberVote) {
  commit_without_laggard();
  set_.start_member(holder_);
  EXPECT_EQ(set_.wait_for_primary(), holder_);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, WipedMemberDoesNotHelpElectALaggingOne) {
  commit_without_laggard();
  set_.wipe_disk(holder_);
  expect_wait_for_primary();
}

TEST_F(RecoveryTest, OldDiskDoesNotHelpElectALaggingMemberEvenAfterASecondRestart) {
  const auto image = capture_disk(holder_);
  commit_without_laggard();
  set_.get_disk(holder_).restore_image(TestSet::data_directory, image);
  set_.start_member(holder_);
  get_world().run_for(2s);
  set_.kill_member(holder_);
  expect_wait_for_primary();
}

TEST_F(RecoveryTest, DamagedLogMakesTheMemberRecover) {
  commit_without_laggard();
  const std::string segment = "/data/replication/log/00000000000000000001.segment";
  set_.get_disk(holder_).corrupt_byte(segment, 60);
  expect_wait_for_primary();
}

TEST_F(RecoveryTest, OldDiskWithADivergentEntryAtTheMarkersIndexIsNotTrusted) {
  get_world().get_fabric().isolate_host(primary_);
  for (int index = 0; index < 10; ++index)
    ASSERT_TRUE(set_.get_replica(primary_).append_entry("x").ok());
  get_world().run_for(2s);
  set_.write_commands(1);
  auto image = capture_disk(primary_);
  get_world().get_fabric().heal_all();
  set_.wait_until_converged();
  get_world().run_for(100ms);
  // Only the log is old, so that the vote does not reveal it.
  image["replication/vote"] = capture_disk(primary_).at("replication/vote");
  set_.kill_member(primary_);
  set_.get_disk(primary_).restore_image(TestSet::data_directory, image);
  set_.start_member(primary_);
  get_world().run_for(20ms);
  EXPECT_EQ(get_world().get_probe_count("marker_detected_lost_entry"), 1);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, WinnerOfAUnanimousElectionCrashesAtOnce) {
  commit_without_laggard();
  set_.wipe_disk(holder_);
  set_.start_member(holder_);
  set_.start_member(primary_);
  ASSERT_TRUE(get_world().run_until(
      [&] { return set_.get_member(primary_).get_counter("waybill_elections_total") == 1; }));
  set_.kill_member(primary_);
  set_.kill_member(holder_);
  expect_wait_for_primary();
}

TEST_F(RecoveryTest, RecoveryCoversEntriesWhoseAcknowledgementIsStillInFlight) {
  Replica& replica = set_.get_replica(primary_);
  get_world().get_host(laggard_).job_latency = {5s, 6s};
  get_world().get_fabric().block_link(holder_, primary_);
  const LogPosition position = *replica.append_entry("acknowledged late");
  get_world().run_for(20ms);
  ASSERT_LT(replica.get_status().commit_index(), position.index);

  set_.cut_power(holder_);
  set_.wipe_disk(holder_);
  set_.start_member(holder_);
  get_world().get_fabric().heal_all();
  ASSERT_TRUE(get_world().run_until([&] { return set_.get_replica(holder_).is_serving(); }));
  EXPECT_GT(set_.get_replica(holder_).get_status().durable_index(), position.index);
}

class FormerHostTest : public RecoveryTest {
 protected:
  // Leaves commands only on the stopped primary and on a host that holder_ has left again.
  FormerHostTest() {
    set_.kill_member(holder_);
    const TestSet::HostImage former_host = set_.exchange_host(holder_, {});
    set_.start_member(holder_);
    set_.wait_until_converged();
    commit_without_laggard();
    set_.exchange_host(holder_, former_host);
  }
};

TEST_F(FormerHostTest, SupersededDiskWaitsForTheOnlyCurrentVoter) {
  expect_wait_for_primary();
  EXPECT_EQ(get_world().get_probe_count("superseded_disk_refused"), 1);
}

TEST_F(FormerHostTest, TrustDiskOverridesTheDiskEpoch) {
  set_.start_member(holder_);
  get_world().run_for(2s);
  EXPECT_THAT(set_.get_replica(holder_).get_status().waiting_for(), HasSubstr("another disk"));
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.write_commands(1);
}

TEST(WitnessTest, RebuildingFollowerWitnessesARecoveryAndRefusesTheFormerDisk) {
  TestSet set(make_small_log_options());
  const std::string primary = set.wait_until_converged();
  const std::string moved = set.list_others(primary)[0];
  const std::string witness = set.list_others(primary)[1];
  set.kill_member(witness);
  set.write_commands(300, 1000);
  set.kill_member(moved);
  const TestSet::HostImage former_host = set.exchange_host(moved, {});
  // The witness answers heartbeats, but receives neither entries nor a checkpoint.
  simulated_runtime::Fabric& fabric = set.get_world().get_fabric();
  fabric.set_interceptor([&](simulated_runtime::Segment& segment) {
    if (segment.get_destination().host->name == witness && segment.destination_index == 0 &&
        segment.get_source().host->name == primary) {
      segment.bytes.clear();
    }
  });
  set.start_member(witness);
  set.start_member(moved);
  set.write_commands(3);
  for (const char* name : {"a", "b", "c"}) set.kill_member(name);
  fabric.set_interceptor({});
  set.exchange_host(moved, former_host);
  set.start_member(witness);
  set.start_member(moved);
  set.get_world().run_for(5s);
  EXPECT_EQ(set.find_primary(), "");
  set.start_member(primary);
  EXPECT_TRUE(set.check_commands().ok());
}

TEST_F(RecoveryTest, UnanimousElectionEndsNoRecoveryBeforeTheTrustedVoterHasWitnessedIt) {
  set_.cut_power(primary_);
  set_.kill_member(holder_);
  set_.exchange_host(holder_, {});
  set_.kill_member(laggard_);
  // laggard_ votes, but receives nothing from the winner.
  get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
    if (segment.get_destination().host->name != laggard_) return;
    if (get_world().get_probe_count("recovered_by_unanimous_election") > 1) {
      segment.bytes.clear();
    }
  });
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  get_world().run_for(3s);
  ASSERT_GT(get_world().get_probe_count("recovered_by_unanimous_election"), 1);
  EXPECT_EQ(set_.get_state(holder_), "recovering");
  get_world().get_fabric().set_interceptor({});
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, WinnerOfAUnanimousElectionUsesNoDiskEpochThatOnlyItsOwnLogHolds) {
  for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  ASSERT_TRUE(get_world().run_until([&] {
    for (const char* name : {"a", "b", "c"}) {
      if (set_.get_member(name).get_counter("waybill_elections_total") == 1) holder_ = name;
    }
    return get_world().get_probe_count("recovered_by_unanimous_election") > 1;
  }));
  get_world().get_fabric().isolate_host(holder_);
  get_world().run_for(100ms);
  set_.kill_member(holder_);
  const TestSet::HostImage former_host = set_.exchange_host(holder_, {});
  get_world().get_fabric().heal_all();
  // The next election assigns the same epoch to the new host.
  set_.start_member(holder_);
  primary_ = set_.wait_until_converged();
  ASSERT_NE(primary_, holder_);
  for (const std::string& name : set_.list_others(primary_)) {
    if (name != holder_) laggard_ = name;
  }
  commit_without_laggard();
  set_.exchange_host(holder_, former_host);
  expect_wait_for_primary();
}

TEST(UnanimousElectionTest, RecoveringWinnerRebuildsBothFollowers) {
  TestSet set(make_small_log_options());
  set.write_commands(300, 1000);
  const std::string primary = set.wait_until_converged();
  // Their markers show that nothing is lost.
  for (const std::string& name : set.list_others(primary)) {
    set.kill_member(name);
    set.wipe_disk(name);
  }
  set.cut_power(primary);
  for (const char* name : {"a", "b", "c"}) set.start_member(name);
  EXPECT_EQ(set.wait_until_converged(), primary);
  EXPECT_TRUE(set.check_commands().ok());
}

TEST_F(RecoveryTest, SetThatLostAcknowledgedEntriesElectsNobodyUntilTrustDisk) {
  for (const char* name : {"a", "b", "c"}) {
    set_.kill_member(name);
    set_.wipe_disk(name);
  }
  set_.start_member(primary_);
  set_.start_member(holder_);
  // One marker is enough.
  set_.cut_power(holder_);
  set_.exchange_host(laggard_, {});
  set_.start_member(holder_);
  set_.start_member(laggard_);
  get_world().run_for(10s);
  EXPECT_EQ(set_.find_primary(), "");
  for (const char* name : {"a", "b", "c"}) {
    EXPECT_THAT(set_.get_replica(name).get_status().waiting_for(),
                HasSubstr("a disk with acknowledged entry"));
  }
  ASSERT_TRUE(set_.call_member(laggard_, trust_disk_method, Empty()).ok());
  set_.wait_until_converged();
}

TEST_F(RecoveryTest, EntryThatOnlyALostDiskHeldDoesNotPreventAUnanimousElection) {
  get_world().get_fabric().isolate_host(primary_);
  ASSERT_TRUE(set_.get_replica(primary_).append_entry("uncommitted").ok());
  get_world().run_for(20ms);
  set_.kill_member(primary_);
  set_.wipe_disk(primary_);
  set_.cut_power(holder_);
  get_world().get_fabric().heal_all();
  set_.start_member(primary_);
  set_.start_member(holder_);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, PowerCutOfTheWholeSetNeedsEveryMember) {
  for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
  set_.start_member(holder_);
  set_.start_member(laggard_);
  get_world().run_for(10s);
  EXPECT_EQ(set_.find_primary(), "");
  set_.start_member(primary_);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, TrustDiskEndsTheWaitForALostMember) {
  set_.kill_member(primary_);
  set_.cut_power(holder_);
  set_.start_member(holder_);
  get_world().run_for(5s);
  ASSERT_EQ(set_.find_primary(), "");
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.write_commands(1);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RecoveryTest, MemberWithCommandsThatTrustDiskGaveUpStopsInsteadOfDiverging) {
  get_world().get_fabric().isolate_host(laggard_);
  set_.write_commands(3);
  set_.kill_member(holder_);
  set_.wipe_disk(holder_);
  get_world().get_fabric().isolate_host(primary_);
  get_world().get_fabric().heal_host(laggard_);
  set_.start_member(holder_);
  get_world().run_for(2s);
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.write_commands(1);
  get_world().get_fabric().heal_all();
  get_world().run_for(5s);
  EXPECT_THAT(set_.get_member(primary_).get_runtime().get_fatal_error().value_or(""),
              HasSubstr("lacks the committed entry"));
}

// laggard_ has missed several elections and commands, and the disks of the other two are away.
class LostMajorityTest : public RecoveryTest {
 protected:
  LostMajorityTest() {
    set_.kill_member(laggard_);
    for (int count = 0; count < 3; ++count) {
      const std::string primary = set_.wait_until_converged();
      CHECK(set_.call_member(primary, step_down_method, Empty()).ok());
      set_.write_commands(10);
    }
    set_.wait_until_converged();
    lost_term_ = get_term(primary_);
    set_.forget_commands();
  }

  Term get_term(const std::string& name) {
    return Term{set_.get_replica(name).get_status().term()};
  }

  void empty_member(const std::string& name) {
    set_.kill_member(name);
    set_.exchange_host(name, {});
    set_.start_member(name);
  }

  // Requires that `name` has stopped or adopted the new commands, and that the others hold them.
  void expect_new_history(const std::string& name) {
    get_world().run_for(5s);
    if (set_.get_member(name).get_runtime().get_fatal_error()) set_.kill_member(name);
    EXPECT_TRUE(set_.check_commands().ok());
  }

  Term lost_term_{};
};

TEST_F(LostMajorityTest, ElectionWithTwoEmptyDisksOutranksTheLostTerms) {
  set_.kill_member(primary_);
  const TestSet::HostImage lost_host = set_.exchange_host(primary_, {});
  empty_member(holder_);
  set_.start_member(primary_);
  set_.start_member(laggard_);
  set_.elect_with_consent();
  set_.write_commands(50);
  EXPECT_TRUE(follows_recovery(lost_term_, get_term(laggard_)));
  set_.kill_member(primary_);
  set_.exchange_host(primary_, lost_host);
  set_.start_member(primary_);
  expect_new_history(primary_);
}

TEST_F(LostMajorityTest, TrustDiskOutranksTheLostTermsAlsoAfterARestart) {
  get_world().get_fabric().isolate_host(primary_);
  empty_member(holder_);
  get_world().run_for(1s);
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.kill_member(holder_);
  set_.start_member(holder_);
  set_.start_member(laggard_);
  set_.write_commands(3);
  EXPECT_TRUE(follows_recovery(lost_term_, get_term(laggard_)));
  get_world().get_fabric().heal_all();
  expect_new_history(primary_);
}

TEST_F(LostMajorityTest, LaterRecoveryOutranksOneOfWhichItKnowsNothing) {
  set_.kill_member(primary_);
  set_.kill_member(holder_);
  set_.exchange_host(holder_, {capture_disk(holder_), {}});
  set_.start_member(primary_);
  set_.start_member(holder_);
  get_world().run_for(1s);
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.write_commands(3);
  lost_term_ = get_term(primary_);
  set_.forget_commands();
  get_world().get_fabric().isolate_host(primary_);
  empty_member(holder_);
  set_.start_member(laggard_);
  get_world().run_for(1s);
  ASSERT_TRUE(set_.call_member(holder_, trust_disk_method, Empty()).ok());
  set_.write_commands(3);
  EXPECT_GT(get_term(laggard_), lost_term_);
  get_world().get_fabric().heal_all();
  expect_new_history(primary_);
}

TEST(LostHistoryTest, MemberWhoseTrimmedLogIsLongerThanTheNewOneStops) {
  TestSet set(make_small_log_options());
  set.write_commands(3);
  const std::string absent = set.wait_until_converged();
  const std::string emptied = set.list_others(absent)[0];
  const std::string survivor = set.list_others(absent)[1];
  set.kill_member(survivor);
  set.write_commands(300, 1000);
  ASSERT_GT(set.get_replica(absent).get_first_index(), 50);
  set.get_world().get_fabric().isolate_host(absent);
  set.kill_member(emptied);
  set.exchange_host(emptied, {});
  set.start_member(emptied);
  set.start_member(survivor);
  set.get_world().run_for(1s);
  ASSERT_TRUE(set.call_member(emptied, trust_disk_method, Empty()).ok());
  set.write_commands(1);
  set.get_world().get_fabric().heal_all();
  Replica& replica = set.get_replica(absent);
  const auto& runtime = set.get_member(absent).get_runtime();
  ASSERT_TRUE(set.get_world().run_until(
      [&] { return runtime.get_fatal_error().has_value() || replica.check_follower_read().ok(); }));
  EXPECT_THAT(runtime.get_fatal_error().value_or(""), HasSubstr("lacks the committed entry"));
}

TEST_F(RecoveryTest, TrustDiskChangesNothingWhileTheSetHasAPrimary) {
  const std::uint64_t term = set_.get_replica(primary_).get_status().term();
  for (const std::string& name : {primary_, holder_}) {
    EXPECT_TRUE(set_.call_member(name, trust_disk_method, Empty()).ok());
    EXPECT_EQ(set_.get_replica(name).get_status().term(), term);
    EXPECT_FALSE(set_.get_replica(name).get_status().is_trusted_by_operator());
  }
}

TEST_F(RecoveryTest, TrustDiskOnAnIntactMemberAcceptsOnlyThePresentLoss) {
  for (int count = 0; count < 2; ++count) {
    set_.kill_member(laggard_);
    set_.write_commands(3);
    set_.wait_until_converged();
    for (const std::string& name : {primary_, holder_}) {
      set_.kill_member(name);
      set_.wipe_disk(name);
    }
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
    get_world().run_for(5s);
    ASSERT_EQ(set_.find_primary(), "");
    ASSERT_TRUE(set_.call_member(laggard_, trust_disk_method, Empty()).ok());
    set_.wait_until_converged();
    EXPECT_FALSE(set_.get_replica(laggard_).get_status().is_trusted_by_operator());
  }
}

TEST_F(RecoveryTest, FailedSyncStopsTheMemberWithoutAnAcknowledgement) {
  set_.kill_member(laggard_);
  set_.get_disk(holder_).get_faults().sync_failure_count = 1;
  EXPECT_FALSE(set_.get_client_runtime().run_task(set_.write_command("x", 2s)).ok());
  EXPECT_THAT(set_.get_member(holder_).get_runtime().get_fatal_error().value_or(""),
              HasSubstr("cannot write the log"));
}

}  // namespace
}  // namespace waybill::replication::testing
