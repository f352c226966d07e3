#include "replication/rebuild.h"

#include <algorithm>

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
  if (copy_ && !is_repair_ && !state_.staging_log && source == primary_) return;
  if (!cancel()) return;
  is_repair_ = false;
  primary_ = source;
  start_attempt(choose_source(), replace_state_and_log());
}

// A damaged primary may be unable to hand over until this member has been rebuilt.
rpc::Peer Rebuild::choose_source() {
  std::vector<rpc::Peer> others;
  for (const Member& member : state_.members.members()) {
    if (member.name() != state_.name && member.name() != primary_.name) {
      others.push_back(to_peer(member));
    }
  }
  if (std::exchange(damaged_source_, {}) != primary_ || others.empty()) return primary_;
  return others[state_.runtime.generate_random_below(others.size())];
}

void Rebuild::start_repair(const rpc::Peer& source, LogIndex minimum_index) {
  if (copy_) return;
  is_repair_ = true;
  start_attempt(source, replace_state(minimum_index));
}

void Rebuild::start_attempt(const rpc::Peer& source, Task<Status> attempt) {
  source_ = source;
  copy_.emplace(state_.runtime, state_.options, bulk_client_, source_,
                state_.store.get_staging_directory(), state_.store.get_io_budget(), [this] {
                  const LogIndex staged_index =
                      state_.staging_log ? state_.staging_log->get_last_index() : 0;
                  return is_repair_ ? std::nullopt : std::optional(staged_index);
                });
  state_.is_rebuilding = true;
  tasks_.spawn(run_attempt(std::move(attempt)));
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

Task<> Rebuild::run_attempt(Task<Status> attempt) {
  Runtime& runtime = state_.runtime;
  WAYBILL_LOG(runtime, info, "rebuild_started", "source={} applied_index={} is_repair={}",
              source_.name, state_.applied_position.index, is_repair_);
  const Status status = co_await attempt;
  is_installing_ = false;
  if (status.ok()) {
    WAYBILL_PROBE(runtime, "rebuild_completed");
    if (is_repair_) WAYBILL_PROBE(runtime, "store_repaired");
    WAYBILL_LOG(runtime, info, "rebuild_finished", "index={} bytes={}",
                state_.store.get_applied_index(), copy_->get_total_bytes());
    completed_count_.increment();
    co_await copy_->release_checkpoint(false);
  } else {
    WAYBILL_LOG(runtime, warning, "rebuild_failed", "{}", status.error().to_string());
    const bool was_damaged = status.error().code == ErrorCode::corruption;
    if (was_damaged) damaged_source_ = source_;
    if (was_damaged) WAYBILL_PROBE(runtime, "damaged_checkpoint_refused");
    co_await copy_->release_checkpoint(was_damaged);
    if (!is_repair_) {
      co_await sleep_for(runtime, state_.options.election_timeout);
      state_.restart_pulls();
    }
  }
  finish_attempt();
}

Task<Status> Rebuild::replace_state_and_log() {
  CO_ASSIGN_OR_RETURN(const LogPosition position,
                      co_await copy_->request_checkpoint(state_.name, 0));
  CO_RETURN_IF_ERROR(co_await open_staging_log(position));
  CO_RETURN_IF_ERROR(co_await copy_checkpoint());
  co_await copy_->wait_until_unpinned();
  const Mutex::Lock pause = co_await applier_.pause();
  co_return co_await install_checkpoint(position);
}

Task<Status> Rebuild::replace_state(LogIndex minimum_index) {
  const Mutex::Lock pause = co_await applier_.pause();
  minimum_index = std::max(minimum_index, state_.applied_position.index);
  CO_ASSIGN_OR_RETURN(const LogPosition position,
                      co_await copy_->request_checkpoint(state_.name, minimum_index));
  CO_RETURN_IF_ERROR(co_await copy_checkpoint());
  // A member that has not started checks its log against the new state when it opens the log.
  while (state_.is_started && !state_.log->get_outline().contains(to_entry_id(position))) {
    const MonotonicTime deadline =
        state_.runtime.get_deadline_after(state_.options.checkpoint_timeout);
    if (!co_await state_.log_synced.wait(deadline)) {
      co_return make_error(ErrorCode::timeout, "the log does not reach the checkpoint's index {}",
                           position.index);
    }
  }
  co_return co_await install_checkpoint(position);
}

Task<Status> Rebuild::open_staging_log(LogPosition position) {
  FileSystem& file_system = state_.runtime.get_file_system();
  const std::string log_name = staging_log_name;
  const std::string directory = state_.options.directory + "/" + log_name;
  CO_RETURN_IF_ERROR(co_await run_in_background(
      state_.runtime, ThreadPool::log,
      [&file_system, directory] { return file_system.remove_path(directory); }));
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
  co_return Status();
}

Task<Status> Rebuild::copy_checkpoint() {
  CO_RETURN_IF_ERROR(co_await copy_->copy_files());
  co_return co_await state_.store.verify_staged_files();
}

// Requires a paused applier.
Task<Status> Rebuild::install_checkpoint(LogPosition position) {
  CHECK(position.index >= state_.applied_position.index,
        "the checkpoint's index={} precedes applied_index={}", position.index,
        state_.applied_position.index);
  is_installing_ = true;
  Status status = co_await state_.store.install_checkpoint(to_applied_position(position));
  if (!status.ok() || !state_.is_started) co_return status;
  if (state_.staging_log) status = co_await adopt_staging_log();
  if (status.ok()) status = co_await applier_.resume_from_checkpoint();
  if (!status.ok()) {
    state_.runtime.stop_on_fatal_error("cannot finish a rebuild: " + status.error().to_string());
  }
  state_.log_grown.notify_all();
  co_return status;
}

Task<Status> Rebuild::adopt_staging_log() {
  state_.log->stop();
  const std::string directory = state_.options.directory + "/" + active_log_name;
  CO_RETURN_IF_ERROR(co_await state_.staging_log->move_directory(directory));
  state_.log = std::exchange(state_.staging_log, nullptr);
  state_.log->start_maintenance();
  state_.ballot.set_durable_entry(state_.log->get_durable_id());
  state_.restart_pulls();
  co_return Status();
}

}  // namespace waybill::replication
