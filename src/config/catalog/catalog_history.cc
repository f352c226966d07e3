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

}  // namespace

void add_catalog_version(const Catalog& catalog, std::uint64_t epoch_id, CatalogChange& change) {
  if (!needs_version(catalog, change)) return;
  messages::CatalogHistory& history = *edit_cluster(catalog, change).mutable_history();
  history.set_version(history.version() + 1);
  auto& epochs = *history.mutable_epochs();
  if (!epochs.empty() && epochs.rbegin()->id() == epoch_id) return;
  if (epochs.size() >= max_epoch_count) epochs.erase(epochs.begin());
  messages::CatalogHistory::Epoch& epoch = *epochs.Add();
  epoch.set_id(epoch_id);
  epoch.set_first_version(history.version());
}

}  // namespace waybill::config
