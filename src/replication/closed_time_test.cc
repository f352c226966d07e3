#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

class ClosedTimeTest : public ::testing::Test {
 protected:
  ClosedTimeTest() {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    last_ = set_.get_replica(primary_).get_last_position();
  }

  Status close_time(HybridTime time) {
    simulated_runtime::SimulatedRuntime& runtime = set_.get_member(primary_).get_runtime();
    return runtime.run_task(
        set_.get_replica(primary_).close_time(time, runtime.get_deadline_after(100ms)));
  }

  Status reserve_time(HybridTime time) {
    simulated_runtime::SimulatedRuntime& runtime = set_.get_member(primary_).get_runtime();
    return runtime.run_task(set_.get_replica(primary_).reserve_time(
        last_.term, time, runtime.get_deadline_after(100ms)));
  }

  // Returns the time of the entry after last_, once a command has followed it.
  HybridTime read_next_time() {
    set_.write_commands(1);
    const std::string primary = set_.find_primary();
    const auto entries = set_.get_member(primary).get_runtime().run_task(
        set_.get_replica(primary).read_applied_entries(last_.index + 1, 1));
    return entries.value().front()->position.time;
  }

  HybridTime add_ticks(std::uint64_t tick_count) const {
    return HybridTime{to_underlying(last_.time) + tick_count};
  }

  TestSet set_;
  std::string primary_;
  LogPosition last_;
};

TEST_F(ClosedTimeTest, EveryClosedTimeIsLogged) {
  ASSERT_TRUE(close_time(last_.time).ok());
  EXPECT_EQ(set_.get_replica(primary_).get_last_position().index, last_.index);
  ASSERT_TRUE(close_time(add_ticks(1)).ok());
  EXPECT_GE(set_.get_replica(primary_).get_applied_time(), add_ticks(1));
}

TEST_F(ClosedTimeTest, ReadersCostOneEntryPerClosingInterval) {
  const auto start_time = set_.get_world().get_time();
  for (int count = 0; count < 5; ++count) {
    last_ = set_.get_replica(primary_).get_last_position();
    ASSERT_TRUE(close_time(add_ticks(10)).ok());
  }
  EXPECT_GE(set_.get_world().get_time() - start_time, 4 * Options().get_closing_interval());
}

TEST_F(ClosedTimeTest, IdleLogGetsAnEntryWithinTwoIntervals) {
  set_.get_world().run_for(2 * Options().idle_entry_interval);
  EXPECT_EQ(set_.get_replica(primary_).get_last_position().index, last_.index + 1);
}

TEST_F(ClosedTimeTest, NearbyReadTimeNeedsNoEntry) {
  ASSERT_TRUE(reserve_time(add_ticks(1000)).ok());
  EXPECT_EQ(set_.get_replica(primary_).get_last_position().index, last_.index);
}

TEST_F(ClosedTimeTest, RebootedSetStartsAfterAReservedTime) {
  // No wall clock reaches this time, so only the log can order the successor after it.
  const HybridTime future_time = add_ticks(std::uint64_t{3600} << 32);
  ASSERT_TRUE(reserve_time(future_time).ok());
  last_ = set_.get_replica(primary_).get_last_position();
  ASSERT_GE(last_.time, future_time);
  ASSERT_TRUE(reserve_time(add_ticks(1000)).ok());
  std::vector<std::string> names = set_.list_others(primary_);
  names.push_back(primary_);
  for (const std::string& name : names) set_.cut_power(name);
  for (const std::string& name : names) set_.start_member(name);
  EXPECT_GT(read_next_time(), add_ticks(1000));
}

TEST_F(ClosedTimeTest, RestartedSetStartsAfterTheTimeOfAConfirmedRead) {
  const HybridTime read_time = add_ticks(std::uint64_t{3600} << 32);
  simulated_runtime::SimulatedRuntime& runtime = set_.get_member(primary_).get_runtime();
  runtime.get_hybrid_clock().observe_time(read_time);
  ASSERT_TRUE(runtime
                  .run_task(set_.get_replica(primary_).confirm_primary(
                      last_.term, runtime.get_deadline_after(100ms)))
                  .ok());
  const std::vector<std::string> follower_names = set_.list_others(primary_);
  set_.kill_member(primary_);
  for (const std::string& name : follower_names) set_.kill_member(name);
  for (const std::string& name : follower_names) set_.start_member(name);
  EXPECT_GT(read_next_time(), read_time);
}

TEST_F(ClosedTimeTest, IsolatedPrimaryCannotCloseATime) {
  set_.get_world().get_fabric().isolate_host(primary_);
  EXPECT_FALSE(close_time(add_ticks(1)).ok());
}

}  // namespace
}  // namespace waybill::replication::testing
