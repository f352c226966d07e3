#pragma once

#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace waybill::storage {

// Serves transfers in their order of arrival at a variable rate. Thread-safe.
class RateLimiter {
 public:
  // Zero is unlimited.
  void set_bytes_per_second(std::uint64_t bytes_per_second);
  // Returns when the transfer may begin.
  MonotonicTime reserve_bytes(std::uint64_t byte_count, MonotonicTime now);
  // Blocks until the transfer may begin. For background threads of a real process.
  void wait_for_bytes(std::uint64_t byte_count);
  // Returns the bytes reserved since the previous call.
  std::uint64_t take_reserved_bytes();
  bool is_idle(MonotonicTime now);

 private:
  // Guards the members below.
  std::mutex mutex_;
  std::uint64_t bytes_per_second_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  MonotonicTime next_time_ = MonotonicTime::min();
};

}  // namespace waybill::storage
