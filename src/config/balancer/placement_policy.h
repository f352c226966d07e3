#pragma once

#include <vector>

#include "config/commands/range_plans.h"
#include "config/options.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// One shard's part in one collection, at the start of a balancer round.
struct ShardReport {
  ShardId shard{};
  // Never null. Empty if the shard owns no range, or if it did not answer.
  const messages::CollectionStatistics* statistics = nullptr;
  // Of all collections.
  double total_bytes = 0;
  // The shard answered, and its sizes are complete.
  bool is_measured = false;
  // It is measured at its current version and takes part in no migration.
  bool is_available = false;
  // Its ranges have not changed for load_settling_time.
  bool is_load_settled = false;
  bool is_draining = false;
  // See compute_sustained_load.
  double sustained_load = 0;
  // Its primary is too new to know its load.
  bool is_load_incomplete = false;
};

// The operations per second that a shard has reported during the last load_settling_time, oldest
// first.
using LoadHistory = std::vector<std::pair<MonotonicTime, double>>;

// Returns the load by which the shard counts as overloaded. That is the lowest of `loads`, or else
// a part of the lowest of the last quarter of that time, so that a severe overload is relieved
// sooner.
double compute_sustained_load(const BalancerOptions& options, const LoadHistory& loads);

// Moves from one donor, to be made one after another.
struct Transfer {
  ShardId donor{};
  std::vector<Move> moves;
};

// These return transfers that share no shard, and mark those shards as not available in `reports`.

// Empties the draining shards.
std::vector<Transfer> plan_draining(const BalancerOptions& options, bool is_sharded,
                                    std::vector<ShardReport>& reports);

// Relieves overloaded shards of their hottest keys, then evens out sizes with the coldest data.
// No size move overloads a shard, so the two never undo each other.
std::vector<Transfer> plan_balancing(const BalancerOptions& options,
                                     std::vector<ShardReport>& reports);

}  // namespace waybill::config
