#pragma once

#include <algorithm>

#include "base/time.h"

// The progress rule: a primary whose stall exceeds the election timeout hands over to a follower
// whose longest recent stall is less than half as long.
//
// The former primary remembers its stall, so leadership returns to it only after a stall that is
// twice as long. Members that are equally slow therefore cannot pass it around.
namespace waybill::replication {

inline bool is_healthier(Duration follower_peak_stall, Duration primary_stall) {
  return follower_peak_stall < primary_stall / 2;
}

// Remembers a member's longest stall for one to two periods.
class StallHistory {
 public:
  static constexpr Duration period = 30s;

  void record_stall(MonotonicTime now, Duration stall) {
    if (now >= period_end_) {
      previous_peak_ = now < period_end_ + period ? peak_ : Duration::zero();
      peak_ = {};
      period_end_ = now + period;
    }
    peak_ = std::max(peak_, stall);
  }
  Duration get_peak() const { return std::max(peak_, previous_peak_); }

 private:
  MonotonicTime period_end_ = MonotonicTime::min();
  Duration peak_{};
  Duration previous_peak_{};
};

}  // namespace waybill::replication
