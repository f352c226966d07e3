// A shard has a fourth member, which never votes.

#include "replication/membership.h"
#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using testing::HasSubstr;

class NonVotingScenario : public Scenario {
 protected:
  NonVotingScenario()
      : Scenario([](node::Settings& settings) { settings.config.dead_member_timeout = 3s; },
                 newest_cluster_version, 1) {}

  void SetUp() override {
    Scenario::SetUp();
    voters_ = cluster_.get_members("shard0");
    copy_ = &cluster_.start_successor("shard0");
    ASSERT_TRUE(add_member(*copy_, true).ok());
    wait_until("the copy serves", [&] { return copy_->is_serving(); });
    // The catalog and the routers learn of it.
    world_.run_for(12s);
  }

  static replication::Member describe_member(const Process& process) {
    replication::Member member;
    member.set_name(process.get_name());
    member.set_address(process.get_address());
    return member;
  }

  Result<replication::ReplicaSet> add_member(const Process& process, bool is_non_voting) {
    replication::ChangeMembersRequest request;
    *request.mutable_added() = describe_member(process);
    request.mutable_added()->set_is_non_voting(is_non_voting);
    request.set_timeout_ms(3000);
    return send_request(replication::change_members_method, request, "shard0");
  }

  Operation read_from_copy() {
    for (Process* voter : voters_) disconnect_hosts("router-1", voter->get_name());
    // A second attempt would use another router.
    RetryPolicy policy = single_attempt;
    policy.max_time = 5s;
    return run_task(read_key(connect_client(1, policy), moved_key, CommandKind::follower_read));
  }

  std::vector<Process*> voters_;
  Process* copy_ = nullptr;
};

TEST_F(NonVotingScenario, CountsInNoQuorum) {
  Process& primary = wait_for_primary("shard0");
  for (Process* voter : voters_) {
    if (voter != &primary) voter->kill();
  }
  EXPECT_NE(run_task(write_key(connect_client(0, single_attempt), moved_key)).outcome,
            Outcome::completed);
  world_.run_for(5s);
  EXPECT_EQ(cluster_.find_primary("shard0"), nullptr);
}

TEST_F(NonVotingScenario, IsNotNeededAfterAPowerCutAndUsesNoSpare) {
  copy_->lose_power();
  for (Process* voter : voters_) voter->lose_power();
  for (Process* voter : voters_) voter->start();
  const Operation write = save_event(0, moved_key);
  world_.run_for(10s);
  EXPECT_EQ(cluster_.get_process("spare-0").get_set_name(), spare_set_name);
  copy_->wipe_disk();
  copy_->start();
  wait_for_convergence();
  world_.run_for(3s);
  EXPECT_TRUE(contains_event(read_from_copy(), write));
}

TEST_F(NonVotingScenario, KnowsOfAWriteThatTheVotersDisksLack) {
  std::vector<simulated_runtime::DiskImage> old_disks;
  old_disks.reserve(voters_.size());
  for (Process* voter : voters_) old_disks.push_back(voter->capture_disk());
  const Operation write = save_event(0, moved_key);
  wait_for_convergence();
  const simulated_runtime::DiskImage current_disk = voters_[0]->capture_disk();
  for (Process* router : cluster_.get_members("")) router->kill();
  for (std::size_t index = 0; index < voters_.size(); ++index) {
    voters_[index]->lose_power();
    voters_[index]->restore_disk(old_disks[index]);
  }
  for (Process* router : cluster_.get_members("")) router->start();
  for (Process* voter : voters_) voter->start();
  world_.run_for(10s);
  ASSERT_EQ(cluster_.find_primary("shard0"), nullptr);
  voters_[0]->restore_disk(current_disk);
  voters_[0]->start();
  wait_for_primary("shard0");
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(NonVotingScenario, StaysNonVotingWhileASpareReplacesAVoter) {
  Process& dead = wait_for_primary("shard0");
  dead.kill();
  wait_until("the spare has replaced it", [&] {
    return replication::is_removed(copy_->get_status().replica_set(), dead.get_name());
  });
  const replication::ReplicaSet members = copy_->get_status().replica_set();
  EXPECT_EQ(replication::count_voters(members), 3);
  EXPECT_TRUE(replication::find_member(members, copy_->get_name())->is_non_voting());
  EXPECT_THAT(add_member(*copy_, false).error().message, HasSubstr("already a non-voting"));
  Process& second = cluster_.start_successor("shard0");
  EXPECT_THAT(add_member(second, true).error().message, HasSubstr("can have 1 non-voting"));
  second.retire();
  dead.retire();
}

TEST_F(NonVotingScenario, RefusesReadsBeyondTheLagBound) {
  const Operation write = save_event(0, moved_key);
  world_.run_for(3s);
  EXPECT_TRUE(contains_event(read_from_copy(), write));
  isolate_from_set(*copy_);
  save_event(0, moved_key);
  world_.run_for(3s);
  EXPECT_NE(read_from_copy().outcome, Outcome::completed);
}

TEST_F(NonVotingScenario, IsPromotedByForceMembers) {
  const Operation write = save_event(0, moved_key);
  wait_for_convergence();
  for (Process* voter : voters_) voter->retire();
  replication::ReplicaSet members;
  members.set_name("shard0");
  *members.add_members() = describe_member(*copy_);
  for (int count = 0; count < 2; ++count)
    *members.add_members() = describe_member(cluster_.start_successor("shard0"));
  const rpc::Peer peer{copy_->get_name(), copy_->get_address()};
  ASSERT_TRUE(run_task(cluster_.get_rpc_client().call(replication::force_members_method, peer,
                                                      members, no_deadline))
                  .ok());
  EXPECT_EQ(&wait_for_primary("shard0"), copy_);
  cluster_.get_set_client("shard0").update_replica_set(copy_->get_status().replica_set());
  save_event(0, moved_key);
  EXPECT_EQ(count_applications(write), 1);
}

}  // namespace
}  // namespace waybill::simulation
