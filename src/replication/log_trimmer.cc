#include "replication/log_trimmer.h"

#include <algorithm>

#include "runtime/task_group.h"

namespace waybill::replication {
namespace {

// Flushing before the window is full keeps the oldest segment ready to be trimmed.
bool is_flush_due(const ReplicaState& state) {
  const std::uint64_t unflushed_bytes =
      state.log->get_file_bytes_after(state.store.get_durable_index());
  const std::uint64_t unapplied_bytes =
      state.log->get_file_bytes_after(state.store.get_applied_index());
  return unflushed_bytes > std::max(unapplied_bytes, state.options.log_window_bytes / 2);
}

// A pin or unapplied entries can hold the log above its window without a new segment.
MonotonicTime get_recheck_deadline(const ReplicaState& state) {
  return state.log->exceeds_window()
             ? state.runtime.get_deadline_after(state.options.election_timeout)
             : no_deadline;
}

Task<> run_flusher(ReplicaState& state) {
  while (true) {
    while (!is_flush_due(state)) co_await state.log_grown.wait(get_recheck_deadline(state));
    // A failed flush has stopped the node.
    const Status flushed = co_await state.store.flush(storage::FlushSpeed::paced);
    if (!flushed.ok()) co_return;
    state.log_grown.notify_all();
  }
}

}  // namespace

Task<> run_log_trimmer(ReplicaState& state, const CheckpointServer& checkpoints) {
  // Trimming continues during a flush, because it supplies the files for new segments.
  TaskGroup flusher(state.runtime);
  flusher.spawn(run_flusher(state));
  while (true) {
    state.log->trim_to_window(
        std::min({state.store.get_durable_index(), state.applied_position.index,
                  checkpoints.get_pinned_index()}));
    co_await state.log_grown.wait(get_recheck_deadline(state));
  }
}

}  // namespace waybill::replication
