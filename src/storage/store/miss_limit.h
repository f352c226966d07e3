#pragma once

#include <cstddef>

#include "base/time.h"

namespace waybill::storage {

// Keeps the queue of the read threads short while more keys miss the cache than the disk can read.
// Only the wait for a thread counts, so a disk that is slow but keeps up is not limited. It does no
// I/O. See journal/admission_control.md.
class MissLimit {
 public:
  // Returns the number of pending keys, which record_finish needs.
  std::size_t record_start(std::size_t key_count) { return pending_count_ += key_count; }
  // `initial_count` is the result of record_start. The keys have waited `delay` for a thread, and
  // `latency` for their values.
  void record_finish(std::size_t key_count, std::size_t initial_count, Duration delay,
                     Duration latency, MonotonicTime now);
  // Returns false if a request that misses the cache now should be refused.
  bool admit_miss(MonotonicTime now);

 private:
  std::size_t pending_count_ = 0;
  // The pending keys that would cause the target delay.
  std::size_t max_pending_count_ = 0;
  // Since when every delay has been long, or no_deadline, and the pending keys at that time.
  MonotonicTime standing_time_ = no_deadline;
  std::size_t standing_count_ = 0;
  MonotonicTime refusal_time_ = MonotonicTime::min();
};

}  // namespace waybill::storage
