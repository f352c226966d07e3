// A shard's members restart on disks from the middle of a migration that has since finished.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class ShardRollbackScenario : public Scenario {
 protected:
  // Moves a range to shard2, and returns `shard` to the state in which it awaited the decision.
  void lose_decision(const std::string& shard) {
    const std::vector<Process*> members = cluster_.get_members(shard);
    const std::vector<MessageRule*> decisions = delay_decision(wait_for_primary(shard).get_name());
    const auto move = start_task(move_range(moved_min, "shard2"));
    wait_for_match(*decisions.front());
    world_.run_for(50ms);
    std::vector<simulated_runtime::DiskImage> disks;
    disks.reserve(members.size());
    for (Process* member : members) disks.push_back(member->capture_disk());
    for (MessageRule* rule : decisions) rule->release();
    ASSERT_TRUE(finish_task(move).is_ok);
    world_.run_for(1s);
    recorder_.add_lost_set(shard, SetLoss::emptied);
    for (Process* member : members) member->lose_power();
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index]->restore_disk(disks[index]);
      members[index]->start();
    }
    wait_for_primary(shard);
  }

  void check_single_owner() {
    EXPECT_EQ(count_applications(save_event(1, moved_key, Action::append)), 1);
    EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(2)))), key_count);
    EXPECT_TRUE(run_task(move_range(moved_min, "shard0")).is_ok);
  }
};

TEST_F(ShardRollbackScenario, FencedDonorGivesUpItsRange) {
  lose_decision("shard0");
  check_single_owner();
}

TEST_F(ShardRollbackScenario, PreparedRecipientKeepsItsCopy) {
  lose_decision("shard2");
  check_single_owner();
}

}  // namespace
}  // namespace waybill::simulation
