#pragma once

// Planners (see plan.h) for renameCollection.
//
// One change reserves the new name and starts the drop of its collection, if any. The coordinator
// then raises the owners' shard versions, so that no router can reach the documents under the old
// name, and treats the session marks as in a drop and a creation. A last change moves the record.

#include <optional>

#include "base/cluster_version.h"
#include "config/commands/plan.h"

namespace waybill::config {

// Goal: the referenced incarnation has the name request.target.
Plan plan_rename(const Catalog& catalog, const messages::RenameCollectionRequest& request);

// Defers while a collection is being renamed to `name`.
Status require_no_rename_to(const Catalog& catalog, std::string_view name);

// Returns the collection that the record's rename drops, or null. Readers see it until the rename
// is complete.
const messages::CollectionSummary* find_replaced_collection(const CollectionRecord& record);

// Requires the state RENAMING. Gives the table a routing version above every one that the rename
// has sent to a shard, and moves the rename above that. `reverted_shard` gets it as its shard
// version.
CatalogChange postpone_rename(const Collection& collection, std::optional<ShardId> reverted_shard);

// Requires the state RENAMING, and that the new name is free.
CatalogChange finish_rename(const Catalog& catalog, const Collection& collection,
                            ClusterVersion cluster_version);

}  // namespace waybill::config
