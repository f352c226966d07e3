#pragma once

#include <map>
#include <set>
#include <string>

#include "base/hybrid_clock.h"
#include "checker/promises.h"
#include "simulated_runtime/world.h"

namespace waybill::simulation {

// How every member of a replica set lost its data.
enum class SetLoss : std::uint8_t { emptied, corrupted };

// Collects what the clients and monitors of one run observe, and the faults that change what may be
// expected of it.
class Recorder {
 public:
  explicit Recorder(const simulated_runtime::World& world, bool assumes_single_wrong_clock = false)
      : world_(world), assumes_single_wrong_clock_(assumes_single_wrong_clock) {}

  checker::Event allocate_event() { return ++last_event_; }
  std::int64_t allocate_session_id() { return ++last_session_id_; }

  // Records `operation` as starting now with an unknown outcome, which stands if the client is
  // cancelled. Returns its index in the history.
  std::size_t begin_operation(checker::Operation operation);
  // The reference is valid until the next begin_operation.
  checker::Operation& end_operation(std::size_t index, checker::Outcome outcome);
  // Records the $clusterTime that the read at `index` carries.
  void add_gossiped_time(std::size_t index, HybridTime cluster_time);

  void add_digest(checker::ReplicaDigest digest) { digests_.push_back(std::move(digest)); }
  // For a failure that needs no history to be detected.
  void add_violation(std::string checker, std::string_view description);

  // A host's clocks stop now, for `duration`.
  void add_clock_freeze(Duration duration) {
    freeze_durations_by_end_time_.emplace(world_.get_time() + duration, duration);
  }
  void add_wall_clock_error(Duration error) {
    max_wall_clock_error_ = std::max(max_wall_clock_error_, std::chrono::abs(error));
  }
  // An operation that has not ended yet, and starts by `max_start_time`, may fail with this code
  // although drivers do not retry it.
  void permit_error(ErrorCode code, Duration max_start_time) {
    error_permits_.push_back({code, max_start_time, world_.get_time()});
  }
  // The removal may or may not take effect.
  void add_removal_request(const std::string& shard) { removed_shards_.insert(shard); }
  // A shard whose removal precedes `cluster_time` is stopped for good.
  void add_stopped_shard(const std::string& name, HybridTime cluster_time) {
    stopped_shards_.try_emplace(name, cluster_time);
  }
  void add_lost_set(const std::string& set_name, SetLoss loss) { lost_sets_[set_name] = loss; }

  // If true, only one host's wall clock ever jumps, and that must not affect cluster time or
  // expiry.
  bool assumes_single_wrong_clock() const { return assumes_single_wrong_clock_; }
  Duration get_max_wall_clock_error() const { return max_wall_clock_error_; }
  const std::map<std::string, SetLoss>& get_lost_sets() const { return lost_sets_; }
  const std::set<std::string>& get_removed_shards() const { return removed_shards_; }
  const std::map<std::string, HybridTime>& get_stopped_shards() const { return stopped_shards_; }
  const checker::History& get_history() const { return history_; }

  // Runs every checker.
  checker::Violations find_violations(Duration max_follower_lag);

 private:
  struct ErrorPermit {
    ErrorCode code;
    Duration max_start_time;
    Duration min_end_time;
  };

  bool has_permitted_error(const checker::Operation& operation) const;
  Duration compute_lag_allowance(const checker::Operation& read, Duration gossiped_time,
                                 Duration max_follower_lag) const;

  const simulated_runtime::World& world_;
  bool assumes_single_wrong_clock_;
  bool has_reported_cluster_time_ = false;
  checker::History history_;
  // The index of each follower read, with its cluster time as time since the start.
  std::vector<std::pair<std::size_t, Duration>> gossiped_times_;
  std::multimap<Duration, Duration> freeze_durations_by_end_time_;
  Duration max_wall_clock_error_{};
  std::vector<ErrorPermit> error_permits_;
  std::set<std::string> removed_shards_;
  std::map<std::string, HybridTime> stopped_shards_;
  std::map<std::string, SetLoss> lost_sets_;
  std::vector<checker::ReplicaDigest> digests_;
  checker::Violations violations_;
  checker::Event last_event_ = 0;
  std::int64_t last_session_id_ = 0;
};

}  // namespace waybill::simulation
