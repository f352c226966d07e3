#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

class SnapshotHolderTest : public ::testing::Test {
 protected:
  SnapshotHolderTest() {
    set_.write_commands(2);
    primary_ = set_.wait_until_converged();
    time_ = make_hybrid_time(set_.get_client_runtime().get_wall_time() + 2s);
  }

  Result<Empty> hold_snapshot(const std::string& name, const std::string& caller_name = "",
                              std::uint32_t duration_ms = 10'000) {
    HoldSnapshotRequest request;
    request.set_member_name(caller_name);
    request.set_time(to_underlying(time_));
    request.set_duration_ms(duration_ms);
    return set_.call_member(name, hold_snapshot_method, request);
  }

  Result<ScanSnapshotReply> scan_commands(const std::string& name) {
    ScanSnapshotRequest request;
    request.set_time(to_underlying(time_));
    request.set_begin("c");
    return set_.call_member(name, scan_snapshot_method, request);
  }

  TestSet set_;
  std::string primary_;
  HybridTime time_{};
};

TEST_F(SnapshotHolderTest, EveryMemberHoldsTheSameStateAcrossAFailover) {
  for (const char* name : {"a", "b", "c"}) ASSERT_TRUE(hold_snapshot(name).ok());
  set_.write_commands(1);
  set_.kill_member(primary_);
  set_.get_world().run_for(3s);
  set_.write_commands(4);
  for (const std::string& name : set_.list_others(primary_))
    EXPECT_EQ(scan_commands(name)->values_size(), 3);
  set_.start_member(primary_);
  set_.wait_until_converged();
  EXPECT_EQ(scan_commands(primary_).error().code, ErrorCode::recovering);
}

TEST_F(SnapshotHolderTest, ScanAdvancesAnIdleLogPastTheTime) {
  const std::string follower = set_.list_others(primary_).front();
  ASSERT_TRUE(hold_snapshot(follower).ok());
  EXPECT_EQ(scan_commands(follower)->values_size(), 2);
  set_.write_commands(1);
  EXPECT_EQ(scan_commands(follower)->values_size(), 2);
}

TEST_F(SnapshotHolderTest, HoldsOfInterruptedRepairsDoNotAccumulate) {
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(hold_snapshot(primary_, "repaired").ok());
    time_ = get_successor(time_);
  }
  EXPECT_TRUE(hold_snapshot(primary_).ok());
}

TEST_F(SnapshotHolderTest, RepairDoesNotReleaseABackupsHoldOfTheSameTime) {
  ASSERT_TRUE(hold_snapshot(primary_).ok());
  ASSERT_TRUE(hold_snapshot(primary_, "repaired").ok());
  ASSERT_TRUE(hold_snapshot(primary_, "repaired", 0).ok());
  EXPECT_TRUE(scan_commands(primary_).ok());
}

TEST_F(SnapshotHolderTest, PastTimeIsRefusedAndAHoldExpires) {
  ASSERT_TRUE(hold_snapshot(primary_).ok());
  set_.get_world().run_for(11s);
  EXPECT_FALSE(scan_commands(primary_).ok());
  set_.write_commands(1);
  EXPECT_EQ(hold_snapshot(primary_).error().code, ErrorCode::conflicting_operation_in_progress);
}

}  // namespace
}  // namespace waybill::replication::testing
