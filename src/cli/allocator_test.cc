#include "cli/allocator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>
#include <vector>

#include "base/bytes.h"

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
#endif

}  // namespace
}  // namespace waybill::cli
