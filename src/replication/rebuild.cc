#include "replication/rebuild.h"

#include <algorithm>

#include "replication/core/election.h"
#include "replication/log/log_check.h"
#include "replication/log/recovery.h"
#include "replication/membership.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// In checkpoint timeouts.
constexpr int abandonment_timeouts = 6;
// Far more than a write-back, the opening of an engine and the removal of its predecessor take.
constexpr Duration install_timeout = 5min;

// An install cannot be cancelled, and waits for the jobs of the engine that it replaces, which may
// be damaged. A restart keeps the copied files.
Task<> stop_after_install_timeout(Runtime& runtime) {
  co_await sleep_for(runtime, install_timeout);
  runtime.stop_on_fatal_error(fmt::format("the install of a checkpoint has not ended in {} ms",
                                          to_milliseconds(install_timeout)));
}

}  // namespace

Rebuild::Rebuild(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier)
    : context_(context),
      consensus_(consensus),
      logs_(logs),
      applier_(applier),
      bulk_client_(context.runtime, consensus.get_control_client().get_identity()),
      completed_count_(context.runtime.get_metrics().get_counter(
          "waybill_snapshot_rebuilds_total", "Rebuilds that this process completed")),
      tasks_(context.runtime, WorkClass::maintenance) {
  consensus.bind_client(bulk_client_);
}

void Rebuild::start(const rpc::Peer& source) {
  if (copy_ && !is_repair_ && !logs_.is_staging() && source == primary_) return;
  is_rebuild_needed_ = !cancel();
  if (is_rebuild_needed_) return;
  is_repair_ = false;
  primary_ = source;
  start_attempt(choose_source(), replace_state_and_log());
}

// A damaged primary may be unable to hand over until this member has been rebuilt.
rpc::Peer Rebuild::choose_source() {
  std::vector<rpc::Peer> others;
  for (const Member& member : consensus_.get_core().get_members().members()) {
    if (member.name() != context_.name && member.name() != primary_.name) {
      others.push_back(to_peer(member));
    }
  }
  if (std::exchange(failed_source_, {}) != primary_ || others.empty()) return primary_;
  return others[context_.runtime.generate_random_below(others.size())];
}

void Rebuild::start_repair(const rpc::Peer& source, LogIndex minimum_index) {
  if (context_.is_rebuilding) return;
  is_repair_ = true;
  start_attempt(source, replace_state(minimum_index));
}

void Rebuild::start_merge(std::vector<DamagedPeer> sources, LogIndex minimum_index) {
  if (context_.is_rebuilding) return;
  is_repair_ = context_.is_rebuilding = true;
  tasks_.spawn(run_merge(std::move(sources), minimum_index));
}

Task<> Rebuild::remove_abandoned_files() {
  while (true) {
    co_await sleep_for(context_.runtime,
                       abandonment_timeouts * context_.options.checkpoint_timeout);
    // Without a primary, a member cannot tell whether it needs a rebuild.
    const bool has_primary = !consensus_.get_primary_name().empty();
    if (std::exchange(has_recent_attempt_, !has_primary) || !has_primary || context_.is_rebuilding)
      continue;
    // The next round repeats a failed removal.
    std::ignore = co_await context_.store.remove_staged_files();
  }
}

void Rebuild::start_attempt(const rpc::Peer& source, Task<Status> attempt) {
  source_ = source;
  copy_.emplace(
      context_.runtime, context_.options, bulk_client_, source_,
      context_.store.get_staging_directory(), context_.store.get_io_budget(),
      [this] {
        const LogIndex staged_index =
            logs_.is_staging() ? logs_.get_pull_log().get_last_index() : 0;
        return is_repair_ ? std::nullopt : std::optional(staged_index);
      },
      [this] { return consensus_.get_primary_name() == source_.name; });
  context_.is_rebuilding = true;
  tasks_.spawn(run_attempt(std::move(attempt)));
}

bool Rebuild::cancel() {
  if (is_installing_) return false;
  tasks_.cancel_all();
  finish_attempt();
  return true;
}

void Rebuild::finish_attempt() {
  if (logs_.is_staging()) logs_.set_staging_log(nullptr);
  copy_.reset();
  has_recent_attempt_ = true;
  context_.is_rebuilding = false;
}

Task<> Rebuild::run_attempt(Task<Status> attempt) {
  Runtime& runtime = context_.runtime;
  WAYBILL_LOG(runtime, info, "rebuild_started", "source={} applied_index={} is_repair={}",
              source_.name, context_.applied_position.index, is_repair_);
  const Status status = co_await attempt;
  is_installing_ = false;
  if (status.ok()) {
    record_completion(copy_->get_total_bytes());
    co_await copy_->release_checkpoint(false);
  } else {
    WAYBILL_LOG(runtime, warning, "rebuild_failed", "{}", status.error().to_string());
    const bool was_damaged = status.error().code == ErrorCode::corruption;
    if (was_damaged || status.error().code == ErrorCode::io_error) failed_source_ = source_;
    if (was_damaged) WAYBILL_PROBE(runtime, "damaged_checkpoint_refused");
    co_await copy_->release_checkpoint(was_damaged);
    if (!is_repair_) co_await sleep_for(runtime, context_.options.election_timeout);
  }
  // The follower's next session shows whether it still needs a rebuild.
  if (!is_repair_ || std::exchange(is_rebuild_needed_, false)) logs_.set_staging_log(nullptr);
  finish_attempt();
}

Task<> Rebuild::run_merge(std::vector<DamagedPeer> sources, LogIndex minimum_index) {
  Runtime& runtime = context_.runtime;
  WAYBILL_LOG(runtime, info, "rebuild_started", "damaged_source_count={} applied_index={}",
              sources.size(), context_.applied_position.index);
  const Status status = co_await merge_state(std::move(sources), minimum_index);
  is_installing_ = false;
  if (status.ok()) {
    record_completion(context_.store.get_file_bytes());
  } else {
    WAYBILL_LOG(runtime, warning, "rebuild_failed", "{}", status.error().to_string());
    // A merge does not resume. remove_abandoned_files repeats a failed removal.
    std::ignore = co_await context_.store.remove_staged_files();
  }
  if (std::exchange(is_rebuild_needed_, false)) logs_.set_staging_log(nullptr);
  finish_attempt();
}

void Rebuild::record_completion(std::uint64_t byte_count) {
  Runtime& runtime = context_.runtime;
  WAYBILL_PROBE(runtime, "rebuild_completed");
  if (is_repair_) WAYBILL_PROBE(runtime, "store_repaired");
  WAYBILL_LOG(runtime, info, "rebuild_finished", "index={} bytes={}",
              context_.store.get_applied_index(), byte_count);
  completed_count_.increment();
}

Task<Status> Rebuild::replace_state_and_log() {
  CO_ASSIGN_OR_RETURN(const LogPosition position,
                      co_await copy_->request_checkpoint(context_.name, 0));
  CO_RETURN_IF_ERROR(co_await open_staging_log(position));
  CO_RETURN_IF_ERROR(co_await copy_checkpoint());
  co_await copy_->wait_until_unpinned();
  const Mutex::Lock pause = co_await applier_.pause();
  co_return co_await install_checkpoint(position);
}

Task<Status> Rebuild::replace_state(LogIndex minimum_index) {
  const Mutex::Lock pause = co_await applier_.pause();
  minimum_index = std::max(minimum_index, context_.applied_position.index);
  // The winner of a recovery may crash before its peers hold an entry of the new history. They then
  // need its vote, for which it needs a state.
  CO_ASSIGN_OR_RETURN(
      const LogPosition position,
      co_await copy_->request_checkpoint(context_.name, minimum_index,
                                         /*accepts_diverged_source=*/!context_.is_started));
  if (copy_->may_have_diverged()) CO_RETURN_IF_ERROR(co_await check_own_history(position));
  CO_RETURN_IF_ERROR(co_await check_log_continues(position));
  CO_RETURN_IF_ERROR(co_await copy_checkpoint());
  co_return co_await install_repair(position);
}

// Requires a log that is not open.
Task<Status> Rebuild::check_own_history(LogPosition position) {
  CO_ASSIGN_OR_RETURN(
      const bool is_in_log,
      co_await run_in_background(
          context_.runtime, ThreadPool::log,
          [&file_system = context_.runtime.get_file_system(), options = context_.options,
           position] { return does_log_contain(file_system, options, position); }));
  if (is_in_log) co_return Status();
  co_return make_error(
      ErrorCode::recovering,
      "the state of {} at index={} term={} may belong to a history that was given up", source_.name,
      position.index, position.term);
}

Task<Status> Rebuild::check_log_continues(LogPosition position) {
  if (context_.is_started || !replicated_entry_) co_return Status();
  const EntryId replicated = *replicated_entry_;
  auto scan = [&file_system = context_.runtime.get_file_system(), options = context_.options,
               position] {
    return scan_log(file_system, options.get_log_directory(), position, options);
  };
  CO_ASSIGN_OR_RETURN(
      const RecoveredLog log,
      co_await run_in_background(context_.runtime, ThreadPool::log, std::move(scan)));
  if (log.discarded_entry_count == 0 || is_log_current(replicated, log.last_discarded_entry))
    co_return Status();
  co_return make_error(
      ErrorCode::recovering,
      "the log does not continue the peers' state at index={}, and may hold the "
      "only copy of the entries through index={}; start the other members, or move "
      "this member's data away to give those entries up",
      position.index, log.last_discarded_entry.index);
}

Task<Status> Rebuild::merge_state(std::vector<DamagedPeer> sources, LogIndex minimum_index) {
  const Mutex::Lock pause = co_await applier_.pause();
  minimum_index = std::max(minimum_index, context_.applied_position.index);
  SnapshotMerge merge(context_, logs_, applier_, bulk_client_, std::move(sources));
  CO_ASSIGN_OR_RETURN(const LogPosition position, co_await merge.stage_state());
  if (position.index < minimum_index) {
    co_return make_error(ErrorCode::recovering, "the peers' index={} is below minimum_index={}",
                         position.index, minimum_index);
  }
  CO_RETURN_IF_ERROR(co_await check_log_continues(position));
  CO_RETURN_IF_ERROR(co_await context_.store.verify_staged_files());
  co_return co_await install_repair(position);
}

// Requires a paused applier.
Task<Status> Rebuild::install_repair(LogPosition position) {
  // A member that has not started checks its log against the new state when it opens the log.
  while (context_.is_started &&
         !logs_.get_active_log()->get_term_index().contains(to_entry_id(position))) {
    const MonotonicTime deadline =
        context_.runtime.get_deadline_after(context_.options.checkpoint_timeout);
    if (!co_await logs_.get_sync_condition().wait(deadline)) {
      co_return make_error(ErrorCode::timeout, "the log does not reach the checkpoint's index {}",
                           position.index);
    }
  }
  co_return co_await install_checkpoint(position);
}

Task<Status> Rebuild::open_staging_log(LogPosition position) {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Log> log, co_await logs_.create_staging_log(position));
  // The swap discards the old log. That is safe only if none of its entries continue the
  // checkpoint.
  if (position.index <= consensus_.get_core().get_commit_index() ||
      logs_.get_active_log()->get_term_index().contains(to_entry_id(position))) {
    co_return make_error(
        ErrorCode::cancelled,
        "the log already reaches the checkpoint's index {}; if that persists after "
        "trust-disk, start this member with an empty data directory",
        position.index);
  }
  logs_.set_staging_log(std::move(log));
  co_return Status();
}

Task<Status> Rebuild::copy_checkpoint() {
  return copy_->copy_files(std::bind_front(&storage::Store::verify_staged_file, &context_.store));
}

// Requires a paused applier.
Task<Status> Rebuild::install_checkpoint(LogPosition position) {
  CHECK(position.index >= context_.applied_position.index,
        "the checkpoint's index={} precedes applied_index={}", position.index,
        context_.applied_position.index);
  is_installing_ = true;
  TaskGroup watchdog(context_.runtime);
  watchdog.spawn(stop_after_install_timeout(context_.runtime));
  Status status = co_await context_.store.install_checkpoint(to_applied_position(position));
  if (!status.ok() || !context_.is_started) co_return status;
  if (logs_.is_staging()) status = co_await logs_.adopt_staging_log();
  if (status.ok()) status = co_await applier_.resume_from_checkpoint();
  if (!status.ok()) {
    context_.runtime.stop_on_fatal_error("cannot finish a rebuild: " + status.error().to_string());
  }
  logs_.get_growth_condition().notify_all();
  co_return status;
}

}  // namespace waybill::replication
