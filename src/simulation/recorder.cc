#include "simulation/recorder.h"

#include <ranges>

namespace waybill::simulation {
namespace {

// A hybrid time has whole seconds.
constexpr Duration cluster_time_resolution = 1s;
// With a single wrong wall clock, how far cluster time may be ahead of real time.
constexpr Duration max_cluster_time_lead = 5s;

}  // namespace

std::size_t Recorder::begin_operation(checker::Operation operation) {
  operation.start_time = operation.end_time = world_.get_time();
  operation.outcome = checker::Outcome::unknown;
  history_.push_back(std::move(operation));
  return history_.size() - 1;
}

checker::Operation& Recorder::end_operation(std::size_t index, checker::Outcome outcome) {
  history_[index].end_time = world_.get_time();
  history_[index].outcome = outcome;
  return history_[index];
}

void Recorder::add_gossiped_time(std::size_t index, HybridTime cluster_time) {
  const Duration time =
      WallTime(get_seconds(cluster_time) * 1s) - simulated_runtime::start_wall_time;
  if (history_[index].is_follower_read) gossiped_times_.emplace_back(index, time);
  const Duration lead = time - world_.get_time();
  if (assumes_single_wrong_clock_ && lead > max_cluster_time_lead &&
      !std::exchange(has_reported_cluster_time_, true)) {
    add_violation("cluster_time",
                  fmt::format("cluster time is {:.0f} s ahead of real time", to_seconds(lead)));
  }
}

void Recorder::add_violation(std::string checker, std::string_view description) {
  violations_.push_back(
      {std::move(checker),
       fmt::format("at {:.6f} s: {}", to_seconds(world_.get_time()), description)});
}

checker::Violations Recorder::find_violations(Duration max_follower_lag) {
  for (const auto& [index, gossiped_time] : gossiped_times_) {
    history_[index].lag_allowance =
        compute_lag_allowance(history_[index], gossiped_time, max_follower_lag);
  }
  for (checker::Operation& operation : history_) {
    if (has_permitted_error(operation)) operation.error_code = 0;
  }
  checker::Violations violations = checker::check_history(history_, max_follower_lag);
  std::ranges::move(checker::check_idempotent_replay(digests_), std::back_inserter(violations));
  std::ranges::copy(violations_, std::back_inserter(violations));
  return violations;
}

bool Recorder::has_permitted_error(const checker::Operation& operation) const {
  const ErrorCode code{operation.error_code};
  const bool is_read =
      operation.action == checker::Action::read || operation.action == checker::Action::miss;
  if (operation.error_code == 0 || (is_read && code == ErrorCode::out_of_disk_space)) return false;
  return std::ranges::any_of(error_permits_, [&](const ErrorPermit& permit) {
    return permit.code == code && operation.start_time <= permit.max_start_time &&
           operation.end_time >= permit.min_end_time;
  });
}

// A follower cannot measure the time for which its clock was frozen. Only the request's cluster
// time, which a wall clock that is ahead distorts, can reveal it.
Duration Recorder::compute_lag_allowance(const checker::Operation& read, Duration gossiped_time,
                                         Duration max_follower_lag) const {
  Duration frozen_duration{};
  for (const auto& [end_time, duration] : std::views::reverse(freeze_durations_by_end_time_)) {
    if (end_time < read.start_time - max_follower_lag - frozen_duration) break;
    if (end_time - duration <= read.end_time) frozen_duration += duration;
  }
  const Duration unrevealed_duration =
      read.start_time - gossiped_time + cluster_time_resolution + max_wall_clock_error_;
  return std::clamp(unrevealed_duration, Duration(), frozen_duration);
}

}  // namespace waybill::simulation
