#include "replication/membership.h"

#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

class MembershipTest : public ::testing::Test {
 protected:
  MembershipTest() : set_(make_small_log_options()) {
    set_.write_commands(60, 100);
    primary_ = set_.wait_until_converged();
  }

  static ChangeMembersRequest make_request(const std::string& added_name,
                                           const std::string& removed_name) {
    ChangeMembersRequest request;
    if (!added_name.empty()) *request.mutable_added() = make_member(added_name);
    request.set_removed_name(removed_name);
    request.set_timeout_ms(3000);
    return request;
  }

  Result<ReplicaSet> change_members(const std::string& added_name,
                                    const std::string& removed_name) {
    const ChangeMembersRequest request = make_request(added_name, removed_name);
    auto& runtime = set_.get_client_runtime();
    return runtime.run_task(set_.get_client().call_primary_idempotent(
        change_members_method, request, runtime.get_deadline_after(20s)));
  }

  TestSet set_;
  std::string primary_;
};

TEST_F(MembershipTest, ReplacementOfADeadMemberCanBecomePrimaryAndIsFoundByClients) {
  const std::string removed = set_.list_others(primary_)[0];
  const std::string kept = set_.list_others(primary_)[1];
  set_.kill_member(removed);
  set_.start_member("d");
  const Result<ReplicaSet> members = change_members("d", removed);
  ASSERT_TRUE(members.ok()) << members.error().message;
  EXPECT_TRUE(is_voter(*members, "d"));
  EXPECT_EQ(find_member(*members, removed), nullptr);

  set_.kill_member(kept);
  set_.write_commands(3);
  set_.kill_member(primary_);
  set_.start_member(kept);
  set_.write_commands(3);
  EXPECT_EQ(set_.find_primary(), "d");
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(MembershipTest, ReplacedPrimaryHandsOverAndNeverDisturbsTheSet) {
  set_.start_member("d");
  ASSERT_TRUE(change_members("d", primary_).ok());
  const std::string successor = set_.wait_for_primary();
  EXPECT_NE(successor, primary_);
  set_.get_world().run_for(20s);
  EXPECT_EQ(set_.find_primary(), successor);
  set_.kill_member(primary_);
  EXPECT_TRUE(set_.check_commands().ok());
}

// d has replaced c, which was down meanwhile. Only d has the later commands.
class RemovedMemberTest : public MembershipTest {
 protected:
  RemovedMemberTest() {
    for (const char* name : {"a", "b"})
      old_disks_[name] = set_.get_disk(name).capture_image(TestSet::data_directory);
    set_.kill_member("c");
    set_.start_member("d");
    members_ = *change_members("d", "c");
    set_.write_commands(3);
    set_.wait_until_converged();
  }

  Task<Result<Registration>> read_registry() {
    if (!is_registry_available_) co_return make_error(ErrorCode::unavailable, "no config service");
    co_return Registration{members_};
  }

  void enable_registry() {
    set_.set_registry([this](Duration /*timeout*/) { return read_registry(); });
  }

  // Leaves c running with a and b, whose disks are empty, and d stopped.
  void empty_two_members() {
    for (const char* name : {"a", "b", "d"}) set_.kill_member(name);
    for (const char* name : {"a", "b"}) set_.exchange_host(name, {});
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  }

  // The same, but a and b have their disks from before the replacement.
  void roll_back_two_members() {
    for (const char* name : {"a", "b", "d"}) set_.kill_member(name);
    for (const char* name : {"a", "b"}) set_.exchange_host(name, {old_disks_[name], {}});
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  }

  void expect_wait_for_successor() {
    set_.get_world().run_for(10s);
    ASSERT_EQ(set_.find_primary(), "");
    ASSERT_TRUE(set_.get_replica("c").get_status().lost_member_names().empty());
    set_.start_member("d");
    EXPECT_EQ(set_.elect_with_consent(), "d");
    set_.kill_member("c");
    EXPECT_TRUE(set_.check_commands().ok());
  }

  std::map<std::string, simulated_runtime::DiskImage> old_disks_;
  ReplicaSet members_;
  bool is_registry_available_ = true;
};

TEST_F(RemovedMemberTest, MemberRemembersTheRemovalThatItLearnedFromAPeer) {
  set_.start_member("c");
  set_.get_world().run_for(2s);
  set_.cut_power("c");
  empty_two_members();
  expect_wait_for_successor();
}

TEST_F(RemovedMemberTest, EmptyMembersWaitForTheRegistryAndThenRefuseIt) {
  enable_registry();
  is_registry_available_ = false;
  empty_two_members();
  set_.get_world().run_for(10s);
  is_registry_available_ = true;
  expect_wait_for_successor();
}

TEST_F(RemovedMemberTest, EmptyMembersWithACurrentListRefuseIt) {
  set_.get_options().is_initial_set_current = true;
  for (const char* name : {"a", "b", "d"}) set_.kill_member(name);
  set_.start_member("c");
  *set_.get_options().initial_set.mutable_members(2) = make_member("d");
  for (const char* name : {"a", "b"}) {
    set_.exchange_host(name, {});
    set_.start_member(name);
  }
  expect_wait_for_successor();
}

TEST_F(RemovedMemberTest, OldDisksWaitForTheRegistryAndThenRefuseIt) {
  enable_registry();
  is_registry_available_ = false;
  roll_back_two_members();
  set_.get_world().run_for(30s);
  is_registry_available_ = true;
  expect_wait_for_successor();
}

TEST_F(RemovedMemberTest, ClientTellsOldDisksTheMembersOfASetWithoutARegistry) {
  set_.get_client().follow_members();
  set_.get_world().run_for(12s);
  set_.get_options().announcement_wait = 2s;
  roll_back_two_members();
  expect_wait_for_successor();
}

// The parameter is the client's uptime in poll durations, so that each member is polled last once.
class PausedSuccessorTest : public RemovedMemberTest, public ::testing::WithParamInterface<int> {};

TEST_P(PausedSuccessorTest, ClientTellsOldDisksTheMembersWhileItsRequestToTheSuccessorIsOpen) {
  set_.get_client().follow_members();
  set_.get_world().run_for(GetParam() * membership_poll_duration + 1s);
  set_.get_options().announcement_wait = 2s;
  set_.get_member("d").get_runtime().pause();
  for (const char* name : {"a", "b"}) set_.kill_member(name);
  for (const char* name : {"a", "b"}) set_.exchange_host(name, {old_disks_[name], {}});
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  set_.get_world().run_for(5s);
  set_.kill_member("d");
  expect_wait_for_successor();
}

INSTANTIATE_TEST_SUITE_P(Uptimes, PausedSuccessorTest, ::testing::Range(2, 5));

TEST_F(RemovedMemberTest, TrustDiskStartsARebootedSetWithoutTheRegistry) {
  enable_registry();
  is_registry_available_ = false;
  for (const char* name : {"a", "b", "d"}) set_.cut_power(name);
  for (const char* name : {"a", "b", "d"}) set_.start_member(name);
  set_.get_world().run_for(10s);
  ASSERT_EQ(set_.find_primary(), "");
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(
        set_.get_member(name).get_runtime().run_task(set_.get_replica(name).trust_disk()).ok());
  }
  EXPECT_TRUE(set_.check_commands().ok());
}

// d was replacing a dead follower, and has died just after its promotion, together with the
// primary.
class InterruptedReplacementTest : public MembershipTest {
 protected:
  InterruptedReplacementTest() {
    set_.kill_member(removed_);
    set_.start_member("d");
    TaskGroup tasks(set_.get_client_runtime());
    tasks.spawn(send_replacement());
    CHECK(set_.get_world().run_until([&] {
      return count_voters(set_.get_replica(primary_).get_status().replica_set()) == 4 &&
             set_.get_replica(primary_).get_status().durable_index() ==
                 set_.get_replica(primary_).get_last_position().index;
    }));
    tasks.cancel_all();
    set_.kill_member("d");
    set_.kill_member(primary_);
    set_.start_member(primary_);
  }

  Task<> send_replacement() {
    const ChangeMembersRequest request = make_request("d", removed_);
    std::ignore =
        co_await set_.get_client().call_primary(change_members_method, request, no_deadline);
  }

  std::size_t count_current_voters() {
    return count_voters(set_.get_replica(set_.wait_for_primary()).get_status().replica_set());
  }

  const std::string removed_ = set_.list_others(primary_)[0];
};

TEST_F(InterruptedReplacementTest, RetainedVotersElectAPrimaryCommitAndFinish) {
  set_.write_commands(3);
  ASSERT_EQ(count_current_voters(), 4);
  EXPECT_TRUE(change_members("d", removed_).ok());
  EXPECT_EQ(count_current_voters(), 3);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(InterruptedReplacementTest, RetainedVotersElectAPrimaryAfterTheirLogsAreTrimmed) {
  set_.write_commands(300, 1000);
  const std::string primary = set_.wait_until_converged();
  set_.get_world().run_for(10s);
  for (const std::string& name : {set_.list_others(primary)[0], primary}) {
    set_.kill_member(name);
    set_.start_member(name);
  }
  ASSERT_TRUE(set_.get_client_runtime().run_task(set_.write_command("after")).ok());
  EXPECT_EQ(count_current_voters(), 4);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(InterruptedReplacementTest, RemovalThatWouldLeaveNoQuorumWaits) {
  const std::string follower = set_.list_others(set_.wait_until_converged())[0];
  EXPECT_EQ(change_members("d", follower).error().code, ErrorCode::timeout);
  set_.write_commands(3);
  set_.start_member("d");
  const Result<ReplicaSet> members = change_members("d", follower);
  ASSERT_TRUE(members.ok()) << members.error().message;
  // One more step than a plain replacement, which ends the quorum of the retained voters.
  EXPECT_EQ(members->version(), 4);
}

TEST_F(InterruptedReplacementTest, OldMemberAndSuccessorRecoverTogetherAfterAReboot) {
  set_.wait_until_converged();
  for (const std::string& name : {removed_, std::string("d")}) {
    set_.start_member(name);
    set_.cut_power(name);
  }
  set_.start_member("d");
  set_.get_world().run_for(5s);
  // The absent voter does not know the successor's new disk epoch.
  EXPECT_EQ(set_.get_state("d"), "recovering");
  set_.start_member(removed_);
  set_.wait_until_converged();
  EXPECT_EQ(count_current_voters(), 4);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(InterruptedReplacementTest, OtherPairsOfVotersAreNoQuorum) {
  set_.kill_member(set_.list_others(set_.wait_until_converged())[0]);
  set_.start_member("d");
  EXPECT_FALSE(set_.get_client_runtime().run_task(set_.write_command("refused", 5s)).ok());
}

TEST_F(MembershipTest, MemberThatMissedAReplacementRecoversWithTheRegisteredMembers) {
  set_.kill_member("a");
  set_.start_member("d");
  const ReplicaSet members = *change_members("d", "c");
  for (const char* name : {"b", "c", "d"}) {
    set_.kill_member(name);
    set_.exchange_host(name, {});
  }
  const auto read_registry = [](ReplicaSet registered) -> Task<Result<Registration>> {
    co_return Registration{std::move(registered)};
  };
  set_.set_registry([&](Duration /*timeout*/) { return read_registry(members); });
  for (const char* name : {"a", "b", "d"}) set_.start_member(name);
  set_.elect_with_consent();
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_EQ(set_.get_replica("a").get_replica_set().version(), members.version());
  EXPECT_TRUE(is_voter(set_.get_replica("a").get_replica_set(), "d"));
}

TEST_F(MembershipTest, AbsentLearnerDoesNotAffectWritesAndCanBeReplaced) {
  const std::string removed = set_.list_others(primary_)[0];
  set_.kill_member(removed);
  EXPECT_EQ(change_members("d", removed).error().code, ErrorCode::timeout);
  set_.write_commands(3);
  set_.start_member("e");
  EXPECT_EQ(change_members("e", "d").error().code, ErrorCode::invalid_replica_set_config);
  EXPECT_EQ(change_members("e", removed)->members_size(), 3);
}

TEST_F(MembershipTest, LiveMemberIsNotRemovedWithoutASuccessor) {
  const std::vector<std::string> followers = set_.list_others(primary_);
  set_.kill_member(followers[0]);
  set_.write_commands(1);
  EXPECT_EQ(change_members("", followers[1]).error().code, ErrorCode::invalid_replica_set_config);
  EXPECT_EQ(change_members("e", followers[1]).error().code, ErrorCode::timeout);
  EXPECT_TRUE(is_voter(set_.get_replica(primary_).get_replica_set(), followers[1]));
  set_.write_commands(1);
}

TEST_F(MembershipTest, InvalidChangesAreRefused) {
  EXPECT_EQ(change_members("b", "b").error().code, ErrorCode::invalid_replica_set_config);
  set_.start_member("d");
  EXPECT_EQ(change_members("d", "").error().code, ErrorCode::invalid_replica_set_config);
  EXPECT_EQ(change_members("a", "b").error().code, ErrorCode::invalid_replica_set_config);
  EXPECT_EQ(change_members("a", "x").error().code, ErrorCode::node_not_found);
  EXPECT_EQ(set_.get_replica(primary_).get_replica_set().version(), 0);
  ASSERT_TRUE(change_members("d", "c").ok());
  EXPECT_EQ(change_members("d", "b").error().code, ErrorCode::invalid_replica_set_config);
  EXPECT_EQ(change_members("d", "c")->version(), 3);
}

TEST_F(MembershipTest, LearnerThatAnswersIsNotRemovedForAnother) {
  const std::string removed = set_.list_others(primary_)[0];
  set_.start_member("d");
  set_.get_world().run_for(1s);
  set_.get_world().get_host("d").hung_pools = {ThreadPool::log};
  EXPECT_EQ(change_members("d", removed).error().code, ErrorCode::timeout);
  set_.start_member("e");
  EXPECT_EQ(change_members("e", removed).error().code, ErrorCode::invalid_replica_set_config);
  set_.kill_member("d");
  EXPECT_EQ(count_voters(*change_members("e", removed)), 3);
}

TEST(SmallSetTest, SetWithTwoVotersGrowsToThree) {
  TestSet set;
  for (const char* name : {"a", "b", "c"}) set.kill_member(name);
  set.get_options().initial_set.mutable_members()->RemoveLast();
  for (const char* name : {"a", "b", "c"}) set.start_member(name);
  const std::string primary = set.wait_for_primary();
  ChangeMembersRequest request;
  *request.mutable_added() = make_member("c");
  request.set_timeout_ms(3000);
  EXPECT_EQ(count_voters(*set.call_member(primary, change_members_method, request)), 3);
}

TEST_F(MembershipTest, ClientWithoutCallsFollowsTheReplacementOfEveryMember) {
  auto& runtime = set_.get_client_runtime();
  rpc::Client rpc_client(runtime, {"cluster", "idle", ""});
  ReplicaSetClient client(runtime, rpc_client, set_.get_options().initial_set);
  client.follow_members();
  for (const auto& [added, removed] : {std::pair("d", "a"), {"e", "b"}, {"f", "c"}}) {
    set_.start_member(added);
    ASSERT_TRUE(change_members(added, removed).ok());
    set_.kill_member(removed);
    set_.get_world().run_for(1s);
  }
  EXPECT_EQ(client.get_replica_set().version(), 9);
}

}  // namespace
}  // namespace waybill::replication::testing
