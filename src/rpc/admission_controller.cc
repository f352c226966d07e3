#include "rpc/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace waybill::rpc {
namespace {

// journal/admission_control.md has the measurements behind these values.
// The arrivals of a standing queue's beginning may be a burst, and say nothing about the load.
constexpr Duration burst_duration = 200ms;
constexpr Duration min_standing_duration = 500ms;
// A queue drains if it is offered less than this share of what it serves.
constexpr double max_draining_utilization = 0.95;
// A queue that drains, but has stood for this long, is shed too.
constexpr Duration max_standing_duration = 2s;
// Most of an outage's backlog waits for the clients' connections, so the queue keeps one length
// while that drains. It is shed early only if it is offered more than this share of what it serves,
// or if it holds more work than arrives during an election.
constexpr double max_backlog_utilization = 1.25;
constexpr Duration max_backlog_delay = 500ms;
// A window counts toward those durations with at most this, so that one pause is no overload.
constexpr Duration max_counted_window = 150ms;
// The controller corrects a deviation from target_delay within this time.
constexpr Duration correction_time = 200ms;
constexpr double min_rate_factor = 0.5;
// The rate grows by this share for each consecutive window in which the queue has been empty.
constexpr double rate_growth_step = 0.015;
// The weight of the latest window in the moving averages.
constexpr double smoothing_weight = 0.3;
// The controller's state is discarded after this long without a request, or without shedding.
constexpr Duration expiry_duration = 1s;
// A caller's share lags by a reply. Up to this multiple of the server's, its excess is queued and
// corrected in the next window, which costs less than a refusal.
constexpr double max_share_ratio = 1.5;
constexpr double min_share = 1.0 / all_percent;

}  // namespace

bool AdmissionController::admit_request(Admission admission, MonotonicTime now) {
  advance_window(now);
  const double weight = static_cast<double>(all_percent) / admission.percent;
  window_counts_.offered += weight;
  if (!admission.is_refusable || admission.percent <= max_share_ratio * admitted_percent_) {
    return true;
  }
  credit_ += share_ * weight;
  if (credit_ < 1) return false;
  --credit_;
  return true;
}

void AdmissionController::record_start(Admission admission, std::size_t queued_count,
                                       Duration control_delay, MonotonicTime now) {
  advance_window(now);
  least_control_delay_ = std::min(least_control_delay_, control_delay);
  ++window_counts_.started;
  if (admission.percent > 0) ++window_counts_.served;
  least_queued_count_ = std::min(least_queued_count_, queued_count);
}

Duration AdmissionController::get_least_delay(MonotonicTime now) const {
  return now < window_end_time_ + max_counted_window ? least_delay_ : Duration();
}

Duration AdmissionController::get_shedding_duration(MonotonicTime now) const {
  const bool is_current = is_shedding() && now < window_end_time_ + expiry_duration;
  return is_current ? now - detection_time_ : Duration();
}

void AdmissionController::evaluate_window(MonotonicTime now) {
  if (now >= window_end_time_ + expiry_duration) {
    outage_time_ = std::exchange(*this, {}).outage_time_;
    window_end_time_ = now + window_duration;
    return;
  }
  const Duration elapsed = now - window_end_time_ + window_duration;
  // A gap in busy traffic is a pause or a fence. A series of them is a slow machine.
  if (elapsed > max_counted_window && rates_.started * to_seconds(elapsed) >= min_standing_count &&
      now >= outage_time_ + 2 * max_backlog_duration) {
    record_outage(now);
  }
  const double weight =
      1 - std::pow(1 - smoothing_weight, to_seconds(elapsed) / to_seconds(window_duration));
  const auto update_rate = [&](double& rate, double count) {
    rate += weight * (count / to_seconds(elapsed) - rate);
  };
  update_rate(rates_.offered, window_counts_.offered);
  update_rate(rates_.served, window_counts_.served);
  update_rate(rates_.started, window_counts_.started);
  // Unlike a request's own wait, the queue's length does not depend on the order of service.
  least_delay_ = window_counts_.started == 0
                     ? Duration()
                     : std::chrono::round<Duration>(1.0s * least_queued_count_ / rates_.started) +
                           least_control_delay_;

  if (!is_controlling_ && detect_overload(elapsed, now)) {
    is_controlling_ = true;
    detection_time_ = shedding_time_ = now;
  }
  if (is_controlling_) adjust_rate();
  if (is_shedding()) shedding_time_ = now;
  if (is_controlling_ && now >= shedding_time_ + expiry_duration) {
    is_controlling_ = false;
    standing_duration_ = {};
    standing_counts_ = {};
  }
  window_end_time_ = now + window_duration;
  window_counts_ = {};
  least_control_delay_ = Duration::max();
  least_queued_count_ = std::numeric_limits<std::size_t>::max();
}

bool AdmissionController::detect_overload(Duration elapsed, MonotonicTime now) {
  if (least_delay_ <= max_standing_delay || least_queued_count_ < min_standing_count) {
    standing_duration_ = {};
    standing_counts_ = {};
    return false;
  }
  if (standing_duration_ >= burst_duration) {
    standing_counts_.offered += window_counts_.offered;
    standing_counts_.served += window_counts_.served;
  }
  standing_duration_ += std::min(elapsed, max_counted_window);
  if (now < outage_time_ + max_backlog_duration && least_delay_ <= max_backlog_delay &&
      standing_counts_.offered <= max_backlog_utilization * standing_counts_.served) {
    return false;
  }
  const bool is_draining =
      standing_counts_.offered <= max_draining_utilization * standing_counts_.served;
  return standing_duration_ >= (is_draining ? max_standing_duration : min_standing_duration);
}

void AdmissionController::adjust_rate() {
  const bool was_busy = least_queued_count_ > 0 || least_delay_ > target_delay;
  underused_window_count_ = was_busy ? 0 : underused_window_count_ + 1;
  if (underused_window_count_ == 0) {
    // The server has been busy throughout, so it has served at its capacity.
    const double excess = to_seconds(least_delay_ - target_delay) / to_seconds(correction_time);
    admitted_rate_ = rates_.served * std::max(1 - excess, min_rate_factor);
  } else {
    admitted_rate_ =
        std::max(admitted_rate_, rates_.served) * (1 + rate_growth_step * underused_window_count_);
  }
  share_ =
      admitted_rate_ >= rates_.offered ? 1 : std::max(admitted_rate_ / rates_.offered, min_share);
  admitted_percent_ = static_cast<std::uint8_t>(std::lround(share_ * all_percent));
}

}  // namespace waybill::rpc
