#pragma once

// A planner is a function of the catalog that returns the next step toward a goal:
//   an empty change  the goal is reached;
//   another change   commit it, then plan again;
//   a deferral       plan again after the next change by someone else;
//   another error    the goal cannot be reached.
// A repeated request, on any primary, therefore continues where the last one stopped.

#include <utility>

#include "config/catalog/catalog.h"

namespace waybill::config {

using Plan = Result<CatalogChange>;

// The message says what the goal waits for. The client sees it if its request times out.
template <typename... Arguments>
Error make_deferral(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::timeout, format, std::forward<Arguments>(arguments)...);
}

template <typename T>
bool is_deferral(const Result<T>& result) {
  return !result.ok() && result.error().code == ErrorCode::timeout;
}

inline Error add_awaited_shards(Error deferral, const auto& shards) {
  AwaitedShards awaited;
  for (const auto shard : shards) awaited.add_shard_ids(static_cast<std::uint32_t>(shard));
  deferral.detail = awaited.SerializeAsString();
  return deferral;
}

inline Error make_migration_deferral(const MigrationRecord& migration) {
  const messages::MigrationDescription& description = migration.description();
  return add_awaited_shards(
      make_deferral("migration {} of {} from shard {} to shard {} has not finished",
                    description.id(), description.collection().name(), description.donor().name(),
                    description.recipient().name()),
      migration.unfinished_shard_ids());
}

inline bool is_goal_reached(const Plan& plan) { return plan.ok() && plan->ByteSizeLong() == 0; }

// Defers while another operation on `collection` is in progress.
inline Status require_active(const Collection& collection) {
  if (collection.is_active()) return {};
  const CollectionRecord::State state = collection.record.state();
  Error deferral = make_deferral("collection {} is in state {}", collection.get_name(),
                                 CollectionRecord::State_Name(state));
  // The other operations also involve former owners, and those of earlier incarnations.
  if (state != CollectionRecord::INDEXING && state != CollectionRecord::REKEYING) return deferral;
  return add_awaited_shards(std::move(deferral), collection.get_table().get_owners());
}

// Returns the cluster record of `change`, which starts as a copy of the catalog's.
inline ClusterRecord& edit_cluster(const Catalog& catalog, CatalogChange& change) {
  if (!change.has_cluster()) *change.mutable_cluster() = catalog.cluster;
  return *change.mutable_cluster();
}

// Adds a copy of the collection's record to `change`.
inline CollectionChange& edit_collection(const Collection& collection, CatalogChange& change) {
  CollectionChange& changed = *change.add_collections();
  *changed.mutable_record() = collection.record;
  return changed;
}

inline std::uint64_t allocate_operation_id(const Catalog& catalog, CatalogChange& change) {
  ClusterRecord& cluster = edit_cluster(catalog, change);
  cluster.set_last_operation_id(cluster.last_operation_id() + 1);
  return cluster.last_operation_id();
}

}  // namespace waybill::config
