#include "storage/disk/rate_limiter.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

TEST(RateLimiterTest, LargeTransfersOfOneThreadDoNotStarveASmallOneOfTheSameConsumer) {
  constexpr int max_transfer_count = 100;
  RateLimiter limiter;
  limiter.set_bytes_per_second(10 * mebibyte);
  std::atomic<int> transfer_count = 0;
  const std::jthread compaction([&](const std::stop_token& token) {
    while (!token.stop_requested() && transfer_count < max_transfer_count) {
      limiter.wait_for_bytes(IoConsumer::compaction, mebibyte);
      ++transfer_count;
      transfer_count.notify_all();
    }
  });
  transfer_count.wait(0);
  limiter.wait_for_bytes(IoConsumer::compaction, kibibyte);
  EXPECT_LT(transfer_count, max_transfer_count);
}

}  // namespace
}  // namespace waybill::storage
