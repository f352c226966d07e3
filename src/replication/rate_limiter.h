#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/condition.h"

namespace waybill::replication {

// Limits the speed of a bulk transfer. A `bytes_per_second` of zero means unthrottled.
class RateLimiter {
 public:
  RateLimiter(Runtime& runtime, std::uint64_t bytes_per_second)
      : runtime_(runtime), bytes_per_second_(bytes_per_second) {}

  std::uint64_t get_bytes_per_second() const { return bytes_per_second_; }

  // Call it after each chunk. Time that was lost to a stall is made up by at most one chunk.
  Task<> wait_after_transfer(std::uint64_t byte_count) {
    if (bytes_per_second_ == 0 || byte_count == 0) co_return;
    const Duration cost(Duration(1s).count() * byte_count / bytes_per_second_);
    next_time_ = std::max(next_time_ + cost, runtime_.get_monotonic_time() - cost);
    co_await sleep_until(runtime_, next_time_);
  }

 private:
  Runtime& runtime_;
  std::uint64_t bytes_per_second_;
  MonotonicTime next_time_{};
};

}  // namespace waybill::replication
