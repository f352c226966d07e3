#pragma once

#include <atomic>
#include <cstddef>
#include <thread>

namespace waybill::storage {

// Offers the CPU to other threads during a long computation of a background thread. A thread that
// woke on the same CPU could otherwise wait for a timer tick. See journal/tail_latency.md.
class PeriodicYield {
 public:
  // Yields only while `is_enabled` is not null and holds true.
  explicit PeriodicYield(const std::atomic<bool>* is_enabled) : is_enabled_(is_enabled) {}

  void count_records(std::size_t record_count) {
    record_count_ += record_count;
    if (record_count_ < records_per_yield) return;
    record_count_ = 0;
    if (is_enabled_ != nullptr && *is_enabled_) std::this_thread::yield();
  }

 private:
  // About 100 µs of CPU cache misses.
  static constexpr std::size_t records_per_yield = 512;

  const std::atomic<bool>* is_enabled_;
  std::size_t record_count_ = 0;
};

}  // namespace waybill::storage
