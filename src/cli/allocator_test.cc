#include "cli/allocator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "runtime/real/deferred_call.h"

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
#endif

}  // namespace
}  // namespace waybill::cli
