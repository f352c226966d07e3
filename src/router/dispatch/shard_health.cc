#include "router/dispatch/shard_health.h"

#include <algorithm>
#include <limits>

namespace waybill::router {
namespace {

// shard_stall_timeout allows for one election or pause. A shard that has answered later than this
// is slow, and for slow_duration gets only this long.
constexpr Duration max_answer_delay = 300ms;
constexpr Duration slow_duration = 1s;

}  // namespace

ShardHealth::Waiters::Waiters(Runtime& runtime, std::string_view shard_name,
                              std::string_view kind_name)
    : evicted(runtime),
      durations(runtime.get_metrics().get_histogram(
          "waybill_shard_request_duration_seconds", "Duration of this router's calls to a shard",
          fmt::format(R"(shard="{}",kind="{}")", shard_name, kind_name))),
      error_count(runtime.get_metrics().get_counter(
          "waybill_shard_request_errors_total",
          "Calls to a shard that failed, timed out or were refused by this router",
          fmt::format(R"(shard="{}",kind="{}")", shard_name, kind_name))),
      stalled_gauge(runtime.get_metrics().get_gauge(
          "waybill_shard_stalled", "1 while commands wait for a shard that serves none in time",
          fmt::format(R"(shard="{}",kind="{}")", shard_name, kind_name))) {}

ShardHealth::ShardHealth(Runtime& runtime, const Options& options, std::string_view shard_name)
    : runtime_(runtime),
      timeout_(options.shard_stall_timeout),
      check_interval_(std::min(options.get_stall_check_interval(), max_answer_delay / 3)),
      failover_timeout_(options.get_failover_timeout()),
      limit_(timeout_ > Duration::zero() ? options.max_stalled_command_count
                                         : std::numeric_limits<std::size_t>::max()),
      waiters_{{{runtime, shard_name, "read"},
                {runtime, shard_name, "write"},
                {runtime, shard_name, "follower_read"}}},
      shed_count_(runtime.get_metrics().get_counter(
          "waybill_shed_commands_total", "Commands refused because this shard is overloaded",
          fmt::format(R"(shard="{}")", shard_name))) {}

ShardHealth::Permit ShardHealth::acquire_overdue_permit(RequestKind kind) {
  Waiters& waiters = get_waiters(kind);
  waiters.is_failing |= ++waiters.overdue_count >= limit_;
  return Permit(&waiters.overdue_count);
}

void ShardHealth::record_call(RequestKind kind, MonotonicTime start_time, MonotonicTime now,
                              bool is_answered) {
  Waiters& waiters = get_waiters(kind);
  waiters.durations.record_duration(now - start_time);
  if (!is_answered) return waiters.error_count.increment();
  waiters.answer_time = now;
  // The lateness of a few commands is not worth a check.
  const bool is_delayed = is_crowded(waiters) && now - start_time > timeout_ / 4;
  record_progress(waiters, is_delayed ? start_time : now, now);
  if (now - start_time <= max_answer_delay) set_stalled(waiters, false);
  waiters.is_failing = waiters.is_stalled;
}

void ShardHealth::record_progress(Waiters& waiters, MonotonicTime time, MonotonicTime now) {
  if (time <= waiters.progress_time) return;
  if (now - waiters.progress_time > max_answer_delay) waiters.late_answer_time = now;
  waiters.progress_time = time;
}

Duration ShardHealth::select_timeout(const Waiters& waiters, bool is_answering,
                                     MonotonicTime now) const {
  // A primary that answers is not being replaced.
  const Duration timeout = is_answering ? timeout_ * 3 / 4 : timeout_;
  return waiters.late_answer_time > now - slow_duration ? std::min(timeout, max_answer_delay)
                                                        : timeout;
}

ShardHealth::Assessment ShardHealth::assess_stalls(replication::ReplicaSetClient& client,
                                                   MonotonicTime now) {
  if (const auto term = client.get_primary_term(); term != replication::Term{} && term != term_) {
    if (std::exchange(term_, term) != replication::Term{})
      backlog_end_time_ = now + rpc::max_backlog_duration;
  }
  // The primary has found its queue to be an overload.
  if (now < backlog_end_time_ && client.get_admitted_percent(RequestKind::write) < rpc::all_percent)
    backlog_end_time_ = now;
  Assessment assessment;
  for (const RequestKind kind : replication::request_kinds) {
    Waiters& waiters = get_waiters(kind);
    if (waiters.count == 0) {
      waiters.progress_time = now;
      set_stalled(waiters, false);
      continue;
    }
    record_progress(waiters, client.get_progress_time(kind), now);
    const Duration delay = now - waiters.progress_time;
    const bool is_answering = kind == RequestKind::write &&
                              client.get_progress_time(RequestKind::read) > now - timeout_ / 2;
    const bool is_serving_backlog =
        now < backlog_end_time_ && waiters.answer_time > now - timeout_ / 2;
    const Duration timeout =
        is_serving_backlog ? failover_timeout_ : select_timeout(waiters, is_answering, now);
    const Duration check_delay = is_crowded(waiters) ? check_interval_ : 2 * check_interval_;
    if (delay >= check_delay) client.check_members(kind);
    // A new primary also gets half of the timeout for its first answer.
    if (delay >= check_delay && delay < failover_timeout_ && client.is_failing_over()) {
      WAYBILL_PROBE(runtime_, "router_waited_for_failover");
      defer_stalls(now);
    }
    set_stalled(waiters, delay >= timeout && (waiters.is_stalled || now >= deferral_end_time_));
    assessment.is_stalled |= waiters.is_stalled;
    assessment.next_time = std::min(assessment.next_time, now + check_interval_);
    for (const Duration threshold : {check_delay, timeout}) {
      if (delay >= threshold) continue;
      assessment.next_time = std::min(assessment.next_time, waiters.progress_time + threshold);
    }
  }
  return assessment;
}

void ShardHealth::set_stalled(Waiters& waiters, bool is_stalled) {
  if (std::exchange(waiters.is_stalled, is_stalled) == is_stalled) return;
  waiters.stalled_gauge.set_value(is_stalled ? 1 : 0);
  if (!is_stalled) return;
  waiters.is_failing = true;
  // The requests that have queued in the drivers drain at a rate that is inverse to their latency.
  if (waiters.count >= limit_) runtime_.get_pacer().stop_pacing();
}

void ShardHealth::evict_excess_calls(MonotonicTime now) {
  for (Waiters& waiters : waiters_) {
    // A shard that still answers frees the connections itself, and an eviction would waste its
    // work.
    if (!waiters.is_stalled || waiters.answer_time > now - select_timeout(waiters, true, now) / 2) {
      continue;
    }
    for (std::size_t count = waiters.count; count > limit_; --count) waiters.evicted.notify_one();
  }
}

void ShardHealth::evict_all_calls() {
  for (Waiters& waiters : waiters_) waiters.evicted.notify_all();
}

}  // namespace waybill::router
