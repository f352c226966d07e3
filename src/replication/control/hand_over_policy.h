#pragma once

#include "base/time.h"

namespace waybill::replication {

// Decides how much faster than an overloaded primary a follower must compute to take over. The
// computation misses some causes of a slow machine, such as costly system calls and late wake-ups,
// so a longer overload needs less evidence. It does no I/O. See journal/admission_control.md.
class HandOverPolicy {
 public:
  // Call it while the primary sheds requests. Returns true if a comparison is due.
  bool observe_shedding(MonotonicTime now);
  // The least CpuSpeed::availability of a successor.
  double get_min_availability(MonotonicTime now) const;
  // `run_queue_share` is the share of the time in which the primary's loop has waited for a CPU.
  double get_min_speed_ratio(double run_queue_share, MonotonicTime now) const;
  // `speed_ratio` is the successor's speed over the primary's.
  void record_hand_over(double speed_ratio, MonotonicTime now);
  void schedule_comparison(MonotonicTime time) { next_comparison_time_ = time; }

 private:
  // The overload's duration, divided by the back-off.
  Duration get_scaled_duration(MonotonicTime now) const;

  MonotonicTime overload_start_time_;
  MonotonicTime shedding_time_ = MonotonicTime::min();
  MonotonicTime next_comparison_time_ = MonotonicTime::min();
  // Of the recent hand-overs to a follower that was not clearly faster.
  int trial_count_ = 0;
  MonotonicTime trial_time_;
};

}  // namespace waybill::replication
