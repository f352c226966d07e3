#pragma once

#include <functional>

#include "replication/replica_state.h"

namespace waybill::replication {

// Decides when a primary's appended entries are released to its disk and to its followers.
//
// A batch costs a sync on each member and two messages per follower, whatever its size. So while
// writers overlap, batches are spaced by group_commit_interval. A lone writer never waits.
class GroupCommit {
 public:
  // `handle_release` runs after the released index has risen.
  GroupCommit(ReplicaState& state, std::function<void()> handle_release);

  // Call after each append.
  void schedule_release(bool is_urgent);
  LogIndex get_released_index() const { return released_index_; }
  Task<> run_loop();

 private:
  LogIndex count_waiting_entries() const { return state_.log->get_last_index() - released_index_; }
  bool is_batch_complete() const;

  ReplicaState& state_;
  std::function<void()> handle_release_;
  LogIndex released_index_;
  MonotonicTime release_time_{};
  bool is_urgent_ = false;
  // Batches that will still be delayed, unless writers overlap again.
  int remaining_delayed_batches_ = 0;
  Condition batch_changed_;
};

}  // namespace waybill::replication
