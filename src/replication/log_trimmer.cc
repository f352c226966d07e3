#include "replication/log_trimmer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/task_group.h"

namespace waybill::replication {
namespace {

constexpr Duration expiry_check_interval = 1s;

class LogTrimmer {
 public:
  LogTrimmer(MemberContext& context, LogSet& logs, const CheckpointServer& checkpoints)
      : context_(context),
        logs_(logs),
        checkpoints_(checkpoints),
        window_seconds_(context.runtime.get_metrics().get_gauge(
            "waybill_log_window_seconds", "Age of the oldest change that the log retains.")),
        early_trims_(context.runtime.get_metrics().get_counter(
            "waybill_log_early_trims_total",
            "Log segments deleted within log_retention_ms, for log_window_bytes or disk space.")),
        retention_seconds_(context.runtime.get_metrics().get_gauge(
            "waybill_log_retention_seconds", "The setting log_retention_ms.")) {}

  Task<> run_trimming() {
    while (true) {
      const std::shared_ptr<Log> log = logs_.get_active_log();
      trim_log();
      if (co_await log->condense_segment(get_trimmable_index())) continue;
      co_await logs_.get_growth_condition().wait(get_recheck_deadline());
    }
  }

  Task<> run_flushes() {
    while (true) {
      while (!is_flush_due()) co_await logs_.get_growth_condition().wait(get_recheck_deadline());
      // A failed flush has stopped the node.
      const Status flushed = co_await context_.store.flush(storage::FlushSpeed::paced);
      if (!flushed.ok()) co_return;
      logs_.get_growth_condition().notify_all();
    }
  }

  // A storage::SpaceSharer.
  std::uint64_t fit_to_space(std::int64_t spare_bytes) {
    Log& log = *logs_.get_active_log();
    log.set_spare_bytes(spare_bytes);
    if (spare_bytes >= 0) return 0;
    trim_log();
    logs_.get_growth_condition().notify_all();
    return log.get_obsolete_bytes();
  }

 private:
  LogIndex get_trimmable_index() const {
    return std::min({context_.store.get_durable_index(), context_.applied_position.index,
                     checkpoints_.get_pinned_index()});
  }

  // One wrong wall clock must not shorten the history.
  LogIndex find_expired_index() const {
    Runtime& runtime = context_.runtime;
    const WallTime start_time = runtime.get_wall_time() - context_.options.log_retention;
    if (!runtime.get_agreed_clock().is_current(runtime.get_monotonic_time()) ||
        start_time < WallTime())
      return 0;
    return logs_.get_active_log()->find_index_before(make_hybrid_time(start_time));
  }

  void trim_log() {
    Log& log = *logs_.get_active_log();
    log.trim_through(std::min(get_trimmable_index(), find_expired_index()));
    early_trims_.increment(log.trim_to_window(get_trimmable_index()));
    retention_seconds_.set_value(double(to_milliseconds(context_.options.log_retention)) / 1000);
    const HybridTime first_time = log.get_first_history_time();
    const std::int64_t now_seconds = context_.runtime.get_wall_time().time_since_epoch() / 1s;
    window_seconds_.set_value(
        first_time == HybridTime{}
            ? 0
            : double(std::max<std::int64_t>(now_seconds - get_seconds(first_time), 0)));
  }

  // Flushing before the window is full keeps the oldest segment ready to be trimmed, and bounds
  // what a start must read.
  bool is_flush_due() const {
    const Log& log = *logs_.get_active_log();
    const LogIndex durable_index = context_.store.get_durable_index();
    const LogIndex applied_index = context_.store.get_applied_index();
    const std::uint64_t limit_bytes =
        std::min(log.get_window_bytes(), context_.options.verified_log_bytes) / 2;
    return durable_index < std::min(find_expired_index(), applied_index) ||
           log.get_file_bytes_after(durable_index) >
               std::max(log.get_file_bytes_after(applied_index), limit_bytes);
  }

  // A pin or unapplied entries can hold the log above its window without a new segment.
  MonotonicTime get_recheck_deadline() const {
    return context_.runtime.get_deadline_after(logs_.get_active_log()->exceeds_window()
                                                   ? context_.options.election_timeout
                                                   : expiry_check_interval);
  }

  MemberContext& context_;
  LogSet& logs_;
  const CheckpointServer& checkpoints_;
  Gauge& window_seconds_;
  Counter& early_trims_;
  Gauge& retention_seconds_;
};

}  // namespace

Task<> run_log_trimmer(MemberContext& context, LogSet& logs, const CheckpointServer& checkpoints) {
  LogTrimmer trimmer(context, logs, checkpoints);
  context.store.set_space_sharer(
      [&trimmer](std::int64_t spare_bytes) { return trimmer.fit_to_space(spare_bytes); });
  const absl::Cleanup unregister = [&store = context.store] { store.set_space_sharer(nullptr); };
  // Trimming continues during a flush, because it supplies the files for new segments.
  TaskGroup flusher(context.runtime);
  flusher.spawn(trimmer.run_flushes());
  co_await trimmer.run_trimming();
}

}  // namespace waybill::replication
