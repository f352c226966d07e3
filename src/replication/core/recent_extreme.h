#pragma once

#include <algorithm>

#include "base/time.h"

namespace waybill::replication {

// Remembers the duration that is first in the order of `Compare`, for one to two periods.
template <typename Compare>
class RecentExtreme {
 public:
  static constexpr Duration period = 30s;

  // `empty_value` is the value without samples, and is last in that order.
  explicit RecentExtreme(Duration empty_value)
      : empty_value_(empty_value), value_(empty_value), previous_value_(empty_value) {}

  void record_sample(MonotonicTime now, Duration sample) {
    if (now >= period_end_) {
      previous_value_ = now < period_end_ + period ? value_ : empty_value_;
      value_ = empty_value_;
      period_end_ = now + period;
    }
    value_ = std::min(value_, sample, Compare());
  }
  Duration get_value() const { return std::min(value_, previous_value_, Compare()); }

 private:
  Duration empty_value_;
  MonotonicTime period_end_ = MonotonicTime::min();
  Duration value_;
  Duration previous_value_;
};

}  // namespace waybill::replication
