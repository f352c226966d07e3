#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/time.h"
#include "rpc/admission.h"

namespace waybill::rpc {

// Computes the share of the offered requests that keeps one queue short. It does no I/O, and has no
// timer: each window ends at the first call after it. See journal/admission_control.md.
//
// A queue is standing if its least delay in each window exceeds max_standing_delay. Shedding begins
// once that has lasted for half a second in which the queue has not drained, so a burst is absorbed
// by waiting. The backlog of an outage is absorbed unless it grows.
class AdmissionController {
 public:
  static constexpr Duration window_duration = 50ms;
  static constexpr Duration max_standing_delay = 20ms;
  // A shorter queue occupies too few of the clients' connections to matter.
  static constexpr std::size_t min_standing_count = 32;
  // The least delay that shedding aims for. It keeps the server busy.
  static constexpr Duration target_delay = 10ms;
  // During an overload, a refusable request that has waited for longer is refused.
  static constexpr Duration max_request_delay = 50ms;

  // Call it when a request with admission.percent > 0 arrives. Returns false if it must be refused,
  // because its caller admits a larger share than this server does.
  bool admit_request(Admission admission, MonotonicTime now);
  // Call it when any request of the queue starts, and leaves `queued_count` others behind.
  // `control_delay` is the wait of the control tasks, on which the started requests depend.
  void record_start(Admission admission, std::size_t queued_count, Duration control_delay,
                    MonotonicTime now);

  // Call it when the server starts to serve requests that have been waiting for an election. It
  // notices other interruptions of its requests by itself.
  void record_outage(MonotonicTime now) { outage_time_ = now; }

  bool is_shedding() const { return share_ < 1; }
  bool is_overdue(Duration delay) const { return is_controlling_ && delay > max_request_delay; }
  // From 1 to 100.
  std::uint8_t get_admitted_percent() const { return admitted_percent_; }
  // The least delay of the last window, or zero if that ended long before `now`.
  Duration get_least_delay(MonotonicTime now) const;
  // For how long the overload has lasted. Zero unless it is shedding.
  Duration get_shedding_duration(MonotonicTime now) const;

 private:
  // Of requests. Only those with Admission::percent are offered and served.
  struct Counts {
    double offered = 0;
    double served = 0;
    double started = 0;
  };

  void advance_window(MonotonicTime now) {
    if (now >= window_end_time_) evaluate_window(now);
  }
  void evaluate_window(MonotonicTime now);
  bool detect_overload(Duration elapsed, MonotonicTime now);
  void adjust_rate();

  MonotonicTime window_end_time_ = MonotonicTime::min();
  Counts window_counts_;
  std::size_t least_queued_count_ = std::numeric_limits<std::size_t>::max();
  Duration least_control_delay_ = Duration::max();
  // Moving averages, per second.
  Counts rates_;
  Duration least_delay_{};

  Duration standing_duration_{};
  // Since the standing queue's initial burst.
  Counts standing_counts_;
  MonotonicTime outage_time_ = MonotonicTime::min();

  // Set from the detection of an overload until all requests have been admitted for a while.
  bool is_controlling_ = false;
  double admitted_rate_ = 0;
  int underused_window_count_ = 0;
  double share_ = 1;
  std::uint8_t admitted_percent_ = all_percent;
  // When the overload was detected, and when is_shedding() was last true.
  MonotonicTime detection_time_;
  MonotonicTime shedding_time_;
  // Accumulates the fractions of requests that may be admitted.
  double credit_ = 0;
};

}  // namespace waybill::rpc
