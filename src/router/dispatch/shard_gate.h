#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "router/options.h"
#include "runtime/condition.h"

namespace waybill::router {

// Requests that a shard can fail to serve independently of one another.
enum class RequestKind : std::uint8_t {
  read,
  write,
  // A read that a follower may serve.
  follower_read,
};

// The commands of one kind that wait for one shard. Each of them occupies a connection of a
// driver's bounded pool, so without a limit they would delay the commands for every other shard.
// The StallDetector decides when the shard is stalled. See journal/shard_isolation.md.
class ShardGate {
 public:
  struct Decrementer {
    void operator()(std::size_t* count) const { --*count; }
  };
  // Counts one command while it exists.
  using Permit = std::unique_ptr<std::size_t, Decrementer>;

  ShardGate(Runtime& runtime, const Options& options, std::string_view shard_name,
            RequestKind kind);

  // A command holds this permit during a call, and after a failed one until its next call.
  Permit acquire_permit(MonotonicTime now, bool is_retry) {
    if (waiting_count_++ == 0 && !is_retry && !is_stalled_) progress_time_ = now;
    return Permit(&waiting_count_);
  }
  // A command also holds this one once its calls have been failing for attempt_timeout. That
  // happens without a stall if the shard refuses only some keys, as behind a fence.
  Permit acquire_overdue_permit() {
    is_failing_ |= ++overdue_count_ >= limit_;
    return Permit(&overdue_count_);
  }

  // Whether a further command, or a further command whose call has failed, exceeds the limit.
  bool is_full() const { return is_stalled_ && waiting_count_ >= limit_; }
  bool is_full_for_retries() const { return overdue_count_ >= limit_; }

  void record_call(MonotonicTime start_time, MonotonicTime now, bool is_answered);
  // Ends a stall.
  void record_progress(MonotonicTime now);
  void record_stall();

  // Resumes when the waiting command must give up its call.
  WaitAwaiter wait_for_eviction() { return evicted_.wait(); }
  void evict_excess_calls();
  void evict_all_calls() { evicted_.notify_all(); }

  RequestKind get_kind() const { return kind_; }
  bool has_waiters() const { return waiting_count_ > 0; }
  bool is_stalled() const { return is_stalled_; }
  // True from a stall or too many overdue commands until a call is answered in time.
  bool is_failing() const { return is_failing_; }
  // When a call or a probe was last answered in time, or the first waiting command arrived.
  MonotonicTime get_progress_time() const { return progress_time_; }

 private:
  const RequestKind kind_;
  // A later answer is no progress: such a shard holds too many of the clients' connections.
  const Duration max_answer_delay_;
  const std::size_t limit_;
  std::size_t waiting_count_ = 0;
  std::size_t overdue_count_ = 0;
  MonotonicTime progress_time_{};
  bool is_stalled_ = false;
  bool is_failing_ = false;
  Condition evicted_;
  Histogram& durations_;
  Counter& error_count_;
  Gauge& stalled_gauge_;
};

}  // namespace waybill::router
