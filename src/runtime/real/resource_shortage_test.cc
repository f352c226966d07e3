#include "runtime/real/resource_shortage.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include "runtime/executor.h"
#include "runtime/file_system.h"
#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

// Returns the previous size. No thread can have a stack of SIZE_MAX / 2 bytes.
std::size_t exchange_stack_bytes(std::size_t stack_bytes) {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  std::size_t previous_bytes = 0;
  pthread_attr_getstacksize(&attributes, &previous_bytes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return previous_bytes;
}

rlim_t exchange_file_limit(rlim_t file_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t previous_count = std::exchange(limit.rlim_cur, file_count);
  setrlimit(RLIMIT_NOFILE, &limit);
  return previous_count;
}

Task<> list_root(Runtime& runtime, std::optional<bool>& has_succeeded) {
  has_succeeded = co_await run_in_background(
      runtime, ThreadPool::log, [&file_system = runtime.get_file_system()] {
        return file_system.sync_directory(testing::TempDir()).ok() &&
               file_system.list_directory("/").ok();
      });
}

Task<> expect_job_to_wait(Runtime& runtime, std::function<void()> end_shortage) {
  std::optional<bool> has_succeeded;
  TaskGroup tasks(runtime);
  tasks.spawn(list_root(runtime, has_succeeded));
  co_await sleep_for(runtime, 150ms);
  EXPECT_EQ(has_succeeded, std::nullopt);
  end_shortage();
  co_await tasks.wait_until_empty();
  EXPECT_EQ(has_succeeded, true);
}

TEST(ResourceShortageTest, JobWaitsForAThread) {
  // The warning also needs the log's thread.
  RealRuntime runtime;
  const std::size_t stack_bytes = exchange_stack_bytes(SIZE_MAX / 2);
  runtime.run_task(expect_job_to_wait(runtime, [&] { exchange_stack_bytes(stack_bytes); }));
}

TEST(ResourceShortageTest, JobWaitsForADescriptorButTheLoopDoesNot) {
  RealRuntime runtime;
  const ShortageWaitScope scope;
  const rlim_t file_count = exchange_file_limit(0);
  EXPECT_FALSE(runtime.get_file_system().list_directory("/").ok());
  runtime.run_task(expect_job_to_wait(runtime, [&] { exchange_file_limit(file_count); }));
}

}  // namespace
}  // namespace waybill
