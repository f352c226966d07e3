#include "cli/allocator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "runtime/executor.h"
#include "runtime/real/deferred_call.h"
#include "runtime/real/real_runtime.h"
#include "runtime/task_group.h"

namespace waybill::cli {
namespace {

#ifdef WAYBILL_USES_JEMALLOC
TEST(Allocator, ThreadMayFreeALargeBlockBeforeItAllocates) {
  // A deadlock fails the test.
  ::alarm(60);
  configure_allocator();
  std::vector<void*> blocks(32);
  for (void*& block : blocks) block = std::malloc(mebibyte);
  for (void* block : blocks) std::thread(std::free, block).join();
  ::alarm(0);
}

[[noreturn]] void free_beyond_limit() {
  ::alarm(60);
  configure_allocator();
  max_resident_bytes = 256 * mebibyte;
  {
    const std::vector<std::string> blocks(32, std::string(16 * mebibyte, 'x'));
    run_deferred_call();
    CHECK(measure_anonymous_bytes() > 500 * mebibyte);
  }
  while (measure_anonymous_bytes() > max_resident_bytes)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  std::_Exit(0);
}

TEST(Allocator, ReturnsFreedPagesAboveTheLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(free_beyond_limit(), testing::ExitedWithCode(0), "");
}

Task<bool> run_read_job(Runtime& runtime, std::function<void()> job) {
  co_await run_in_background(runtime, ThreadPool::read, std::move(job));
  co_return true;
}

[[noreturn]] void use_blocks_on_every_read_thread() {
  configure_allocator();
  constexpr int thread_count = 32;
  RealRuntime runtime({.log_level = LogLevel::off});
  std::latch started(thread_count);
  std::mutex mutex;
  const auto use_blocks = [&] {
    started.arrive_and_wait();
    const std::scoped_lock lock(mutex);
    for (std::size_t size = kibibyte; size <= 4 * kibibyte; size += 256) {
      const std::vector<std::string> blocks(256, std::string(size - 1, 'x'));
    }
  };
  std::vector<Task<bool>> jobs;
  jobs.reserve(thread_count);
  for (int count = 0; count < thread_count; ++count)
    jobs.push_back(run_read_job(runtime, use_blocks));
  const std::uint64_t initial_bytes = measure_anonymous_bytes();
  runtime.run_task(when_all(runtime, std::move(jobs)));
  const std::uint64_t final_bytes = measure_anonymous_bytes();
  CHECK(final_bytes < initial_bytes + 48 * mebibyte, "{} bytes grew to {}", initial_bytes,
        final_bytes);
  std::_Exit(0);
}

TEST(Allocator, ReadThreadsKeepLittleFreedMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(use_blocks_on_every_read_thread(), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace waybill::cli
