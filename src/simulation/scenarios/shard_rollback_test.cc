// A shard's members restart on disks that lack a step of a catalog operation.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class ShardRollbackScenario : public Scenario {
 protected:
  using Disk = simulated_runtime::DiskImage;

  std::vector<Disk> capture_disks(const std::string& shard) {
    std::vector<Disk> disks;
    for (Process* member : cluster_.get_members(shard)) disks.push_back(member->capture_disk());
    return disks;
  }

  void restore_disks(const std::string& shard, const std::vector<Disk>& disks) {
    const std::vector<Process*> members = cluster_.get_members(shard);
    recorder_.add_lost_set(shard, SetLoss::emptied);
    for (Process* member : members) member->lose_power();
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index]->restore_disk(disks[index]);
      members[index]->start();
    }
    elect_with_consent(shard);
  }

  // Moves a range to shard2, and returns `shard` to the state in which it awaited the decision.
  void lose_decision(const std::string& shard) {
    const std::vector<MessageRule*> decisions = delay_decision(wait_for_primary(shard).get_name());
    const auto move = start_task(move_range(moved_min, "shard2"));
    wait_for_match(*decisions.front());
    world_.run_for(50ms);
    const std::vector<Disk> disks = capture_disks(shard);
    for (MessageRule* rule : decisions) rule->release();
    ASSERT_TRUE(finish_task(move).is_ok);
    world_.run_for(1s);
    restore_disks(shard, disks);
  }

  void check_single_owner() {
    EXPECT_EQ(count_applications(save_event(1, moved_key, Action::append)), 1);
    EXPECT_EQ(count_documents(run_task(scan_collection(connect_client(2)))), key_count);
    EXPECT_TRUE(run_task(move_range(moved_min, "shard0")).is_ok);
  }
};

TEST_F(ShardRollbackScenario, RouterKnowsOfAWriteThatTheDisksLack) {
  world_.run_for(5s);
  const std::vector<Disk> old_disks = capture_disks("shard0");
  const Operation write = save_event(0, moved_key);
  const std::vector<Process*> members = cluster_.get_members("shard0");
  wait_for_convergence();
  const Disk current_disk = members[0]->capture_disk();
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index]->lose_power();
    members[index]->restore_disk(old_disks[index]);
  }
  for (Process* member : members) member->start();
  world_.run_for(10s);
  EXPECT_EQ(cluster_.find_primary("shard0"), nullptr);
  members[0]->restore_disk(current_disk);
  members[0]->start();
  wait_for_primary("shard0");
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ShardRollbackScenario, RouterThatTheConfigServiceCannotReachTellsTheMembers) {
  for (const Process* member : cluster_.get_members("config"))
    disconnect_hosts("router-1", member->get_name());
  world_.run_for(15s);
  const std::vector<Disk> old_disks = capture_disks("shard0");
  const Operation write = save_event(1, moved_key);
  const std::vector<Process*> members = cluster_.get_members("shard0");
  wait_for_convergence();
  const Disk current_disk = members[0]->capture_disk();
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index]->lose_power();
    members[index]->restore_disk(old_disks[index]);
  }
  for (Process* member : members) member->start();
  EXPECT_NE(run_task(read_key(connect_client(1, single_attempt), moved_key)).outcome,
            Outcome::completed);
  world_.run_for(10s);
  ASSERT_EQ(cluster_.find_primary("shard0"), nullptr);
  members[0]->restore_disk(current_disk);
  members[0]->start();
  wait_for_primary("shard0");
  EXPECT_EQ(count_applications(write), 1);
}

TEST_F(ShardRollbackScenario, FencedDonorGivesUpItsRange) {
  lose_decision("shard0");
  check_single_owner();
}

TEST_F(ShardRollbackScenario, PreparedRecipientKeepsItsCopy) {
  lose_decision("shard2");
  check_single_owner();
}

TEST_F(ShardRollbackScenario, RenameThatAnOwnerHasLostIsRepeated) {
  const std::vector<Disk> disks = capture_disks("shard0");
  const std::string name = database_name + "." + collection;
  const auto rename = [&](const std::string& source, const std::string& target) {
    return fmt::format("{{'renameCollection': '{}', 'to': '{}'}}", source, target);
  };
  Client& client = connect_client(0);
  const MessageRule& acknowledgements =
      intercept_replies(shard_methods::rename_incarnation.id, MessageAction::observe, "shard0");
  MessageRule& last_answer =
      intercept_replies(shard_methods::rename_incarnation.id, MessageAction::delay, "shard1");
  const std::string command = rename(name, "depot.scans");
  const auto result = start_task(client.administration.run_command("admin", command));
  wait_for_match(acknowledgements);
  restore_disks("shard0", disks);
  last_answer.release();
  ASSERT_TRUE(finish_task(result).is_ok);
  const auto catalog = send_request(shard_methods::read_catalog, {}, "shard0");
  EXPECT_EQ(catalog->collections(0).metadata().name(), "depot.scans");
  const std::string reversal = rename("depot.scans", name);
  ASSERT_TRUE(run_task(client.administration.run_command("admin", reversal)).is_ok);
}

}  // namespace
}  // namespace waybill::simulation
