#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/balancer/cluster_statistics.h"
#include "config/balancer/placement_policy.h"
#include "config/context.h"

namespace waybill::config {

// Splits, merges and moves ranges, and drains the shards that are being removed. Exists only on the
// primary. It acts through the same planners as a client's commands and keeps nothing that a
// successor needs.
class Balancer {
 public:
  // `round_count` outlives this object.
  Balancer(const Context& context, std::uint64_t& round_count);

 private:
  // What the balancer remembers about an incarnation.
  struct History {
    struct Shard {
      ShardVersion version{};
      // When `version` was first seen.
      MonotonicTime change_time;
      LoadHistory loads;
    };
    std::map<ShardId, Shard> shards;
    // When each of some recent routing versions was current, oldest first.
    std::deque<std::pair<MonotonicTime, RoutingVersion>> versions;
    // Where the next round searches for ranges to merge.
    std::string merge_position;
  };

  Task<> run_rounds();
  Task<ClusterStatistics> collect_statistics();
  Task<> run_round();
  // False if the collection is too small and too idle for any move, split or merge.
  bool may_need_change(const Collection& collection, const ClusterStatistics& statistics) const;
  Task<> balance_collection(const Collection& collection, const ClusterStatistics& statistics);
  // Returns the routing version that was current merge_delay ago, or zero.
  RoutingVersion update_version_history(const Collection& collection);
  // Sets is_load_settled and sustained_load.
  void update_load_history(const Collection& collection, std::vector<ShardReport>& reports);
  std::vector<ShardReport> make_reports(const Collection& collection,
                                        const ClusterStatistics& statistics) const;
  // Treats each zone as a collection on that zone's shards.
  void balance_zones(const Collection& collection, const std::vector<ShardReport>& reports);
  // `reports` describe the keys of `zone`.
  void balance_zone(const Collection& collection, const std::string& zone,
                    std::vector<ShardReport> reports);
  void start_transfer(const Collection& collection, Transfer transfer, bool is_draining);
  Task<> run_transfer(messages::CollectionReference reference, Transfer transfer, bool is_draining);
  Task<Status> move_interval(const messages::CollectionReference& reference, const Move& move,
                             bool is_draining);
  Task<> adjust_boundaries(messages::CollectionReference reference,
                           const std::vector<ShardReport>& reports, RoutingVersion settled_version);
  // Commits one change of `planner(const Collection&)` if the collection is still being balanced.
  template <typename Planner>
  Task<bool> try_change(const messages::CollectionReference& reference, Planner planner);
  // Fails instead of deferring, because the next round decides again.
  Result<const Collection*> resolve_collection(const messages::CollectionReference& reference,
                                               bool is_draining) const;
  bool is_balancing_enabled(const Collection& collection) const;
  bool is_window_open() const { return options_.window.contains(context_.runtime.get_wall_time()); }

  const Context& context_;
  const BalancerOptions& options_;
  std::uint64_t& round_count_;
  // Of the collections that may have needed a change in the last round.
  std::map<IncarnationId, History> histories_;
  // The collection that has chosen first in the last round.
  std::string first_name_;
  // The donors and recipients of running transfers.
  std::set<ShardId> busy_shards_;
  MonotonicTime busy_end_time_ = MonotonicTime::min();
  TaskGroup transfers_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
