#include "replication/shipping/maintenance_pacer.h"

namespace waybill::replication {

MaintenancePacer::MaintenancePacer(MemberContext& context, const Log& log)
    : context_(context),
      log_(log),
      commit_index_(log.get_last_index()),
      window_bytes_(context.options.fragment_bytes),
      committed_(context.runtime) {}

Task<> MaintenancePacer::wait_for_turn(bool is_rebuild) {
  Runtime& runtime = context_.runtime;
  while (!is_stopped_ && !has_turn(runtime.get_monotonic_time())) {
    if (is_rebuild && have_commits_stopped(runtime.get_monotonic_time())) break;
    co_await committed_.wait(
        runtime.get_deadline_after(context_.options.get_max_maintenance_delay()));
  }
}

void MaintenancePacer::record_bytes(std::uint64_t byte_count) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  charges_.push_back({log_.get_last_index() + 1, byte_count, now});
  charged_bytes_ += byte_count;
  restart_interval(now);
}

void MaintenancePacer::observe_commit_index(LogIndex commit_index) {
  if (commit_index <= commit_index_) return;
  commit_index_ = commit_index;
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  commit_time_ = now;
  min_latency_.record_sample(now, log_.get_age_after(commit_index - 1));
  free_charges(now);
  committed_.notify_all();
}

void MaintenancePacer::stop() {
  is_stopped_ = true;
  committed_.notify_all();
}

Duration MaintenancePacer::get_late_latency() const {
  const Duration latency = min_latency_.get_value();
  return latency == Duration::max() ? latency
                                    : latency + context_.options.get_max_maintenance_delay();
}

void MaintenancePacer::free_charges(MonotonicTime now) {
  if (charges_.empty()) return;
  const bool is_limiting = charged_bytes_ >= window_bytes_;
  const bool has_late_replies = are_replies_late();
  for (; !charges_.empty(); charges_.pop_front()) {
    const Charge& charge = charges_.front();
    const bool is_committed = charge.index <= commit_index_;
    // Bytes that were sent while the log is idle delay no entry.
    const bool is_unopposed = charge.index > log_.get_last_index() &&
                              now - charge.time >= context_.options.get_max_maintenance_delay();
    if (!is_committed && !is_unopposed) return;
    charged_bytes_ -= charge.byte_count;
    if ((is_committed && now - charge.time > get_late_latency()) || has_late_replies) {
      window_bytes_ -=
          std::min(charge.byte_count / 2, window_bytes_ - context_.options.fragment_bytes);
    } else if (is_limiting) {
      window_bytes_ += charge.byte_count;
    }
  }
}

bool MaintenancePacer::are_replies_late() const {
  return context_.server.measure_reply_delay() > context_.options.get_max_maintenance_delay();
}

bool MaintenancePacer::is_window_full(MonotonicTime now) const {
  if (charged_bytes_ >= window_bytes_) return true;
  // A peer that has stopped reading does not block other maintenance for long.
  const MonotonicTime since = now - context_.options.idle_heartbeat_interval;
  return context_.server.count_unsent_maintenance_bytes(since) >= window_bytes_;
}

bool MaintenancePacer::have_commits_stopped(MonotonicTime now) const {
  return std::min(now - commit_time_, log_.get_age_after(commit_index_)) >
         context_.options.election_timeout;
}

void MaintenancePacer::restart_interval(MonotonicTime now) {
  interval_start_time_ = now;
  initial_commit_age_ = log_.get_age_after(commit_index_);
}

bool MaintenancePacer::has_turn(MonotonicTime now) {
  free_charges(now);
  const bool is_overdue = interval_start_time_ <= now - context_.options.idle_heartbeat_interval;
  // An unused window says nothing about the present capacity.
  if (is_overdue) window_bytes_ = context_.options.fragment_bytes;
  const Duration commit_age = log_.get_age_after(commit_index_);
  if (commit_age <= get_late_latency() && !is_window_full(now) && !are_replies_late()) {
    return true;
  }
  WAYBILL_PROBE(context_.runtime, "maintenance_yielded_to_commits");
  if (!is_overdue) return false;
  // A shrinking backlog ends by itself, and a turn would only delay that.
  const bool is_draining =
      commit_age + context_.options.get_max_maintenance_delay() < initial_commit_age_;
  if (is_draining) restart_interval(now);
  return !is_draining;
}

}  // namespace waybill::replication
