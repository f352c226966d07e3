#include "runtime/task_group.h"

#include <gmock/gmock.h>

#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

Task<int> return_at_once(int value) { co_return value; }

Task<int> return_after(Runtime& runtime, Duration delay, int value) {
  co_await sleep_for(runtime, delay);
  co_return value;
}

Task<std::int64_t> sum_synchronous_tasks(int count) {
  std::int64_t sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await return_at_once(1);
  co_return sum;
}

TEST(Task, SynchronousCompletionsDoNotGrowTheStack) {
  EXPECT_EQ(RealRuntime().run_task(sum_synchronous_tasks(2'000'000)), 2'000'000);
}

TEST(WhenAll, ReturnsResultsInArgumentOrder) {
  RealRuntime runtime;
  std::vector<Task<int>> tasks;
  tasks.push_back(return_after(runtime, 5ms, 1));
  tasks.push_back(return_at_once(2));
  tasks.push_back(return_after(runtime, 1ms, 3));
  EXPECT_THAT(runtime.run_task(when_all(runtime, std::move(tasks))), testing::ElementsAre(1, 2, 3));
}

Task<int> hold_lock_forever(Runtime& runtime, Mutex& mutex) {
  const Mutex::Lock lock = co_await mutex.lock();
  co_return co_await return_after(runtime, 24h, 0);
}

TEST(RunWithDeadline, CancellationRunsDestructorsAndWithdrawsTimers) {
  RealRuntime runtime;
  Mutex mutex(runtime);
  const std::optional<int> result = runtime.run_task(run_with_deadline(
      runtime, hold_lock_forever(runtime, mutex), runtime.get_deadline_after(1ms)));
  EXPECT_EQ(result, std::nullopt);
  EXPECT_FALSE(mutex.is_locked());
  EXPECT_EQ(runtime.get_scheduler().get_next_deadline(), no_deadline);
}

Task<> append_under_lock(Runtime& runtime, Mutex& mutex, char name, std::string& order) {
  for (int round = 0; round < 2; ++round) {
    const Mutex::Lock lock = co_await mutex.lock();
    order += name;
    co_await yield(runtime);
  }
}

TEST(Mutex, ATaskThatLocksAgainQueuesBehindTheWaiters) {
  RealRuntime runtime;
  Mutex mutex(runtime);
  std::string order;
  TaskGroup tasks(runtime);
  for (const char name : {'a', 'b'})
    tasks.spawn_inline(append_under_lock(runtime, mutex, name, order));
  runtime.run_task(append_under_lock(runtime, mutex, 'c', order));
  EXPECT_EQ(order, "abcabc");
}

TEST(Mutex, AWaiterThatIsCancelledAfterTheReleaseDoesNotBlockTheNext) {
  RealRuntime runtime;
  Mutex mutex(runtime);
  std::string order;
  TaskGroup cancelled_tasks(runtime);
  TaskGroup tasks(runtime);
  {
    const Mutex::Lock lock = runtime.run_task(mutex.lock());
    cancelled_tasks.spawn_inline(append_under_lock(runtime, mutex, 'a', order));
    tasks.spawn_inline(append_under_lock(runtime, mutex, 'b', order));
  }
  cancelled_tasks.cancel_all();
  runtime.run_task(append_under_lock(runtime, mutex, 'c', order));
  EXPECT_EQ(order, "bcbc");
}

}  // namespace
}  // namespace waybill
