#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

class FollowerReadTest : public ::testing::Test {
 protected:
  FollowerReadTest() {
    set_.write_commands(1);
    primary_ = set_.wait_until_converged();
    follower_ = set_.list_others(primary_).front();
  }

  Status prepare_read(const std::string& name, HybridTime time = {}) {
    auto& runtime = set_.get_member(name).get_runtime();
    return runtime.run_task(
        set_.get_replica(name).prepare_follower_read(time, runtime.get_deadline_after(5s)));
  }

  TestSet set_;
  std::string primary_;
  std::string follower_;
};

TEST_F(FollowerReadTest, WaitsForTheSessionsLastWriteWithoutAHeartbeat) {
  set_.write_commands(1);
  const HybridTime time = set_.get_replica(primary_).get_applied_time();
  const auto start_time = set_.get_world().get_time();
  ASSERT_TRUE(prepare_read(follower_, time).ok());
  EXPECT_GE(set_.get_replica(follower_).get_applied_time(), time);
  EXPECT_LT(set_.get_world().get_time() - start_time, 10ms);
}

TEST_F(FollowerReadTest, AdvancesAnIdleLogToATimeFromAnotherSet) {
  set_.get_world().run_for(10s);
  const HybridTime time = make_hybrid_time(set_.get_client_runtime().get_wall_time() + 5s);
  ASSERT_TRUE(prepare_read(follower_, time).ok());
  EXPECT_GE(set_.get_replica(follower_).get_applied_time(), time);
}

TEST_F(FollowerReadTest, IdleFollowerServes) {
  set_.get_world().run_for(30s);
  EXPECT_TRUE(prepare_read(follower_).ok());
}

TEST_F(FollowerReadTest, CutOffFollowerServesUntilTheBoundAndThenRefuses) {
  ASSERT_TRUE(prepare_read(follower_).ok());
  set_.get_world().get_fabric().isolate_host(follower_);
  set_.get_world().run_for(1500ms);
  EXPECT_TRUE(prepare_read(follower_).ok());
  set_.get_world().run_for(501ms);
  EXPECT_FALSE(set_.get_replica(follower_).check_follower_read().ok());
  EXPECT_EQ(prepare_read(follower_).error().code, ErrorCode::follower_lagging);
}

TEST_F(FollowerReadTest, CutOffFollowerRefusesWhenTheGossipedTimeIsPastTheBound) {
  ASSERT_TRUE(prepare_read(follower_).ok());
  set_.get_world().get_fabric().isolate_host(follower_);
  Runtime& runtime = set_.get_member(follower_).get_runtime();
  runtime.get_hybrid_clock().observe_time(make_hybrid_time(runtime.get_wall_time() + 4s));
  EXPECT_EQ(prepare_read(follower_).error().code, ErrorCode::follower_lagging);
  set_.get_world().get_fabric().heal_all();
  set_.get_world().run_for(1s);
  EXPECT_TRUE(prepare_read(follower_).ok());
}

TEST_F(FollowerReadTest, PrimaryRefuses) { EXPECT_FALSE(prepare_read(primary_).ok()); }

}  // namespace
}  // namespace waybill::replication::testing
