#include "config/catalog/catalog_history.h"

#include <algorithm>

#include "config/commands/plan.h"

namespace waybill::config {
namespace {

constexpr int max_epoch_count = 32;

// Every shard logs a new version, so the marks of writes that found no collection get none.
bool needs_version(const Catalog& catalog, const CatalogChange& change) {
  if (change.has_cluster() && catalog.cluster.format_version() != 0 &&
      (change.cluster().is_balancer_enabled() != catalog.cluster.is_balancer_enabled() ||
       change.cluster().settings().version() != catalog.cluster.settings().version())) {
    return true;
  }
  return !change.collections().empty() || !change.removed_collections().empty() ||
         !change.shards().empty() || !change.removed_shards().empty() ||
         !change.databases().empty() || !change.removed_databases().empty() ||
         !change.migrations().empty() || !change.removed_migrations().empty() ||
         !change.users().empty() || !change.removed_users().empty() ||
         !std::ranges::all_of(change.marks(), &MarkRecord::is_absent_write);
}

void add_former_shard_list(const Catalog& catalog, CatalogChange& change) {
  const auto is_added = [&](const messages::ShardRecord& shard) {
    return !catalog.shards.contains(ShardId{shard.id()});
  };
  if (catalog.shards.empty() ||
      (change.removed_shards().empty() && std::ranges::none_of(change.shards(), is_added))) {
    return;
  }
  FormerShardList& list = *change.mutable_cluster()->add_former_shard_lists();
  for (const auto& [id, shard] : catalog.shards) list.add_shard_ids(shard.id());
  list.set_version(change.cluster().history().version());
}

}  // namespace

void add_catalog_version(const Catalog& catalog, std::uint64_t epoch_id, CatalogChange& change) {
  if (!needs_version(catalog, change)) return;
  messages::CatalogHistory& history = *edit_cluster(catalog, change).mutable_history();
  history.set_version(history.version() + 1);
  add_former_shard_list(catalog, change);
  auto& epochs = *history.mutable_epochs();
  if (!epochs.empty() && epochs.rbegin()->id() == epoch_id) return;
  if (epochs.size() >= max_epoch_count) epochs.erase(epochs.begin());
  messages::CatalogHistory::Epoch& epoch = *epochs.Add();
  epoch.set_id(epoch_id);
  epoch.set_first_version(history.version());
}

}  // namespace waybill::config
