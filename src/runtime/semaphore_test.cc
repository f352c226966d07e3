#include "runtime/semaphore.h"

#include <gtest/gtest.h>

#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

Task<> release_after(Runtime& runtime, Duration delay, Semaphore::Permit permit) {
  co_await sleep_for(runtime, delay);
  permit.reset();
}

TEST(Semaphore, AWaiterLeavesAtItsDeadlineOrTakesAReleasedPermit) {
  RealRuntime runtime;
  Semaphore semaphore(runtime, 1);
  Semaphore::Permit permit = runtime.run_task(semaphore.acquire(no_deadline));
  ASSERT_NE(permit, nullptr);
  EXPECT_EQ(runtime.run_task(semaphore.acquire(runtime.get_deadline_after(1ms))), nullptr);
  TaskGroup tasks(runtime);
  tasks.spawn(release_after(runtime, 1ms, std::move(permit)));
  EXPECT_NE(runtime.run_task(semaphore.acquire(no_deadline)), nullptr);
}

}  // namespace
}  // namespace waybill
