#pragma once

#include <functional>

#include "replication/core/core.h"
#include "replication/log/log.h"
#include "replication/member_context.h"

namespace waybill::replication {

// Decides when a primary's appended entries are released to its disk and to its followers.
//
// A batch costs a sync on each member and two messages per follower, whatever its size. So while
// writers overlap, batches are spaced by group_commit_interval, or by the longer interval of a
// paced loop; a lone writer never waits. A commit needs only one follower, so meanwhile the slower
// one is deferred: it gets several batches at once. A batch is late after one interval and twice
// the median commit latency. While a commit or the primary's own sync is late, nothing is deferred,
// so the two fastest members decide the latency.
class GroupCommit {
 public:
  // `handle_release` runs after either index has risen.
  GroupCommit(MemberContext& context, const Core& core, const Log& log,
              std::function<void()> handle_release);

  // Call after each append.
  void schedule_release(bool is_urgent);
  // Call after the commit index or the primary's durable index may have risen.
  void observe_progress();
  // Releases everything to the deferred follower, now and for the next batches.
  void suspend_deferral();
  LogIndex get_released_index() const { return released_.index; }
  // The last entry released to the deferred follower.
  LogIndex get_deferred_index() const { return deferred_.index; }
  // While writers overlap, when their next batch is due. Otherwise a time in the past.
  MonotonicTime get_next_release_time() const;
  // See BatchHold.
  void begin_hold() { ++hold_count_; }
  void end_hold(MonotonicTime due_time);
  // A batch is late this long after its release.
  Duration get_late_delay() const;
  // Call when the role ends.
  void stop() { is_stopped_ = true; }
  Task<> run_loop();

 private:
  struct Release {
    LogIndex index = 0;
    MonotonicTime time{};
  };

  LogIndex count_waiting_entries() const { return log_.get_last_index() - released_.index; }
  Duration get_interval() const;
  bool is_batch_complete() const;
  bool should_defer() const;
  MonotonicTime get_late_time(const Release& batch) const;
  bool is_late(const Release& batch, LogIndex reached_index) const;
  // When the deferred follower gets the released entries, because a commit is late or the writes
  // have ended.
  MonotonicTime get_deferral_deadline() const;
  // Also ends the deferral at that time.
  Task<> wait_for_change(MonotonicTime deadline);
  void release_to_deferred_follower();
  void release_batch();

  MemberContext& context_;
  const Core& core_;
  const Log& log_;
  bool is_stopped_ = false;
  std::function<void()> handle_release_;
  Release released_;
  Release deferred_;
  // The batches whose commit, and whose sync on the primary, are being timed.
  Release watched_commit_;
  Release watched_sync_;
  bool is_latency_pending_ = false;
  // An estimate of the median time from a release to its commit.
  Duration typical_latency_;
  bool is_urgent_ = false;
  int hold_count_ = 0;
  // A hold has ended after its batch was due. An urgent batch may have been released since it
  // began.
  bool is_overdue_ = false;
  // Batches that will still be delayed, unless writers overlap again.
  int remaining_delayed_batches_ = 0;
  int remaining_undeferred_batches_ = 0;
  Condition batch_changed_;
};

}  // namespace waybill::replication
