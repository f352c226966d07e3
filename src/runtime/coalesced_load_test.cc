#include "runtime/coalesced_load.h"

#include <gtest/gtest.h>

#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

class CoalescedLoadTest : public testing::Test {
 protected:
  Task<Status> attempt_load() {
    ++attempt_count_;
    co_await yield(runtime_);
    if (attempt_count_ > failing_attempt_count_) co_return Status();
    co_return make_error(ErrorCode::unavailable, "attempt {} failed", attempt_count_);
  }

  RealRuntime runtime_;
  int attempt_count_ = 0;
  int failing_attempt_count_ = 0;
  CoalescedLoad load_{runtime_, Backoff(1ms, 2ms), [this] { return attempt_load(); }};
};

TEST_F(CoalescedLoadTest, CallersDuringAnAttemptShareTheNextOne) {
  load_.request_load();
  std::vector<Task<bool>> waits;
  waits.reserve(5);
  for (int index = 0; index < 5; ++index) waits.push_back(load_.wait_for_load(no_deadline));
  EXPECT_EQ(runtime_.run_task(when_all(runtime_, std::move(waits))), std::vector<bool>(5, true));
  EXPECT_EQ(attempt_count_, 2);
}

TEST_F(CoalescedLoadTest, FailedAttemptsAreRepeatedAfterTheCallersDeadline) {
  failing_attempt_count_ = 3;
  EXPECT_FALSE(runtime_.run_task(load_.wait_for_load(runtime_.get_monotonic_time())));
  EXPECT_FALSE(load_.has_loaded());
  EXPECT_TRUE(runtime_.run_task(load_.wait_for_load(no_deadline)));
  EXPECT_EQ(attempt_count_, 4);
}

}  // namespace
}  // namespace waybill
