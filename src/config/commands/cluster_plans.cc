#include "config/commands/cluster_plans.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <map>

#include "config/commands/zone_plans.h"
#include "messages/shard_record.h"

namespace waybill::config {
namespace {

using messages::ShardRecord;

void put_shard(const Catalog& catalog, ShardRecord shard, CatalogChange& change) {
  ClusterRecord& cluster = edit_cluster(catalog, change);
  if (shard.id() == 0) {
    cluster.set_last_shard_id(cluster.last_shard_id() + 1);
    shard.set_id(cluster.last_shard_id());
    change.add_added_shards(shard.id());
  }
  cluster.set_shards_version(cluster.shards_version() + 1);
  *change.add_shards() = std::move(shard);
}

// `previous` is empty for a new shard.
CatalogChange record_membership(const Catalog& catalog, const ShardRecord& previous,
                                const replication::ReplicaSet& replica_set) {
  ShardRecord shard = messages::make_shard_record(replica_set);
  shard.set_id(previous.id());
  shard.set_is_draining(previous.is_draining());
  *shard.mutable_zones() = previous.zones();
  for (messages::ShardMember& member : *shard.mutable_members()) {
    const auto known =
        std::ranges::find(previous.members(), member.name(), &messages::ShardMember::name);
    member.set_failure_domain(known == previous.members().end() ? "" : known->failure_domain());
  }
  CatalogChange change;
  put_shard(catalog, std::move(shard), change);
  return change;
}

void put_database(std::string_view name, ShardId primary_shard, CatalogChange& change) {
  messages::DatabaseRecord& database = *change.add_databases();
  database.set_name(std::string(name));
  database.set_primary_shard_id(to_underlying(primary_shard));
}

// Returns the one of `candidates` that is the primary shard of the fewest databases, and
// prefers those that are reachable.
ShardId choose_primary_shard(const Catalog& catalog, const std::vector<ShardId>& candidates) {
  CHECK(!candidates.empty(), "all {} shards are draining", catalog.shards.size());
  std::map<ShardId, std::size_t> database_counts;
  for (const auto& [name, database] : catalog.databases) {
    ++database_counts[ShardId{database.primary_shard_id()}];
  }
  return std::ranges::min(candidates, {}, [&](ShardId shard) {
    return std::pair(catalog.unreachable_shards.contains(shard), database_counts[shard]);
  });
}

Plan start_draining(const Catalog& catalog, ShardRecord shard) {
  std::vector<ShardId> remaining = catalog.get_available_shards();
  std::erase(remaining, ShardId{shard.id()});
  if (remaining.empty()) {
    return make_error(ErrorCode::illegal_operation, "cannot remove '{}', which is the last shard",
                      shard.name());
  }
  for (const std::string& zone : shard.zones())
    RETURN_IF_ERROR(require_other_zone_shard(catalog, shard, zone));
  CatalogChange change;
  for (const auto& [name, database] : catalog.databases) {
    if (database.primary_shard_id() != shard.id()) continue;
    put_database(name, remaining[change.databases_size() % remaining.size()], change);
  }
  shard.set_is_draining(true);
  put_shard(catalog, std::move(shard), change);
  return change;
}

}  // namespace

CatalogChange make_initialization(const Catalog& catalog, const Options& options) {
  CatalogChange change;
  ClusterRecord& cluster = edit_cluster(catalog, change);
  cluster.set_format_version(catalog_format_version);
  cluster.set_lacks_cluster(true);
  cluster.set_is_balancer_enabled(options.balancer.is_initially_enabled);
  return change;
}

Plan plan_shard_registration(const Catalog& catalog, const replication::ReplicaSet& replica_set) {
  const auto existing = catalog.resolve_shard(replica_set.name());
  if (!existing.ok()) return record_membership(catalog, {}, replica_set);
  const ShardRecord& shard = **existing;
  // A format 1 record accepts any set that has its collections, which a reset is just creating.
  if (shard.set_id() == 0 && shard.successor_set_id() != 0 &&
      shard.successor_set_id() == replica_set.id()) {
    return make_error(ErrorCode::illegal_operation,
                      "the reset of shard '{}' is unfinished; repeat reset-shard", shard.name());
  }
  if (shard.set_id() != 0 && shard.set_id() != replica_set.id()) {
    return make_error(ErrorCode::illegal_operation,
                      "shard '{}' is registered with id={:016x}, but this replica set has "
                      "id={:016x}; see 'A lost replica set' in operations.md",
                      shard.name(), shard.set_id(), replica_set.id());
  }
  if (shard.set_id() == replica_set.id() && shard.membership_version() >= replica_set.version()) {
    return CatalogChange();
  }
  return record_membership(catalog, shard, replica_set);
}

Plan plan_shard_replacement(const Catalog& catalog, const replication::ReplicaSet& replica_set) {
  ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(replica_set.name()));
  if (shard->set_id() == replica_set.id()) return CatalogChange();
  CatalogChange change = record_membership(catalog, *shard, replica_set);
  change.add_lost_shards(shard->id());
  change.mutable_cluster()->clear_copied_marks_version();
  return change;
}

Status require_cluster(const Catalog& catalog) {
  if (catalog.cluster.format_version() != 0 && !catalog.cluster.lacks_cluster()) return {};
  return make_error(ErrorCode::shard_not_found,
                    "the config service holds no cluster. If it had one, its members have lost "
                    "their data; see 'A lost replica set' in operations.md. To form a new "
                    "cluster, run 'waybill cluster init'");
}

Status require_shards(const Catalog& catalog) {
  if (!catalog.shards.empty()) return {};
  RETURN_IF_ERROR(require_cluster(catalog));
  return make_error(ErrorCode::shard_not_found, "the cluster has no shard; run addShard");
}

Plan plan_shard_removal(const Catalog& catalog, std::string_view name,
                        messages::RemoveShardReply& reply) {
  ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(name));
  const ShardId id{shard->id()};
  const std::size_t range_count = catalog.count_owned_ranges(id);
  reply.set_remaining_range_count(range_count);
  if (!shard->is_draining()) {
    reply.set_state(messages::RemoveShardReply::STARTED);
    return start_draining(catalog, *shard);
  }
  CatalogChange change;
  const bool holds_marks =
      std::ranges::any_of(catalog.cluster.uncollected_marks(), [&](const UncollectedMarks& marks) {
        return std::ranges::count(marks.shard_ids(), shard->id()) > 0;
      });
  // The shard may be needed for the quorum of a former list.
  if (range_count > 0 || holds_marks || !catalog.cluster.former_shard_lists().empty() ||
      catalog.find_unfinished_migration(id) != nullptr) {
    reply.set_state(messages::RemoveShardReply::ONGOING);
    return change;
  }
  reply.set_state(messages::RemoveShardReply::COMPLETED);
  edit_cluster(catalog, change).set_shards_version(catalog.cluster.shards_version() + 1);
  change.mutable_cluster()->clear_copied_marks_version();
  change.add_removed_shards(shard->id());
  *change.add_removed_shard_records() = *shard;
  return change;
}

Status check_database_case(const Catalog& catalog, std::string_view database) {
  if (catalog.databases.contains(database)) return {};
  const auto check_name = [database](std::string_view name) -> Status {
    if (name == database ||
        !absl::EqualsIgnoreCase({name.data(), name.size()}, {database.data(), database.size()}))
      return {};
    return make_error(ErrorCode{13297},
                      "cannot create database '{}': it differs only in case from '{}', which "
                      "exists until dropDatabase",
                      database, name);
  };
  for (const auto& [name, record] : catalog.databases) RETURN_IF_ERROR(check_name(name));
  // A rename creates its target's database when it ends.
  for (const auto& [name, collection] : catalog.find_renaming_collections()) {
    RETURN_IF_ERROR(
        check_name(messages::get_database_part(collection.record.rekeyed_metadata().name())));
  }
  return {};
}

Result<ShardId> assign_primary_shard(const Catalog& catalog, std::string_view database,
                                     CatalogChange& change) {
  if (const auto found = catalog.databases.find(database); found != catalog.databases.end()) {
    return ShardId{found->second.primary_shard_id()};
  }
  RETURN_IF_ERROR(require_shards(catalog));
  const ShardId shard = choose_primary_shard(catalog, catalog.get_available_shards());
  put_database(database, shard, change);
  return shard;
}

Plan plan_database_creation(const Catalog& catalog,
                            const messages::EnableShardingRequest& request) {
  if (!request.is_restore()) RETURN_IF_ERROR(check_database_case(catalog, request.database()));
  CatalogChange change;
  if (request.primary_shard().empty()) {
    RETURN_IF_ERROR(assign_primary_shard(catalog, request.database(), change));
    return change;
  }
  ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(request.primary_shard()));
  if (shard->is_draining()) {
    return make_error(ErrorCode::shard_not_found, "shard '{}' is being removed", shard->name());
  }
  const auto found = catalog.databases.find(request.database());
  if (found == catalog.databases.end()) {
    put_database(request.database(), ShardId{shard->id()}, change);
  } else if (found->second.primary_shard_id() != shard->id()) {
    return make_error(ErrorCode::namespace_exists, "database {} already has primary shard '{}'",
                      request.database(),
                      catalog.shards.at(ShardId{found->second.primary_shard_id()}).name());
  }
  return change;
}

Plan plan_balancer_switch(const Catalog& catalog,
                          const messages::ConfigureBalancerRequest& request) {
  CatalogChange change;
  if (!request.has_is_enabled()) return change;
  if (request.collection().empty()) {
    if (catalog.cluster.is_balancer_enabled() != request.is_enabled()) {
      edit_cluster(catalog, change).set_is_balancer_enabled(request.is_enabled());
    }
    return change;
  }
  const Collection* collection = catalog.find_collection(request.collection());
  if (collection == nullptr || !collection->is_visible()) {
    return make_error(ErrorCode::namespace_not_found, "collection {} does not exist",
                      request.collection());
  }
  if (collection->record.is_balancing_disabled() == request.is_enabled()) {
    edit_collection(*collection, change)
        .mutable_record()
        ->set_is_balancing_disabled(!request.is_enabled());
  }
  return change;
}

}  // namespace waybill::config
