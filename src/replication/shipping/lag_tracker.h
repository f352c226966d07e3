#pragma once

#include <deque>
#include <optional>

#include "replication/applier.h"

namespace waybill::replication {

// Measures a follower's lag on its own monotonic clock, and brings it up to date on demand.
class LagTracker {
 public:
  LagTracker(MemberContext& context, Consensus& consensus, Applier& applier);

  void add_sample(const LagSample& sample);
  // Returns how long ago the applied state was last known to be current, or nullopt if never.
  std::optional<Duration> measure_lag();
  // Returns the least time by which this node's hybrid clock is ahead of the last applied sample.
  // Requests carry the hybrid time, so this reveals a pause during which all local clocks stopped.
  Duration measure_hybrid_lag();
  // Returns the lag at `wall_time`, which is from another host's clock and reveals such a pause
  // too. Requires that measure_lag has just returned a value.
  Duration measure_wall_lag(WallTime wall_time) const { return wall_time - current_wall_time_; }
  // For operators: zero while the primary is in contact and all its commits are applied, which
  // measure_lag cannot prove in an idle set.
  Duration estimate_lag();
  // True until the member has applied a commit index that it learned since its start, and while its
  // lag exceeds max_follower_lag.
  bool is_behind();

  // Asks the primary for a commit index that covers `time` and everything committed before the
  // call, and waits until it is applied. Concurrent callers share one request.
  Task<Status> catch_up(HybridTime time, MonotonicTime deadline);
  // Starts such a request, unless one is running.
  void refresh_lag();

 private:
  struct Sample : LagSample {
    // request_time on the agreed clock.
    WallTime wall_time;
  };

  // True if a live primary has announced no commit that this member has not applied.
  bool has_applied_commits() const;
  void drop_applied_samples();
  Task<> run_requests();
  Task<Result<LogIndex>> request_commit_index();

  MemberContext& context_;
  Consensus& consensus_;
  Applier& applier_;
  MonotonicTime start_time_;
  std::deque<Sample> unapplied_samples_;
  std::optional<MonotonicTime> current_time_;
  // Sample::wall_time of current_time_.
  WallTime current_wall_time_;
  HybridTime current_hybrid_time_{};

  HybridTime requested_time_{};
  // Requests to the primary are numbered, and at most one is in flight.
  std::uint64_t required_request_count_ = 0;
  std::uint64_t started_request_count_ = 0;
  std::uint64_t finished_request_count_ = 0;
  Result<LogIndex> last_result_ = LogIndex{0};
  Condition request_finished_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
