#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

using ::testing::HasSubstr;

// absent_ is down, and only primary_ and follower_ have the last commands.
class MarkerDepositTest : public ::testing::Test {
 protected:
  MarkerDepositTest() {
    primary_ = set_.wait_until_converged();
    TestMember& member = set_.get_member(primary_);
    EXPECT_TRUE(member.get_runtime()
                    .run_task(member.get_replica().join_cluster(newest_cluster_version, "uuid",
                                                                no_deadline))
                    .ok());
    set_.write_commands(1);
    set_.wait_until_converged();
    follower_ = set_.list_others(primary_)[0];
    absent_ = set_.list_others(primary_)[1];
  }

  void stop_absent_member() {
    set_.kill_member(absent_);
    set_.write_commands(3);
  }

  void run_deposit(const std::string& name) {
    TestMember& member = set_.get_member(name);
    member.get_runtime().run_task(member.get_replica().deposit_marker());
  }

  void shut_down_host(const std::string& name) {
    run_deposit(name);
    set_.cut_power(name);
  }

  simulated_runtime::DiskImage capture_disk(const std::string& name) {
    return set_.get_disk(name).capture_image(TestSet::data_directory);
  }

  void start_on_disk(const std::string& name, const simulated_runtime::DiskImage& disk) {
    set_.get_disk(name).restore_image(TestSet::data_directory, disk);
    set_.start_member(name);
  }

  void expect_recovering_follower() {
    set_.get_world().run_for(10s);
    EXPECT_EQ(set_.find_primary(), "");
    EXPECT_EQ(set_.get_state(follower_), "recovering");
  }

  void expect_service() {
    set_.write_commands(1);
    EXPECT_TRUE(set_.check_commands().ok());
  }

  TestSet set_;
  std::string primary_;
  std::string follower_;
  std::string absent_;
};

TEST_F(MarkerDepositTest, EitherMemberVotesAfterACleanReboot) {
  stop_absent_member();
  // Without a delay, the other member is still primary.
  for (const Duration delay : {0s, 10s}) {
    for (const std::string& name : {follower_, primary_}) {
      shut_down_host(name);
      set_.get_world().run_for(delay);
      set_.start_member(name);
      expect_service();
    }
  }
}

TEST_F(MarkerDepositTest, DepositOutlastsTheProcessOfItsHolder) {
  stop_absent_member();
  shut_down_host(follower_);
  set_.kill_member(primary_);
  set_.start_member(follower_);
  expect_recovering_follower();
  set_.start_member(primary_);
  expect_service();
}

TEST_F(MarkerDepositTest, WithdrawnMarkerRefusesAnOldDisk) {
  const simulated_runtime::DiskImage old_disk = capture_disk(follower_);
  stop_absent_member();
  shut_down_host(follower_);
  const simulated_runtime::DiskImage current_disk = capture_disk(follower_);
  set_.get_world().run_for(5s);
  start_on_disk(follower_, old_disk);
  expect_recovering_follower();
  EXPECT_THAT(set_.get_replica(follower_).get_status().waiting_for(),
              HasSubstr("lacks the acknowledged entry"));
  set_.kill_member(follower_);
  start_on_disk(follower_, current_disk);
  expect_service();
}

TEST_F(MarkerDepositTest, SecondProcessCannotWithdrawTheSameMarker) {
  stop_absent_member();
  shut_down_host(follower_);
  const simulated_runtime::DiskImage old_disk = capture_disk(follower_);
  set_.start_member(follower_);
  expect_service();
  set_.kill_member(primary_);
  set_.start_member(absent_);
  set_.write_commands(3);
  set_.kill_member(absent_);
  set_.cut_power(follower_);
  set_.start_member(primary_);
  start_on_disk(follower_, old_disk);
  expect_recovering_follower();
  set_.start_member(absent_);
  expect_service();
}

TEST_F(MarkerDepositTest, DepositorKeepsNoCopy) {
  stop_absent_member();
  run_deposit(follower_);
  set_.kill_member(follower_);
  set_.kill_member(primary_);
  set_.start_member(follower_);
  set_.start_member(absent_);
  expect_recovering_follower();
}

TEST_F(MarkerDepositTest, MemberAcknowledgesNothingAfterItsDeposit) {
  stop_absent_member();
  run_deposit(follower_);
  EXPECT_FALSE(set_.get_client_runtime().run_task(set_.write_command("late")).ok());
}

TEST_F(MarkerDepositTest, AnyTwoMembersResumeAfterAShutdownOfTheSet) {
  for (const std::string& name : {absent_, follower_, primary_}) {
    run_deposit(name);
    set_.kill_member(name);
  }
  set_.start_member(absent_);
  set_.start_member(follower_);
  expect_service();
}

}  // namespace
}  // namespace waybill::replication::testing
