#pragma once

#include "base/time.h"

namespace waybill {

// Decides when a busy event loop sleeps for a fixed interval instead of waking for each event.
//
// A wake-up costs more CPU than a request, on both the waking and the woken side. Polling on a
// timer lets several events share one, at the price of up to one interval of latency. Pacing
// continues only while it does collect several events, so a lone client or an idle node is not
// delayed, and a saturated loop, whose turns outlast the interval, never sleeps.
class PollPacer {
 public:
  // A zero `interval` disables pacing.
  explicit PollPacer(Duration interval) : interval_(interval) {}

  // Returns the time before which the loop should not poll; it may be in the past.
  MonotonicTime get_next_poll_time() const {
    return credit_ > 0 ? last_poll_time_ + interval_ : MonotonicTime::min();
  }

  // Records a poll that returned `event_count` events at `now`. `was_paced` is true if the loop
  // had slept until get_next_poll_time().
  void record_poll(MonotonicTime now, int event_count, bool was_paced);

 private:
  Duration interval_;
  MonotonicTime last_poll_time_;
  MonotonicTime next_trial_time_;
  // Consecutive polls that each followed the previous one within the interval.
  int rapid_poll_count_ = 0;
  // Positive while pacing. Rises with well-filled polls and falls with sparse ones.
  int credit_ = 0;
};

}  // namespace waybill
