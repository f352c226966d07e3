#pragma once

#include <algorithm>
#include <utility>

#include "runtime/scheduler.h"

namespace waybill::replication {

// Keeps a busy loop from counting as a stalled disk. The loop sees a job's result only in a later
// turn, and a sync needs several. See journal/progress_rule.md.
class LoopDelayFilter {
 public:
  explicit LoopDelayFilter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns the part of `stall`, which is the age of a pending disk operation, that the loop's own
  // delays cannot explain.
  Duration subtract_loop_delay(Duration stall) {
    const Duration total_lag = scheduler_.get_total_lag();
    stall_lag_ = std::min(stall, stall_lag_ + total_lag - std::exchange(total_lag_, total_lag));
    Duration queue_delay{};
    for (const WorkClass work_class : work_classes) {
      queue_delay = std::max(queue_delay, scheduler_.get_queue_delay(work_class));
    }
    return std::max(stall - stall_lag_ - queue_delay, Duration::zero());
  }

 private:
  const Scheduler& scheduler_;
  // Scheduler::get_total_lag at the last call, and its part within the current stall.
  Duration total_lag_{};
  Duration stall_lag_{};
};

}  // namespace waybill::replication
