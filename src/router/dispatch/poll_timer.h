#pragma once

#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Schedules the polls of a cache, and detects a pause of the process that has delayed one.
class PollTimer {
 public:
  // `timeout` limits one poll.
  PollTimer(Runtime& runtime, Duration interval, Duration timeout)
      : runtime_(runtime), interval_(interval), timeout_(timeout) {}

  // Suspends until the next poll is due, and returns its deadline.
  Task<MonotonicTime> begin_poll() {
    if (!has_missed_poll()) {
      wake_time_ = runtime_.get_deadline_after(interval_);
      co_await sleep_until(runtime_, wake_time_);
    }
    is_poll_late_ = has_missed_poll();
    wake_time_ = runtime_.get_deadline_after(timeout_);
    co_return wake_time_;
  }
  void end_poll() { is_poll_late_ = false; }

  // True after a pause, even before the polling task has resumed, until its next poll has ended.
  bool has_missed_poll() const {
    return is_poll_late_ || runtime_.get_scheduler().get_recent_time() - max_delay > wake_time_;
  }

 private:
  static constexpr Duration max_delay = 500ms;

  Runtime& runtime_;
  Duration interval_;
  Duration timeout_;
  // When the polling task resumes at the latest.
  MonotonicTime wake_time_ = no_deadline;
  // The polling task resumed late, and its poll has not ended.
  bool is_poll_late_ = false;
};

}  // namespace waybill::router
