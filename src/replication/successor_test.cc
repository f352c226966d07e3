#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

// The parameter is the seed. The successor is the follower that the member list ranks last.
class SuccessorTest : public ::testing::TestWithParam<int> {
 protected:
  SuccessorTest() : set_({}, GetParam()), writes_(set_.get_client_runtime()) {
    set_.write_commands(1);
    primary_ = set_.wait_until_converged();
    successor_ = set_.list_others(primary_).back();
    for (const char* name : {"a", "b", "c"}) {
      set_.get_world().get_host(name).job_latency = {100us, 200us};
    }
    TransferRequest request;
    request.set_term(set_.get_replica(primary_).get_status().term());
    request.set_successor_name(successor_);
    EXPECT_TRUE(set_.call_member(primary_, set_successor_method, request).ok());
    set_.get_world().run_for(10ms);
  }

  Task<> measure_write() {
    const auto start_time = set_.get_world().get_time();
    std::ignore = co_await set_.write_command("x");
    latencies_.push_back(set_.get_world().get_time() - start_time);
  }

  // Starts a write every 200 us, so that one follower is deferred.
  void run_writes(int count) {
    for (int index = 0; index < count; ++index) {
      writes_.spawn(measure_write());
      set_.get_world().run_for(200us);
    }
  }

  Duration measure_median_latency() {
    run_writes(1500);
    latencies_.clear();
    run_writes(500);
    std::ranges::sort(latencies_);
    return latencies_[latencies_.size() / 2];
  }

  TestSet set_;
  std::string primary_;
  std::string successor_;
  std::vector<Duration> latencies_;
  TaskGroup writes_;
};

TEST_P(SuccessorTest, WinsAfterAnIdlePrimaryIsIsolated) {
  set_.get_world().get_fabric().isolate_host(primary_);
  set_.write_commands(1);
  EXPECT_EQ(set_.find_primary(), successor_);
}

TEST_P(SuccessorTest, WinsAfterAKillUnderLoad) {
  run_writes(2000 + 7 * GetParam());
  set_.kill_member(primary_);
  EXPECT_EQ(set_.wait_for_primary(), successor_);
}

TEST_P(SuccessorTest, TakesOverAtAStepDown) {
  EXPECT_TRUE(set_.call_member(primary_, step_down_method, Empty()).ok());
  EXPECT_EQ(set_.wait_for_primary(), successor_);
}

TEST_P(SuccessorTest, DelaysNoWriteWhileItIsSlow) {
  const Duration median_latency = measure_median_latency();
  set_.get_world().get_host(successor_).job_latency = {900us, 1000us};
  EXPECT_LT(measure_median_latency(), median_latency + 200us);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SuccessorTest, ::testing::Range(1, 11));

}  // namespace
}  // namespace waybill::replication::testing
