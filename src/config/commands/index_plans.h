#pragma once

// Planners (see plan.h) for index definitions. The coordinator sends the result to the owners.
//
// An owner deletes by a TTL index only while the catalog lists that index with that expiry, under
// the name that the owner has. So an operation that involves a TTL index has two rounds: the owners
// first suspend the index's expiry, one change then commits the operation, and the owners receive
// the result. So has every build, because the failure of a build must end no scan.

#include <cstdint>
#include <optional>

#include "base/hybrid_clock.h"
#include "config/commands/plan.h"

namespace waybill::config {

// Goal: the indexes are built. `operation_id` starts as zero and identifies the build that this
// request waits for, so that its failure is reported rather than repeated.
Plan plan_index_creation(const Catalog& catalog, const Collection& collection,
                         const messages::CreateIndexesRequest& request, HybridTime now,
                         std::uint64_t& operation_id);

// Goal: no owner has the indexes. Aborts the build of any of them.
Plan plan_index_removal(const Catalog& catalog, const Collection& collection,
                        const messages::DropIndexesRequest& request);

// Goal: every owner has the requested options of the collection and of one index, which keeps its
// entries.
Plan plan_collection_change(const Catalog& catalog, const Collection& collection,
                            const messages::ModifyCollectionRequest& request);

// Returns the change that ends a round of an index change. With `error`, it removes the indexes
// being built. The collection remains in its state if the owners need another round.
CatalogChange finish_index_change(const Collection& collection,
                                  const std::optional<messages::WriteError>& error);

// Suspends the expiry of every TTL index.
void suspend_expiry(routing::CollectionMetadata& metadata);
// True if the owners hold back an index until a second round.
bool has_suspended_index(const routing::CollectionMetadata& metadata);

// Commits an operation and any pending indexes: makes `record` ACTIVE, or INDEXING if the owners
// must first resume expiry.
void resume_indexes(CollectionRecord& record);

// Defers while the owners are told of a change of the indexes, except a build.
Status require_no_index_change(const Collection& collection);

// Checks the indexes of `metadata` against `pattern`, and adds the index on the shard key.
Status prepare_indexes_for_sharding(const document::ShardKeyPattern& pattern,
                                    routing::CollectionMetadata& metadata);

// Returns the error of the collection's last operation if that is `operation_id`.
Status check_operation_outcome(const Collection& collection, std::uint64_t operation_id);

// Returns the error of an operation that shards ran on documents, which its message may quote. Its
// detail is never empty, so that routers show it only to users who may read the collection.
Error decode_operation_error(const messages::WriteError& error);

// Adds to `change` the start of a re-keying or an index change, which aborts migrations.
CollectionRecord& start_operation(const Catalog& catalog, const Collection& collection,
                                  CollectionRecord::State state, CatalogChange& change);

// Returns the collection's metadata as readers see it: without the indexes that are being built.
routing::CollectionMetadata get_built_metadata(const CollectionRecord& record);

// Returns the collection's entry in a listing.
messages::CollectionSummary summarize_collection(const Collection& collection);

// Removes the index, if any, that the build error `violation` names, also during another operation.
// For a shard that must build a listed index again.
CatalogChange remove_violated_index(const Catalog& catalog, const Collection& collection,
                                    const Error& violation);

// True from the start of the drop or change of a TTL index until its second round. Releases
// before 0.2.0 could end the operation before that round, which abandoned the change.
bool has_unapplied_index_change(const CollectionRecord& record);

}  // namespace waybill::config
