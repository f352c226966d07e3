#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

// A simulated disk has no ballast, so a full one has no space for any entry.
class SpaceAdmissionTest : public ::testing::Test {
 protected:
  SpaceAdmissionTest() {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    followers_ = set_.list_others(primary_);
  }

  // Returns after the member has measured its disk, and has reported the result.
  void set_disk_full(const std::string& name, bool is_full) {
    set_.get_disk(name).get_faults().is_full = is_full;
    set_.get_world().run_for(is_full ? 3s : 300ms);
  }

  Status wait_for_capacity() {
    auto& runtime = set_.get_member(primary_).get_runtime();
    return runtime.run_task(
        set_.get_replica(primary_).wait_for_capacity(runtime.get_deadline_after(5s)));
  }

  // No wall clock reaches this time, so only the disks can order later entries after it.
  HybridTime get_future_time() {
    return HybridTime{to_underlying(set_.get_replica(primary_).get_last_position().time) +
                      (std::uint64_t{3600} << 32)};
  }

  Status reserve_time(HybridTime time) {
    auto& runtime = set_.get_member(primary_).get_runtime();
    Replica& replica = set_.get_replica(primary_);
    return runtime.run_task(replica.reserve_time(replica.check_primary().value(), time,
                                                 runtime.get_deadline_after(1s)));
  }

  // Returns the time of a write after a reboot of all members, whose disks then have space.
  HybridTime write_after_reboot() {
    for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
    for (const char* name : {"a", "b", "c"}) set_.get_disk(name).get_faults().is_full = false;
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
    set_.write_commands(1);
    return set_.get_replica(set_.wait_for_primary()).get_last_position().time;
  }

  TestSet set_;
  std::string primary_;
  std::vector<std::string> followers_;
};

TEST_F(SpaceAdmissionTest, RefusesWritesOnlyWhileNoQuorumHasSpace) {
  set_disk_full(followers_[0], true);
  EXPECT_TRUE(set_.get_replica(primary_).has_capacity());

  set_disk_full(followers_[1], true);
  EXPECT_FALSE(set_.get_replica(primary_).has_capacity());
  const Status refused = wait_for_capacity();
  ASSERT_FALSE(refused.ok());
  EXPECT_EQ(refused.error().code, ErrorCode::out_of_disk_space);

  set_disk_full(followers_[0], false);
  EXPECT_TRUE(set_.get_replica(primary_).has_capacity());
}

TEST_F(SpaceAdmissionTest, AStoppedFollowerDoesNotStandInForAnExhaustedOne) {
  set_.kill_member(followers_[0]);
  set_disk_full(followers_[1], true);
  EXPECT_FALSE(set_.get_replica(primary_).has_capacity());
}

TEST_F(SpaceAdmissionTest, AWinnerWithoutSpaceYieldsAfterAPowerCut) {
  for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  // The stores have opened, and the first member of the list is about to campaign.
  set_.get_world().run_for(100ms);
  set_.get_disk("a").get_faults().is_full = true;
  EXPECT_NE(set_.wait_for_primary(), "a");
  EXPECT_EQ(set_.get_member("a").get_counter("waybill_elections_total"), 1);
  set_.write_commands(1);

  set_disk_full("a", false);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(SpaceAdmissionTest, ACausalFollowerReadNeedsNoEntry) {
  for (const std::string& name : followers_) set_disk_full(name, true);
  const LogIndex last_index = set_.get_replica(primary_).get_last_position().index;
  auto& runtime = set_.get_member(followers_[0]).get_runtime();
  const HybridTime session_time = runtime.generate_hybrid_time();
  const Status prepared =
      runtime.run_task(set_.get_replica(followers_[0])
                           .prepare_follower_read(session_time, runtime.get_deadline_after(5s)));
  EXPECT_TRUE(prepared.ok());
  EXPECT_EQ(set_.get_replica(primary_).get_last_position().index, last_index);

  for (const std::string& name : followers_) set_disk_full(name, false);
  set_.write_commands(1);
  EXPECT_GT(set_.get_replica(primary_).get_last_position().time, session_time);
}

TEST_F(SpaceAdmissionTest, TheTimeOfAPrimaryReadSurvivesAReboot) {
  for (const std::string& name : followers_) set_disk_full(name, true);
  const LogIndex last_index = set_.get_replica(primary_).get_last_position().index;
  const HybridTime read_time = get_future_time();
  ASSERT_TRUE(reserve_time(read_time).ok());
  EXPECT_EQ(set_.get_replica(primary_).get_last_position().index, last_index);
  EXPECT_GT(write_after_reboot(), read_time);
}

TEST_F(SpaceAdmissionTest, TheTimeOfAFollowerReadSurvivesAReboot) {
  for (const std::string& name : followers_) set_disk_full(name, true);
  const HybridTime read_time = get_future_time();
  auto& runtime = set_.get_member(followers_[0]).get_runtime();
  ASSERT_TRUE(runtime
                  .run_task(set_.get_replica(followers_[0])
                                .prepare_follower_read(read_time, runtime.get_deadline_after(5s)))
                  .ok());
  EXPECT_GT(write_after_reboot(), read_time);
}

TEST_F(SpaceAdmissionTest, AReadTimeThatOnlyThePrimaryHasStoredIsRefused) {
  for (const std::string& name : followers_) set_disk_full(name, true);
  set_.get_world().get_fabric().isolate_host(primary_);
  EXPECT_FALSE(reserve_time(get_future_time()).ok());
}

}  // namespace
}  // namespace waybill::replication::testing
