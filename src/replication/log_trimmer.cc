#include "replication/log_trimmer.h"

#include <algorithm>

namespace waybill::replication {

Task<> run_log_trimmer(ReplicaState& state, const CheckpointServer& checkpoints) {
  Runtime& runtime = state.runtime;
  storage::Store& store = state.store;
  Gauge& log_bytes = runtime.get_metrics().get_gauge("waybill_log_bytes", "Size of the log's files");
  const auto trim_log = [&] {
    state.log->trim_to_window(std::min({store.get_durable_index(), state.applied_position.index,
                                        checkpoints.get_pinned_index()}));
    log_bytes.set_value(static_cast<double>(state.log->get_file_bytes_after(0)));
  };
  while (true) {
    trim_log();
    // Flushing before the window is full keeps the oldest segment ready to be trimmed.
    const std::uint64_t flushable_bytes = state.log->get_file_bytes_after(store.get_durable_index()) -
                                          state.log->get_file_bytes_after(store.get_applied_index());
    if (flushable_bytes > 0 &&
        state.log->get_file_bytes_after(store.get_durable_index()) > state.options.log_window_bytes / 2) {
      const Status flushed = co_await store.flush();
      if (!flushed.ok()) co_return;
      continue;
    }
    // A pin or unapplied entries can hold the log above its window without a new segment.
    const MonotonicTime deadline = state.log->exceeds_window()
                                       ? runtime.get_deadline_after(state.options.election_timeout)
                                       : no_deadline;
    co_await state.log_grown.wait(deadline);
  }
}

}  // namespace waybill::replication
