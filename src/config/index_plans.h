#pragma once

// Planners (see plan.h) for index definitions. The coordinator sends the result to the owners.

#include <cstdint>
#include <optional>

#include "config/plan.h"

namespace waybill::config {

// Goal: the indexes are built. `operation_id` starts as zero and identifies the build that this
// request waits for, so that its failure is reported rather than repeated.
Plan plan_index_creation(const Catalog& catalog, const Collection& collection,
                         const messages::CreateIndexesRequest& request,
                         std::uint64_t& operation_id);

// Goal: no owner has the indexes.
Plan plan_index_removal(const Catalog& catalog, const Collection& collection,
                        const messages::DropIndexesRequest& request);

// Goal: the index has the requested expireAfterSeconds on every owner. It keeps its entries.
Plan plan_index_expiry(const Catalog& catalog, const Collection& collection,
                       const messages::SetIndexExpiryRequest& request);

// Returns the change that ends an index change. With `error`, it removes the indexes being built,
// and the collection remains in its state until the owners have removed them too.
CatalogChange finish_index_change(const Collection& collection,
                                  const std::optional<messages::WriteError>& error);

// Checks the indexes of `metadata` against `pattern`, and adds the index on the shard key.
Status prepare_indexes_for_sharding(const document::ShardKeyPattern& pattern,
                                    routing::CollectionMetadata& metadata);

// Returns the error of the collection's last operation if that is `operation_id`.
Status check_operation_outcome(const Collection& collection, std::uint64_t operation_id);

// Adds to `change` the start of a re-keying or an index change, which aborts migrations.
CollectionRecord& start_operation(const Catalog& catalog, const Collection& collection,
                                  CollectionRecord::State state, CatalogChange& change);

// Returns the collection's metadata without the indexes that are being built.
routing::CollectionMetadata get_built_metadata(const CollectionRecord& record);

}  // namespace waybill::config
