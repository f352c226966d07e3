#include "runtime/executor.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

// A job that blocks until the test releases it.
struct BlockingJob {
  std::latch started{1};
  std::latch released{1};
  bool saw_cancellation = false;
  bool has_resumed = false;
};

Task<> run_blocking_job(Runtime& runtime, ThreadPool pool, std::shared_ptr<BlockingJob> job) {
  co_await run_in_background(runtime, pool, [job](const CancellationFlag& is_cancelled) {
    job->started.count_down();
    job->released.wait();
    job->saw_cancellation = is_cancelled;
  });
  job->has_resumed = true;
}

Task<int> return_from_pool(Runtime& runtime, ThreadPool pool, int value) {
  co_return co_await run_in_background(runtime, pool, [value] { return value; });
}

Task<> append_value(Runtime& runtime, std::shared_ptr<std::vector<int>> values, int value) {
  co_await run_in_background(runtime, ThreadPool::compute,
                             [values, value] { values->push_back(value); });
}

TEST(RunInBackground, CancellationDetachesARunningJobAndSkipsAQueuedOne) {
  RealRuntime runtime;
  const auto running = std::make_shared<BlockingJob>();
  const auto queued = std::make_shared<BlockingJob>();
  TaskGroup tasks(runtime);
  tasks.spawn_inline(run_blocking_job(runtime, ThreadPool::log, running));
  tasks.spawn_inline(run_blocking_job(runtime, ThreadPool::log, queued));
  running->started.wait();
  tasks.cancel_all();
  EXPECT_EQ(running.use_count(), 2);
  EXPECT_EQ(queued.use_count(), 1);

  running->released.count_down();
  EXPECT_EQ(runtime.run_task(return_from_pool(runtime, ThreadPool::log, 7)), 7);
  EXPECT_TRUE(running->saw_cancellation);
  EXPECT_FALSE(running->has_resumed);
  EXPECT_EQ(running.use_count(), 1);
  EXPECT_FALSE(queued->started.try_wait());
}

TEST(DestroyInBackground, DestroysEveryValueOnAnotherThread) {
  RealRuntime runtime;
  std::atomic<int> destroyed_count = 0;
  const auto count_destruction = [&, loop_thread = std::this_thread::get_id()](void* /*value*/) {
    EXPECT_NE(std::this_thread::get_id(), loop_thread);
    ++destroyed_count;
  };
  for (int index = 0; index < 100; ++index) {
    destroy_in_background(runtime, std::shared_ptr<void>(nullptr, count_destruction));
  }
  while (destroyed_count < 100) runtime.run_task(return_from_pool(runtime, ThreadPool::read, 0));
}

TEST(RunInBackground, BlockedLookUpsDelayNeitherOthersNorTheRuntimesDestruction) {
  std::vector<std::shared_ptr<BlockingJob>> jobs(20);
  {
    RealRuntime runtime;
    TaskGroup tasks(runtime);
    for (std::shared_ptr<BlockingJob>& job : jobs) {
      job = std::make_shared<BlockingJob>();
      tasks.spawn_inline(run_blocking_job(runtime, ThreadPool::resolver, job));
      job->started.wait();
    }
    EXPECT_EQ(runtime.run_task(return_from_pool(runtime, ThreadPool::resolver, 7)), 7);
  }
  for (const std::shared_ptr<BlockingJob>& job : jobs) job->released.count_down();
}

TEST(RunInBackground, ControlJobOvertakesABulkBacklog) {
  RealRuntime runtime({.read_thread_count = 1});
  const auto blocker = std::make_shared<BlockingJob>();
  const auto order = std::make_shared<std::vector<int>>();
  TaskGroup tasks(runtime);
  tasks.spawn_inline(run_blocking_job(runtime, ThreadPool::compute, blocker), WorkClass::bulk);
  blocker->started.wait();
  for (const int value : {1, 2})
    tasks.spawn_inline(append_value(runtime, order, value), WorkClass::bulk);
  tasks.spawn_inline(append_value(runtime, order, 3), WorkClass::control);
  blocker->released.count_down();
  runtime.run_task(tasks.wait_until_empty());
  EXPECT_THAT(*order, testing::ElementsAre(3, 1, 2));
}

Task<int> read_nice_value(Runtime& runtime, ThreadPool pool) {
  co_return co_await run_in_background(runtime, pool,
                                       [] { return ::getpriority(PRIO_PROCESS, 0); });
}

TEST(RunInBackground, ComputeAndScanThreadsHaveAHigherNiceValue) {
  const int initial_value = ::getpriority(PRIO_PROCESS, 0);
  RealRuntime runtime({.read_thread_count = 1});
  for (const ThreadPool pool : {ThreadPool::compute, ThreadPool::scan}) {
    EXPECT_EQ(runtime.run_task(read_nice_value(runtime, pool)), std::min(initial_value + 10, 19));
  }
  EXPECT_EQ(runtime.run_task(read_nice_value(runtime, ThreadPool::log)), initial_value);
  EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), initial_value);
}

}  // namespace
}  // namespace waybill
