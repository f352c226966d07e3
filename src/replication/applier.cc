#include "replication/applier.h"

#include <algorithm>

namespace waybill::replication {
namespace {

constexpr LogIndex max_slice_entries = 256;
constexpr std::size_t max_slice_bytes = mebibyte;
constexpr std::size_t prefetched_entries = 48;

std::string get_membership_key() { return reserved_key_prefix + std::string("membership"); }

}  // namespace

Applier::Applier(ReplicaState& state, StateMachine& state_machine,
                 std::function<void()> handle_failure)
    : state_(state),
      state_machine_(state_machine),
      handle_failure_(std::move(handle_failure)),
      snapshot_holder_(state),
      mutex_(state.runtime),
      tasks_(state.runtime) {}

Task<Status> Applier::load_state() {
  snapshot_holder_.release_all();
  const std::string key = get_membership_key();
  CO_ASSIGN_OR_RETURN(const storage::Value membership, co_await state_.store.get(key));
  if (membership) {
    CO_ASSIGN_OR_RETURN(state_.committed_members, state_.parse_members(*membership));
  }
  state_.applied_position = to_log_position(state_.store.get_applied_position());
  state_.commit_index = std::max(state_.commit_index, state_.applied_position.index);
  state_.runtime.get_hybrid_clock().observe_time(state_.applied_position.time);
  co_return co_await state_machine_.load_state();
}

void Applier::start() {
  state_.refresh_members();
  finish_slice();
  tasks_.spawn(run_loop());
}

Task<Status> Applier::resume_from_checkpoint() {
  CO_RETURN_IF_ERROR(co_await load_state());
  failure_.reset();
  state_.refresh_members();
  finish_slice();
  co_return Status();
}

WaitAwaiter Applier::wait_for_index(LogIndex index, MonotonicTime deadline) {
  return waiters_by_index_.try_emplace(waiters_by_index_.end(), index, state_.runtime)
      ->second.wait(deadline);
}

Task<Status> Applier::wait_until_applied(LogIndex index, MonotonicTime deadline) {
  while (state_.applied_position.index < index) {
    const bool is_notified = co_await wait_for_index(index, deadline);
    if (!is_notified) {
      const auto waiters = waiters_by_index_.find(index);
      if (waiters != waiters_by_index_.end() && !waiters->second.has_waiters()) {
        waiters_by_index_.erase(waiters);
      }
      co_return make_error(ErrorCode::timeout, "{} has applied index {}, not yet {}", state_.name,
                           state_.applied_position.index, index);
    }
  }
  co_return Status();
}

void Applier::wake_waiters() {
  for (auto& [index, waiters] : waiters_by_index_) waiters.notify_all();
  waiters_by_index_.clear();
}

Task<> Applier::run_loop() {
  while (true) {
    while (state_.applied_position.index >= state_.commit_index) {
      co_await state_.commit_advanced.wait();
    }
    if (state_.store.is_overloaded()) co_await state_.store.wait_for_capacity();
    const Status applied = co_await apply_slice();
    if (!applied.ok()) co_await halt_on_failure(applied.error());
    if (state_.applied_position.index < state_.commit_index) co_await yield(state_.runtime);
  }
}

Task<> Applier::halt_on_failure(const Error& error) {
  Runtime& runtime = state_.runtime;
  const std::string message = fmt::format("cannot apply the entry after index {}: {}",
                                          state_.applied_position.index, error.to_string());
  // No peer's data would help: the operator must change the program or its settings.
  if (error.code == ErrorCode::unsupported_format ||
      error.code == ErrorCode::invalid_replica_set_config) {
    runtime.stop_on_fatal_error(message);
  }
  if (!std::exchange(failure_, Error{ErrorCode::corruption, message})) {
    WAYBILL_PROBE(runtime, "entry_failed_to_apply");
    WAYBILL_LOG(runtime, error, "apply_failed", "{}", message);
    state_.store.get_damage_condition().notify_all();
  }
  handle_failure_();
  do {
    co_await sleep_for(runtime, state_.options.election_timeout);
  } while (failure_ && state_.role == Role::primary);
}

Task<Status> Applier::apply_slice() {
  const Mutex::Lock lock = co_await mutex_.lock();
  const LogIndex applied_index = state_.applied_position.index;
  if (applied_index >= state_.commit_index) co_return Status();
  // The failed attempt may have changed the state machine's memory.
  if (failure_) CO_RETURN_IF_ERROR(co_await state_machine_.load_state());
  const LogIndex last_index = std::min(state_.commit_index, applied_index + max_slice_entries);
  CO_ASSIGN_OR_RETURN(
      const std::vector<EntryPointer> entries,
      co_await state_.log->read_entries(applied_index + 1, last_index, max_slice_bytes));
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    // A primary has already loaded what its entries refer to.
    if (state_.role != Role::primary && offset % prefetched_entries == 0) {
      const std::size_t count = std::min(prefetched_entries, entries.size() - offset);
      if (count > 1) state_machine_.prefetch_entries(std::span(entries).subspan(offset, count));
    }
    const EntryPointer& entry = entries[offset];
    CHECK(entry->position.index == state_.applied_position.index + 1,
          "index={} does not follow applied_index={}", entry->position.index,
          state_.applied_position.index);
    snapshot_holder_.capture_before(entry->position.time);
    if (entry->kind == EntryKind::command) {
      CO_RETURN_IF_ERROR(co_await state_machine_.apply_entry(*entry));
    } else if (entry->kind == EntryKind::membership) {
      CO_RETURN_IF_ERROR(apply_membership(*entry));
    }
    if (state_.store.get_applied_index() < entry->position.index) {
      state_.store.apply({}, to_applied_position(entry->position));
    }
    state_.applied_position = entry->position;
    failure_.reset();
  }
  finish_slice();
  co_return Status();
}

Status Applier::apply_membership(const Entry& entry) {
  ASSIGN_OR_RETURN(state_.committed_members, state_.parse_members(entry.payload));
  storage::WriteBatch batch;
  batch.put(get_membership_key(), entry.payload);
  state_.store.apply(std::move(batch), to_applied_position(entry.position));
  return {};
}

void Applier::finish_slice() {
  const LogIndex applied_index = state_.applied_position.index;
  state_.log->set_applied_index(applied_index);
  auto waiters = waiters_by_index_.begin();
  while (waiters != waiters_by_index_.end() && waiters->first <= applied_index) {
    waiters->second.notify_all();
    waiters = waiters_by_index_.erase(waiters);
  }
}

}  // namespace waybill::replication
