#include "replication/applier.h"

#include <algorithm>

#include "base/work_sizes.h"

namespace waybill::replication {
namespace {

constexpr std::size_t max_slice_bytes = mebibyte;
constexpr std::size_t prefetched_entries = 48;

std::string get_membership_key() { return reserved_key_prefix + std::string("membership"); }

storage::WriteBatch make_membership_batch(const Entry& entry) {
  storage::WriteBatch batch;
  batch.put(get_membership_key(), std::string(entry.payload));
  return batch;
}

}  // namespace

Applier::Applier(MemberContext& context, Consensus& consensus, LogSet& logs,
                 StateMachine& state_machine)
    : context_(context),
      consensus_(consensus),
      logs_(logs),
      state_machine_(state_machine),
      snapshot_holder_(context, consensus),
      mutex_(context.runtime),
      tasks_(context.runtime, WorkClass::point) {}

Task<Status> Applier::load_state() {
  snapshot_holder_.release_all();
  const std::string key = get_membership_key();
  CO_ASSIGN_OR_RETURN(const storage::Value membership, co_await context_.store.get(key));
  if (membership) CO_RETURN_IF_ERROR(consensus_.set_committed_members(*membership));
  context_.applied_position = to_log_position(context_.store.get_applied_position());
  context_.runtime.get_hybrid_clock().observe_time(context_.applied_position.time);
  co_return co_await state_machine_.load_state();
}

void Applier::start() {
  finish_slice();
  tasks_.spawn(run_loop());
}

Task<Status> Applier::resume_from_checkpoint() {
  CO_RETURN_IF_ERROR(co_await load_state());
  failure_.reset();
  progress_time_ = std::max(progress_time_, context_.runtime.get_monotonic_time());
  consensus_.refresh_members();
  finish_slice();
  co_return Status();
}

Task<Status> Applier::replay_entries(LogPosition first, LogPosition last, RangeReplay& replay) {
  const std::shared_ptr<Log> log = logs_.get_active_log();
  if (!context_.is_started || !log->get_term_index().contains(to_entry_id(first)) ||
      !log->get_term_index().contains(to_entry_id(last))) {
    co_return make_error(ErrorCode::log_trimmed, "the log does not hold the entries from {} to {}",
                         first.index, last.index);
  }
  for (LogIndex index = first.index; index < last.index;) {
    CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> entries,
                        co_await log->read_entries(index + 1, last.index, max_slice_bytes));
    for (const EntryPointer& entry : entries) {
      if (entry->kind == EntryKind::command) {
        CO_RETURN_IF_ERROR(co_await state_machine_.replay_entry(*entry, replay));
      } else if (entry->kind == EntryKind::membership) {
        replay.apply_batch(make_membership_batch(*entry));
      }
      co_await yield_if_needed(context_.runtime);
    }
    index = entries.back()->position.index;
  }
  co_return Status();
}

Duration Applier::measure_stall() const {
  if (progress_time_ == no_deadline) return {};
  return context_.runtime.get_monotonic_time() - progress_time_;
}

Duration Applier::measure_backlog_age() const {
  if (context_.applied_position.index >= backlog_index_) return {};
  return context_.runtime.get_monotonic_time() - backlog_time_;
}

// Returns the first element whose index is at least `index`.
std::deque<Applier::IndexWaiters>::iterator Applier::find_waiters(LogIndex index) {
  if (waiters_.empty() || waiters_.back().index < index) return waiters_.end();
  return std::ranges::lower_bound(waiters_, index, {}, &IndexWaiters::index);
}

WaitAwaiter Applier::wait_for_index(LogIndex index, MonotonicTime deadline) {
  auto waiters = find_waiters(index);
  if (waiters == waiters_.end() || waiters->index != index) {
    waiters = waiters_.insert(waiters, {index, Condition(context_.runtime)});
  }
  return waiters->applied.wait(deadline);
}

Task<Status> Applier::wait_until_applied(LogIndex index, MonotonicTime deadline) {
  while (context_.applied_position.index < index) {
    const bool is_notified = co_await wait_for_index(index, deadline);
    if (!is_notified) {
      const auto waiters = find_waiters(index);
      if (waiters != waiters_.end() && !waiters->applied.has_waiters()) waiters_.erase(waiters);
      co_return make_error(ErrorCode::timeout, "{} has applied index {}, not yet {}", context_.name,
                           context_.applied_position.index, index);
    }
  }
  co_return Status();
}

void Applier::wake_waiters() {
  for (IndexWaiters& waiters : waiters_) waiters.applied.notify_all();
  waiters_.clear();
}

Task<> Applier::run_loop() {
  while (true) {
    while (context_.applied_position.index >= get_commit_index()) {
      progress_time_ = no_deadline;
      co_await consensus_.get_commit_condition().wait();
      progress_time_ = context_.runtime.get_monotonic_time();
    }
    if (context_.applied_position.index >= backlog_index_) {
      backlog_index_ = get_commit_index();
      backlog_time_ = context_.runtime.get_scheduler().get_recent_time();
    }
    if (context_.store.is_overloaded()) co_await context_.store.wait_for_capacity();
    const Status applied = co_await apply_slice();
    if (!applied.ok()) co_await halt_on_failure(applied.error());
    if (context_.applied_position.index < get_commit_index()) co_await yield(context_.runtime);
  }
}

Task<> Applier::halt_on_failure(const Error& error) {
  Runtime& runtime = context_.runtime;
  const std::string message = fmt::format("cannot apply the entry after index {}: {}",
                                          context_.applied_position.index, error.to_string());
  // No peer's data would help: the operator must change the program or its settings.
  if (error.code == ErrorCode::unsupported_format ||
      error.code == ErrorCode::invalid_replica_set_config) {
    runtime.stop_on_fatal_error(message);
  }
  if (!std::exchange(failure_, Error{ErrorCode::corruption, message})) {
    WAYBILL_PROBE(runtime, "entry_failed_to_apply");
    WAYBILL_LOG(runtime, error, "apply_failed", "{}", message);
    context_.store.get_damage_condition().notify_all();
  }
  if (consensus_.is_serving_primary()) consensus_.run_step([](Core& core) { core.step_down(); });
  do {
    co_await sleep_for(runtime, context_.options.election_timeout);
  } while (failure_ && consensus_.is_primary());
}

Task<Status> Applier::apply_slice() {
  const Mutex::Lock lock = co_await mutex_.lock();
  const LogIndex applied_index = context_.applied_position.index;
  if (applied_index >= get_commit_index()) co_return Status();
  // The failed attempt may have changed the state machine's memory.
  if (failure_) CO_RETURN_IF_ERROR(co_await state_machine_.load_state());
  const LogIndex last_index =
      std::min(get_commit_index(), applied_index + work_sizes::slice_item_count);
  CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> entries,
                      co_await logs_.get_active_log()->read_entries(applied_index + 1, last_index,
                                                                    max_slice_bytes));
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    if (offset % prefetched_entries == 0) {
      const std::size_t count = std::min(prefetched_entries, entries.size() - offset);
      if (count > 1) state_machine_.prefetch_entries(std::span(entries).subspan(offset, count));
    }
    const EntryPointer& entry = entries[offset];
    CHECK(entry->position.index == context_.applied_position.index + 1,
          "index={} does not follow applied_index={}", entry->position.index,
          context_.applied_position.index);
    snapshot_holder_.capture_before(entry->position.time);
    if (entry->kind == EntryKind::command) {
      CO_RETURN_IF_ERROR(co_await state_machine_.apply_entry(*entry));
    } else if (entry->kind == EntryKind::membership) {
      CO_RETURN_IF_ERROR(apply_membership(*entry));
    }
    if (context_.store.get_applied_index() < entry->position.index) {
      context_.store.apply({}, to_applied_position(entry->position));
    }
    context_.applied_position = entry->position;
    progress_time_ = context_.runtime.get_scheduler().get_recent_time();
    failure_.reset();
    // A small entry can put a whole large document in the memtable.
    if (context_.store.is_overloaded()) break;
  }
  finish_slice();
  co_return Status();
}

Status Applier::apply_membership(const Entry& entry) {
  RETURN_IF_ERROR(consensus_.set_committed_members(entry.payload));
  context_.store.apply(make_membership_batch(entry), to_applied_position(entry.position));
  return {};
}

void Applier::finish_slice() {
  const LogIndex applied_index = context_.applied_position.index;
  logs_.get_active_log()->set_applied_index(applied_index);
  for (; !waiters_.empty() && waiters_.front().index <= applied_index; waiters_.pop_front()) {
    waiters_.front().applied.notify_all();
  }
}

}  // namespace waybill::replication
