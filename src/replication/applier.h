#pragma once

#include <deque>
#include <optional>

#include "replication/control/consensus.h"
#include "replication/range_replay.h"
#include "replication/snapshot_holder.h"
#include "replication/state_machine.h"

namespace waybill::replication {

// Applies committed entries to the state machine, in order and in short slices.
//
// An entry that cannot be read or applied halts it before that entry, and a serving primary steps
// down. It repeats the attempt while the member is not primary, until that succeeds or a repair
// replaces the state.
class Applier {
 public:
  Applier(MemberContext& context, Consensus& consensus, LogSet& logs, StateMachine& state_machine);

  // Takes the applied position and the membership from the Store, then reloads the state machine.
  // Call before start(), or while holding the result of pause(). Needs no log.
  Task<Status> load_state();
  // Requires a started Consensus.
  void start();
  // Call, while holding the result of pause(), after the Store's content has been replaced.
  Task<Status> resume_from_checkpoint();
  // Brings `replay` from the state at `first` to that at `last`, both of which are committed.
  // Changes nothing else. Fails unless the log holds the entries between them.
  Task<Status> replay_entries(LogPosition first, LogPosition last, RangeReplay& replay);
  // Null unless the applier is halted.
  const Error* find_failure() const { return failure_ ? &*failure_ : nullptr; }
  // For how long a committed entry has been waiting while none was applied.
  Duration measure_stall() const;
  // For how long the oldest unapplied entry has been committed, as sampled between slices.
  Duration measure_backlog_age() const;
  // No entry is applied while the lock lives.
  Task<Mutex::Lock> pause() { return mutex_.lock(); }

  // Suspends until `index` is applied, wake_waiters is called or `deadline` passes. Resumes with
  // false in the last case. Requires `index` to be above the applied index.
  WaitAwaiter wait_for_index(LogIndex index, MonotonicTime deadline);
  // Fails with timeout.
  Task<Status> wait_until_applied(LogIndex index, MonotonicTime deadline);
  void wake_waiters();

  SnapshotHolder& get_snapshot_holder() { return snapshot_holder_; }

 private:
  struct IndexWaiters {
    LogIndex index;
    Condition applied;
  };

  std::deque<IndexWaiters>::iterator find_waiters(LogIndex index);
  LogIndex get_commit_index() const { return consensus_.get_core().get_commit_index(); }
  Task<> run_loop();
  Task<> halt_on_failure(const Error& error);
  Task<Status> apply_slice();
  Status apply_membership(const Entry& entry);
  void finish_slice();

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  StateMachine& state_machine_;
  // Of the last applied entry, or the end of the last wait for a commit. no_deadline in that wait.
  MonotonicTime progress_time_ = no_deadline;
  // The commit index at backlog_time_. Both advance once that index is applied.
  LogIndex backlog_index_ = 0;
  MonotonicTime backlog_time_;
  std::optional<Error> failure_;
  SnapshotHolder snapshot_holder_;
  // Ordered by index. Each write adds one at the end, and applies remove them from the front.
  std::deque<IndexWaiters> waiters_;

  Mutex mutex_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
