#pragma once

// Planners (see plan.h) for shards, databases, users and the balancer's switches.

#include <string_view>

#include "config/commands/plan.h"
#include "config/options.h"

namespace waybill::config {

// Returns the first change of an empty catalog.
CatalogChange make_initialization(const Catalog& catalog, const Options& options);

// Goal: the shard is registered, with a membership at least as new as `replica_set`. Fails if
// its name is registered with another identifier.
Plan plan_shard_registration(const Catalog& catalog, const replication::ReplicaSet& replica_set);

// Goal: the registered shard of that name has the identifier of `replica_set`.
Plan plan_shard_replacement(const Catalog& catalog, const replication::ReplicaSet& replica_set);

// Fails while no shard has ever been registered. Such a catalog may be the successor of a lost one,
// so it cannot prove that a collection does not exist.
Status require_shards(const Catalog& catalog);
// Fails with shard_not_found until `cluster init` or recover-config has finished.
Status require_cluster(const Catalog& catalog);

// Returns the change of one removeShard command, and sets its `reply`. The first starts draining.
// A later one removes the shard if it owns no range and has finished its migrations.
Plan plan_shard_removal(const Catalog& catalog, std::string_view name,
                        messages::RemoveShardReply& reply);

// Fails if `database` is new, and its name differs only in case from that of another.
Status check_database_case(const Catalog& catalog, std::string_view database);

// Returns the primary shard of `database`. If it has no record, adds one to `change`.
Result<ShardId> assign_primary_shard(const Catalog& catalog, std::string_view database,
                                     CatalogChange& change);

// Goal: the database has a record, with the requested primary shard if there is one.
Plan plan_database_creation(const Catalog& catalog, const messages::EnableShardingRequest& request);

Plan plan_balancer_switch(const Catalog& catalog,
                          const messages::ConfigureBalancerRequest& request);

}  // namespace waybill::config
