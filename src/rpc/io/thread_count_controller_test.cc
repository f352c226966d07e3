#include "rpc/io/thread_count_controller.h"

#include <gtest/gtest.h>

namespace waybill::rpc {
namespace {

class ThreadCountControllerTest : public testing::Test {
 protected:
  // Returns the count after `window_count` windows. The percentages are of one CPU.
  std::size_t run_windows(int window_count, int rate, int loop_percent, int thread_percent = 0) {
    for (int index = 0; index < window_count; ++index) {
      controller.observe_load({100ms, rate / 10U, rate / 10U / requests_per_input,
                               1ms * loop_percent, 1ms * thread_percent});
    }
    return controller.get_count();
  }

  ThreadCountController controller{4, 70};
  unsigned requests_per_input = 1;
};

TEST_F(ThreadCountControllerTest, UsesNoThreadWhileTheLoopKeepsUp) {
  EXPECT_EQ(run_windows(100, 12'500, 55), 0);
  // One burst, and then a lone client with expensive requests.
  EXPECT_EQ(run_windows(1, 30'000, 100), 0);
  EXPECT_EQ(run_windows(100, 2'000, 100), 0);
}

TEST_F(ThreadCountControllerTest, UsesThreadsForBatchedRequestsOnlyNearSaturation) {
  requests_per_input = 5;
  EXPECT_EQ(run_windows(100, 62'500, 80), 0);
  EXPECT_EQ(run_windows(2, 75'000, 95), 4);
}

TEST_F(ThreadCountControllerTest, FollowsTheThreadsLoad) {
  EXPECT_EQ(run_windows(2, 30'000, 95), 4);
  EXPECT_EQ(run_windows(100, 150'000, 90, 260), 4);
  EXPECT_EQ(run_windows(100, 50'000, 50, 90), 2);
  EXPECT_EQ(run_windows(100, 30'000, 40, 45), 1);
  EXPECT_EQ(run_windows(2, 90'000, 70, 150), 4);
}

TEST_F(ThreadCountControllerTest, ReturnsToTheLoopAfterAPeakAlthoughThreadsCostMore) {
  EXPECT_EQ(run_windows(2, 25'000, 90), 4);
  EXPECT_GT(run_windows(9, 12'500, 35, 45), 0);
  EXPECT_EQ(run_windows(1, 12'500, 35, 45), 0);
}

TEST_F(ThreadCountControllerTest, KeepsAThreadAtTheRateThatMadeTheLoopBusy) {
  EXPECT_EQ(run_windows(2, 22'000, 72), 4);
  for (int index = 0; index < 100; ++index) ASSERT_GT(run_windows(1, 21'000, 35, 45), 0);
}

TEST_F(ThreadCountControllerTest, MovesJobsOnlyWhileTheLoopIsBusyWithoutItsSockets) {
  run_windows(2, 30'000, 95);
  for (const auto& [loop_percent, expected] :
       {std::pair(60, false), {80, true}, {60, true}, {45, false}}) {
    run_windows(1, 60'000, loop_percent, 200);
    EXPECT_EQ(controller.should_move_jobs(), expected) << loop_percent;
  }
}

TEST_F(ThreadCountControllerTest, ZeroPercentAlwaysUsesAllThreads) {
  controller = {3, 0};
  EXPECT_EQ(run_windows(100, 0, 0), 3);
}

}  // namespace
}  // namespace waybill::rpc
