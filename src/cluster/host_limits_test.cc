#include "cluster/host_limits.h"

#include <gtest/gtest.h>

namespace waybill::cluster {
namespace {

TEST(HostLimitsTest, ADedicatedMembersMemoryBoundFitsItsMachine) {
  for (std::uint64_t memory_bytes = 64 * mebibyte; memory_bytes < 1024 * gibibyte;
       memory_bytes += memory_bytes / 8) {
    const std::uint64_t cache_bytes = choose_dedicated_cache_bytes(memory_bytes);
    EXPECT_LT(cache_bytes + cache_bytes / 4 + 32 * mebibyte, memory_bytes);
    if (memory_bytes >= 2 * gibibyte) EXPECT_GT(cache_bytes, memory_bytes / 2);
  }
}

}  // namespace
}  // namespace waybill::cluster
