#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

class GroupCommitTest : public ::testing::Test {
 protected:
  GroupCommitTest() : writes_(set_.get_client_runtime()) {
    set_.write_commands(1);
    primary_ = set_.wait_until_converged();
    for (const char* name : {"a", "b", "c"})
      set_.get_world().get_host(name).job_latency = {100us, 200us};
  }

  Task<> measure_write() {
    const auto start_time = set_.get_world().get_time();
    const Status written = co_await set_.write_command("x");
    EXPECT_TRUE(written.ok());
    max_latency_ = std::max<Duration>(max_latency_, set_.get_world().get_time() - start_time);
  }

  void run_writes(int count, Duration interval = 200us) {
    for (int index = 0; index < count; ++index) {
      writes_.spawn(measure_write());
      set_.get_world().run_for(interval);
    }
  }

  std::uint64_t count_syncs() {
    std::uint64_t count = 0;
    for (const char* name : {"a", "b", "c"}) {
      auto& metrics = set_.get_member(name).get_runtime().get_metrics();
      for (const auto bucket : metrics.get_histogram("waybill_log_sync_seconds", "").get_buckets())
        count += bucket;
    }
    return count;
  }

  TestSet set_;
  std::string primary_;
  Duration max_latency_{};
  TaskGroup writes_;
};

TEST_F(GroupCommitTest, LoneWriterIsNotDelayed) {
  for (int index = 0; index < 50; ++index) set_.get_client_runtime().run_task(measure_write());
  EXPECT_LT(max_latency_, Options().group_commit_interval);
}

TEST_F(GroupCommitTest, ConcurrentWritersCostLittleMoreThanTwoSyncsPerInterval) {
  run_writes(2500);
  const std::uint64_t initial_count = count_syncs();
  run_writes(5000);
  EXPECT_LT(count_syncs() - initial_count, 1s / Options().group_commit_interval * 23 / 10);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(GroupCommitTest, PacedPrimaryCommitsSeveralTicksTogether) {
  Runtime& runtime = set_.get_member(primary_).get_runtime();
  Pacer& pacer = runtime.get_pacer();
  pacer.set_max_period(3ms);
  for (MonotonicTime time{}; !pacer.is_paced(); pacer.evaluate_window(time += 100ms)) {
    for (int request = 0; request < 1000; ++request) pacer.record_request(3ms);
  }
  run_writes(2500);
  const std::uint64_t initial_count = count_syncs();
  // A batch then has more than group_commit_entries.
  run_writes(10'000, 100us);
  EXPECT_LT(count_syncs() - initial_count, 1s / pacer.get_commit_interval() * 235 / 100);
  EXPECT_LT(max_latency_, 5 * pacer.get_period());
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(GroupCommitTest, FollowerIsDeferredWhenEveryCommitTakesLongerThanTheInterval) {
  for (const char* name : {"a", "b", "c"})
    set_.get_world().get_host(name).job_latency = {1200us, 1400us};
  run_writes(2500);
  const std::uint64_t initial_count = count_syncs();
  run_writes(5000);
  EXPECT_LT(count_syncs() - initial_count, 1s / Options().group_commit_interval * 23 / 10);
}

TEST_F(GroupCommitTest, AnyDiskThatStallsDelaysWritesByAboutOneInterval) {
  for (const char* name : {"a", "b", "c"}) {
    run_writes(5000);
    const auto latency = std::exchange(set_.get_world().get_host(name).job_latency, {100ms, 101ms});
    run_writes(1000);
    set_.get_world().get_host(name).job_latency = latency;
  }
  EXPECT_LT(max_latency_, 2 * Options().group_commit_interval + 2ms);
}

}  // namespace
}  // namespace waybill::replication::testing
