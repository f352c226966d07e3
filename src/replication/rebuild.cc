#include "replication/rebuild.h"

#include "runtime/executor.h"

namespace waybill::replication {

Rebuild::Rebuild(ReplicaState& state, Applier& applier)
    : state_(state),
      applier_(applier),
      bulk_client_(state.runtime, state.client.get_identity()),
      completed_count_(state.runtime.get_metrics().get_counter(
          "waybill_snapshot_rebuilds_total", "Rebuilds that this process completed")),
      tasks_(state.runtime) {}

void Rebuild::start(const rpc::Peer& source) {
  if (copy_ && !state_.staging_log && source == source_) return;
  if (!cancel()) return;
  source_ = source;
  copy_.emplace(state_.runtime, state_.options, bulk_client_, source_,
                state_.store.get_staging_directory());
  state_.is_rebuilding = true;
  tasks_.spawn(run_attempt());
}

bool Rebuild::cancel() {
  if (is_installing_) return false;
  tasks_.cancel_all();
  finish_attempt();
  return true;
}

void Rebuild::finish_attempt() {
  if (state_.staging_log) {
    state_.staging_log->stop();
    set_staging_log(nullptr);
  }
  copy_.reset();
  state_.is_rebuilding = false;
}

void Rebuild::set_staging_log(std::shared_ptr<Log> log) {
  state_.staging_log = std::move(log);
  state_.contact.matched_index = 0;
  state_.restart_pulls();
}

Task<> Rebuild::run_attempt() {
  Runtime& runtime = state_.runtime;
  WAYBILL_LOG(runtime, info, "rebuild_started", "source={} last_index={}", source_.name,
              state_.log->get_last_index());
  Status status = co_await stage_checkpoint();
  co_await copy_->release_checkpoint();
  if (status.ok()) {
    is_installing_ = true;
    status = co_await install_checkpoint();
    is_installing_ = false;
  }
  if (status.ok()) {
    WAYBILL_PROBE(runtime, "rebuild_completed");
    WAYBILL_LOG(runtime, info, "rebuild_finished", "index={} bytes={}",
                state_.applied_position.index, copy_->get_total_bytes());
    completed_count_.increment();
  } else {
    WAYBILL_LOG(runtime, warning, "rebuild_failed", "{}", status.error().to_string());
    co_await sleep_for(runtime, state_.options.election_timeout);
    state_.restart_pulls();
  }
  finish_attempt();
}

Task<Status> Rebuild::stage_checkpoint() {
  CO_ASSIGN_OR_RETURN(const LogPosition position, co_await copy_->request_checkpoint(state_.name));
  FileSystem& file_system = state_.runtime.get_file_system();
  const std::string log_name = staging_log_name;
  const std::string directory = state_.options.directory + "/" + log_name;
  CO_RETURN_IF_ERROR(co_await run_in_background(
      state_.runtime, Lane::log, [&] { return file_system.remove_path(directory); }));
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Log> log, co_await state_.open_log(log_name, position));
  // The swap discards the old log. That is safe only if none of its entries continue the
  // checkpoint.
  if (position.index <= state_.commit_index ||
      state_.log->get_outline().contains(to_entry_id(position))) {
    co_return make_error(
        ErrorCode::cancelled,
        "the log already reaches the checkpoint's index {}; if that persists after "
        "trust-disk, start this member with an empty data directory",
        position.index);
  }
  set_staging_log(std::move(log));
  co_return co_await copy_->copy_files();
}

Task<Status> Rebuild::install_checkpoint() {
  const Mutex::Lock pause = co_await applier_.pause();
  CO_RETURN_IF_ERROR(co_await state_.store.install_checkpoint());

  state_.log->stop();
  const std::string directory = state_.options.directory + "/" + active_log_name;
  Status swapped = co_await state_.staging_log->move_directory(directory);
  if (swapped.ok()) {
    state_.log = std::exchange(state_.staging_log, nullptr);
    state_.log->start_maintenance();
    state_.ballot.set_durable_entry(state_.log->get_durable_id());
    state_.restart_pulls();
    swapped = co_await applier_.load_state();
  }
  if (!swapped.ok()) {
    state_.runtime.stop_on_fatal_error("cannot finish a rebuild: " + swapped.error().to_string());
  }
  state_.log_grown.notify_all();
  co_return swapped;
}

}  // namespace waybill::replication
