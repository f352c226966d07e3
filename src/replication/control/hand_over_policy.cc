#include "replication/control/hand_over_policy.h"

#include <algorithm>
#include <utility>

namespace waybill::replication {
namespace {

// An overload has ended after this long without shedding.
constexpr Duration max_shedding_gap = 10s;
// The primary's own measurement delays its requests.
constexpr Duration min_comparison_interval = 5s;
constexpr Duration max_comparison_interval = 30s;
constexpr double clear_speed_ratio = 1.5;
// Suffices after lasting_duration.
constexpr double lasting_speed_ratio = 1.2;
// Suffices after trial_duration, and after lasting_duration if the primary waits for a CPU.
constexpr double trial_speed_ratio = 0.9;
constexpr Duration lasting_duration = 5s;
constexpr Duration trial_duration = 40s;
constexpr double min_run_queue_share = 0.15;
// On a host that withholds CPU time from all members, their speeds differ only by chance. So until
// trial_duration, a successor needs this. A sibling hardware thread alone can take a third.
constexpr double min_availability = 0.6;
// Each trial quadruples both durations, so equal machines soon keep their primary.
constexpr int max_trial_count = 4;
constexpr Duration trial_memory_duration = 360min;

}  // namespace

bool HandOverPolicy::observe_shedding(MonotonicTime now) {
  if (now > std::exchange(shedding_time_, now) + max_shedding_gap) overload_start_time_ = now;
  if (now < next_comparison_time_) return false;
  if (now > trial_time_ + trial_memory_duration) trial_count_ = 0;
  next_comparison_time_ =
      now + std::clamp<Duration>(now - overload_start_time_, min_comparison_interval,
                                 max_comparison_interval);
  return true;
}

Duration HandOverPolicy::get_scaled_duration(MonotonicTime now) const {
  return (now - overload_start_time_) / (1 << (2 * trial_count_));
}

double HandOverPolicy::get_min_availability(MonotonicTime now) const {
  return get_scaled_duration(now) < trial_duration ? min_availability : 0;
}

double HandOverPolicy::get_min_speed_ratio(double run_queue_share, MonotonicTime now) const {
  const Duration duration = get_scaled_duration(now);
  if (duration < lasting_duration) return clear_speed_ratio;
  return duration >= trial_duration || run_queue_share >= min_run_queue_share ? trial_speed_ratio
                                                                              : lasting_speed_ratio;
}

void HandOverPolicy::record_hand_over(double speed_ratio, MonotonicTime now) {
  shedding_time_ = MonotonicTime::min();
  if (speed_ratio >= clear_speed_ratio && get_scaled_duration(now) < trial_duration) return;
  trial_count_ = std::min(trial_count_ + 1, max_trial_count);
  trial_time_ = now;
}

}  // namespace waybill::replication
