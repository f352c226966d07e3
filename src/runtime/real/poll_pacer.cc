#include "runtime/real/poll_pacer.h"

#include <algorithm>

namespace waybill {
namespace {

// Credit is counted in half events, so pacing continues above an average of 2.5 events per poll.
constexpr int break_even_credit = 5;
constexpr int max_credit = 64;
constexpr int rapid_polls_before_trial = 8;
constexpr Duration trial_interval = 50ms;

}  // namespace

void PollPacer::record_poll(MonotonicTime now, int event_count, bool was_paced) {
  rapid_poll_count_ = now - last_poll_time_ < interval_
                          ? std::min(rapid_poll_count_ + 1, rapid_polls_before_trial)
                          : 0;
  last_poll_time_ = now;
  if (was_paced) {
    credit_ = std::min(credit_ + 2 * event_count - break_even_credit, max_credit);
    next_trial_time_ = now + trial_interval;
  } else if (credit_ <= 0 && rapid_poll_count_ == rapid_polls_before_trial &&
             now >= next_trial_time_) {
    credit_ = 1;
  }
}

}  // namespace waybill
