#pragma once

#include <algorithm>
#include <utility>

#include "runtime/condition.h"

namespace waybill {

// Exponential backoff with jitter. The upper bound of the delay doubles from `minimum` to
// `maximum`, and each delay is between half of that bound and all of it.
class Backoff {
 public:
  Backoff(Duration minimum, Duration maximum)
      : minimum_(minimum), maximum_(maximum), bound_(minimum) {}

  // Sleeps for the next delay, but not past `deadline`.
  WaitAwaiter wait(Runtime& runtime, MonotonicTime deadline = no_deadline) {
    const Duration bound = std::exchange(bound_, std::min(bound_ * 2, maximum_));
    const Duration delay = runtime.generate_random_duration(bound / 2, bound);
    return sleep_until(runtime, std::min(deadline, runtime.get_deadline_after(delay)));
  }

  void reset() { bound_ = minimum_; }

 private:
  Duration minimum_;
  Duration maximum_;
  Duration bound_;
};

}  // namespace waybill
