#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "replication/replica_set_client.h"
#include "router/options.h"
#include "runtime/condition.h"

namespace waybill::router {

using replication::RequestKind;

// How well one shard serves this router's commands of each kind. Each waiting command occupies a
// connection of a driver's bounded pool, so without a limit they would delay the commands for every
// other shard. See journal/admission_control.md.
//
// A kind's delay is the age of the newest request that the shard has answered, or that it says it
// could have answered. So requests that are slow by their own cost cause none. The kind is stalled
// while that delay exceeds the timeout, and only max_stalled_command_count commands then wait.
class ShardHealth {
 public:
  struct Decrementer {
    void operator()(std::size_t* count) const { --*count; }
  };
  // Counts one command while it exists.
  using Permit = std::unique_ptr<std::size_t, Decrementer>;

  ShardHealth(Runtime& runtime, const Options& options, std::string_view shard_name);

  // A command holds this permit during a call, and after a failed one until its next call.
  Permit acquire_permit(RequestKind kind, MonotonicTime now, bool is_retry) {
    Waiters& waiters = get_waiters(kind);
    if (waiters.count++ == 0 && !is_retry && !waiters.is_stalled) waiters.progress_time = now;
    return Permit(&waiters.count);
  }
  // A command also holds this one once its calls have been failing for attempt_timeout. That
  // happens without a stall if the shard refuses only some keys, as behind a fence.
  Permit acquire_overdue_permit(RequestKind kind);

  // Whether a further command, or a further command whose call has failed, exceeds the limit.
  bool is_full(RequestKind kind) const {
    return get_waiters(kind).is_stalled && get_waiters(kind).count >= limit_;
  }
  bool is_full_for_retries(RequestKind kind) const {
    return get_waiters(kind).overdue_count >= limit_;
  }
  bool is_below_limit(RequestKind kind) const { return get_waiters(kind).count < limit_; }
  bool is_stalled(RequestKind kind) const { return get_waiters(kind).is_stalled; }
  // True from a stall or too many overdue commands until a call is answered in time.
  bool is_failing(RequestKind kind) const { return get_waiters(kind).is_failing; }

  void record_call(RequestKind kind, MonotonicTime start_time, MonotonicTime now, bool is_answered);
  // Adds the memory that a call of `kind` uses.
  void list_memory(RequestKind kind, PrefetchList& list) const {
    list.add_object(get_waiters(kind));
    list.add_object(get_waiters(kind).durations);
  }
  void record_shed_command() { shed_count_.increment(); }

  // Resumes when the waiting command must give up its call.
  WaitAwaiter wait_for_eviction(RequestKind kind) { return get_waiters(kind).evicted.wait(); }
  void evict_all_calls();

  struct Assessment {
    // no_deadline if no command waits.
    MonotonicTime next_time = no_deadline;
    bool is_stalled = false;
  };
  // Updates the stalls from what `client` has learned, and has it check the shard where that is too
  // old. Call it again by the result's next_time.
  Assessment assess_stalls(replication::ReplicaSetClient& client, MonotonicTime now);
  // No stall begins for half of the timeout from `now`.
  void defer_stalls(MonotonicTime now) { deferral_end_time_ = now + timeout_ / 2; }
  // Ends the calls above the limit of each stalled kind of which the shard answers none.
  void evict_excess_calls(MonotonicTime now);

 private:
  // The commands of one kind.
  struct Waiters {
    Waiters(Runtime& runtime, std::string_view shard_name, std::string_view kind_name);

    std::size_t count = 0;
    std::size_t overdue_count = 0;
    // The delay counts from this time.
    MonotonicTime progress_time;
    MonotonicTime answer_time = MonotonicTime::min();
    MonotonicTime late_answer_time = MonotonicTime::min();
    bool is_stalled = false;
    bool is_failing = false;
    Condition evicted;
    Histogram& durations;
    Counter& error_count;
    Gauge& stalled_gauge;
  };

  Waiters& get_waiters(RequestKind kind) { return waiters_[static_cast<std::size_t>(kind)]; }
  const Waiters& get_waiters(RequestKind kind) const {
    return waiters_[static_cast<std::size_t>(kind)];
  }
  bool is_crowded(const Waiters& waiters) const {
    return waiters.is_stalled || waiters.count > limit_;
  }
  static void record_progress(Waiters& waiters, MonotonicTime time, MonotonicTime now);
  Duration select_timeout(const Waiters& waiters, bool is_answering, MonotonicTime now) const;
  void set_stalled(Waiters& waiters, bool is_stalled);

  Runtime& runtime_;
  const Duration timeout_;
  const Duration check_interval_;
  const Duration failover_timeout_;
  const std::size_t limit_;
  MonotonicTime deferral_end_time_ = MonotonicTime::min();
  // The last known term, and until when its primary may be serving the backlog of its election.
  replication::Term term_{};
  MonotonicTime backlog_end_time_ = MonotonicTime::min();
  std::array<Waiters, replication::request_kinds.size()> waiters_;
  Counter& shed_count_;
};

}  // namespace waybill::router
