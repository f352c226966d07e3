#include "storage/rate_limiter.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "runtime/real/event_loop.h"

namespace waybill::storage {

void RateLimiter::set_bytes_per_second(std::uint64_t bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  bytes_per_second_ = bytes_per_second;
}

MonotonicTime RateLimiter::reserve_bytes(std::uint64_t byte_count, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ += byte_count;
  if (bytes_per_second_ == 0) return now;
  const auto cost = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(double(byte_count) / double(bytes_per_second_)));
  // Time that was lost to a stall is made up by at most one transfer.
  const MonotonicTime start_time = std::max(next_time_, now - cost);
  next_time_ = start_time + cost;
  return std::max(start_time, now);
}

void RateLimiter::wait_for_bytes(std::uint64_t byte_count) {
  const MonotonicTime now = read_boot_clock();
  std::this_thread::sleep_for(reserve_bytes(byte_count, now) - now);
}

bool RateLimiter::is_idle(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  return next_time_ <= now;
}

std::uint64_t RateLimiter::take_reserved_bytes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reserved_bytes_, 0);
}

}  // namespace waybill::storage
