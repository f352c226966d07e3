#pragma once

#include <map>

#include "replication/replica_state.h"
#include "replication/snapshot_holder.h"
#include "replication/state_machine.h"

namespace waybill::replication {

// Applies committed entries to the state machine, in order and in short slices.
class Applier {
 public:
  Applier(ReplicaState& state, StateMachine& state_machine);

  // Takes the applied position and the membership from the Store, then reloads the state machine.
  // Call before start(), or while holding the result of pause().
  Task<Status> load_state();
  void start() { tasks_.spawn(run_loop()); }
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
  Task<> run_loop();
  Task<Status> apply_slice();
  Status apply_membership(const Entry& entry);
  void finish_slice();

  ReplicaState& state_;
  StateMachine& state_machine_;
  SnapshotHolder snapshot_holder_;
  std::map<LogIndex, Condition> waiters_by_index_;

  Mutex mutex_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
