#pragma once

// Rebuilds a lost catalog from the shards' catalogs, which are the authority on ownership.

#include <span>
#include <string>
#include <vector>

#include "config/commands/plan.h"
#include "config/reconciliation/desired_shard.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

struct RecoveryPlan {
  // Parallel to the shards' catalogs. The new key_version makes every map from before the loss
  // stale.
  std::vector<DesiredShard> shards;
  // Valid once every shard has reached that state, except for its indexes.
  CatalogChange change;
  std::vector<std::string> notices;
};

// Returns a routing version above any that a router may hold.
std::uint64_t choose_recovery_version(std::span<const messages::ShardCatalog> shards);

// Returns the shards that the latest list on `shards` names, but whose replica set is not among
// them.
std::vector<messages::ShardRecord> find_missing_shards(
    std::span<const messages::ShardCatalog> shards);

// True if `shard` owns no range, and the latest list of shards no longer names it.
bool is_removed_shard(std::span<const messages::ShardCatalog> shards,
                      const messages::ShardCatalog& shard);

// Makes the catalog collect the marks of the writes that preceded drops and renames.
void add_uncollected_marks(std::span<const messages::ShardCatalog> shards, ClusterRecord& cluster);

// `cluster` has its recovery_version. After any part of a plan has been logged, planning again
// yields the same catalog. Fails if a shard is missing, or the ranges of a collection have a gap or
// overlap, unless its name is in `discarded_names`. An intact collection is never discarded.
Result<RecoveryPlan> plan_recovery(const ClusterRecord& cluster,
                                   std::span<const messages::ShardCatalog> shards,
                                   std::span<const std::string> discarded_names);

}  // namespace waybill::config
