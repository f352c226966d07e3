#include "replication/log_trimmer.h"

#include <algorithm>

#include "runtime/task_group.h"

namespace waybill::replication {
namespace {

// Flushing before the window is full keeps the oldest segment ready to be trimmed.
bool is_flush_due(const MemberContext& context, const LogSet& logs) {
  const std::uint64_t unflushed_bytes =
      logs.get_active_log()->get_file_bytes_after(context.store.get_durable_index());
  const std::uint64_t unapplied_bytes =
      logs.get_active_log()->get_file_bytes_after(context.store.get_applied_index());
  return unflushed_bytes > std::max(unapplied_bytes, logs.get_active_log()->get_window_bytes() / 2);
}

// A pin or unapplied entries can hold the log above its window without a new segment.
MonotonicTime get_recheck_deadline(const MemberContext& context, const LogSet& logs) {
  return logs.get_active_log()->exceeds_window()
             ? context.runtime.get_deadline_after(context.options.election_timeout)
             : no_deadline;
}

Task<> run_flusher(MemberContext& context, LogSet& logs) {
  while (true) {
    while (!is_flush_due(context, logs))
      co_await logs.get_growth_condition().wait(get_recheck_deadline(context, logs));
    // A failed flush has stopped the node.
    const Status flushed = co_await context.store.flush(storage::FlushSpeed::paced);
    if (!flushed.ok()) co_return;
    logs.get_growth_condition().notify_all();
  }
}

}  // namespace

Task<> run_log_trimmer(MemberContext& context, LogSet& logs, const CheckpointServer& checkpoints) {
  // Trimming continues during a flush, because it supplies the files for new segments.
  TaskGroup flusher(context.runtime);
  flusher.spawn(run_flusher(context, logs));
  while (true) {
    logs.get_active_log()->trim_to_window(
        std::min({context.store.get_durable_index(), context.applied_position.index,
                  checkpoints.get_pinned_index()}));
    co_await logs.get_growth_condition().wait(get_recheck_deadline(context, logs));
  }
}

}  // namespace waybill::replication
