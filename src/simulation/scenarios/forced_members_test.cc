// force-members, while the lost members are only cut off.

#include "messages/spare_methods.h"
#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class ForcedMembersScenario : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    survivor_ = get_followers("shard0").front();
    lost_ = cluster_.get_members("shard0");
    std::erase(lost_, survivor_);
    members_.set_name("shard0");
    add_member(*survivor_);
    for (int count = 0; count < 2; ++count) add_member(cluster_.start_successor("shard0"));
    world_.run_for(1s);
  }

  void add_member(const Process& process) {
    replication::Member& member = *members_.add_members();
    member.set_name(process.get_name());
    member.set_address(process.get_address());
  }

  Result<replication::Empty> force_members() {
    const rpc::Peer peer{survivor_->get_name(), survivor_->get_address()};
    return run_task(cluster_.get_rpc_client().call(replication::force_members_method, peer,
                                                   members_, no_deadline));
  }

  // Leaves the replies to its heartbeats as the only source.
  void hide_removal(Process& member) {
    member.detach_from_set();
    intercept_replies(replication::vote_method.id, MessageAction::drop, survivor_->get_name(),
                      member.get_name());
    for (const Process* config : cluster_.get_members("config")) {
      intercept_replies(messages::spare_methods::check_retirement.id, MessageAction::drop,
                        config->get_name(), member.get_name());
    }
  }

  Process* survivor_ = nullptr;
  std::vector<Process*> lost_;
  replication::ReplicaSet members_;
};

TEST_F(ForcedMembersScenario, IsRefusedWhileTheSetHasAPrimary) {
  EXPECT_THAT(force_members().error().message, testing::HasSubstr("has a primary"));
  EXPECT_EQ(survivor_->get_status().replica_set().version(), 0);
}

TEST_F(ForcedMembersScenario, LostMembersThatReturnCannotTakeTheSetBack) {
  for (Process* member : lost_) member->kill();
  ASSERT_TRUE(force_members().ok());
  EXPECT_EQ(&wait_for_primary("shard0"), survivor_);
  ASSERT_TRUE(force_members().ok());
  const Operation write = save_event(0, moved_key);
  const std::uint64_t term = survivor_->get_status().term();

  // The two never hear that they are removed, and so elect a primary of their own, again and again.
  for (Process* member : lost_) {
    hide_removal(*member);
    intercept_replies(replication::heartbeat_method.id, MessageAction::drop, survivor_->get_name(),
                      member->get_name());
    member->start();
  }
  for (int count = 0; count < 5; ++count) {
    wait_until("the lost members have a primary",
               [&] { return std::ranges::any_of(lost_, &Process::is_primary); });
    world_.run_for(2s);
    for (Process* member : lost_) member->kill();
    for (Process* member : lost_) member->start();
  }
  EXPECT_EQ(survivor_->get_status().term(), term);
  EXPECT_EQ(count_applications(write), 1);
  for (Process* member : lost_) member->retire();
}

TEST_F(ForcedMembersScenario, RefusedHeartbeatRemovesFormerPrimary) {
  for (Process* member : lost_) member->kill();
  ASSERT_TRUE(force_members().ok());
  EXPECT_EQ(&wait_for_primary("shard0"), survivor_);
  for (Process* member : lost_) {
    hide_removal(*member);
    member->start();
  }
  world_.run_for(3s);
  for (Process* member : lost_) {
    EXPECT_THAT(member->get_status().waiting_for(), testing::HasSubstr("has been removed"));
    member->retire();
  }
}

}  // namespace
}  // namespace waybill::simulation
