#pragma once

// Planners (see plan.h) for creating, sharding and dropping collections. They start an operation;
// the CollectionCoordinator does the part that involves shards.

#include <cstdint>
#include <optional>
#include <string>

#include "base/hybrid_clock.h"
#include "config/commands/plan.h"
#include "messages/global_index.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

Status validate_collection_name(std::string_view name);

std::uint64_t allocate_incarnation(const Catalog& catalog, HybridTime now, CatalogChange& change);

// Adds the first step of the collection's drop to `change`.
void start_drop(const Catalog& catalog, const Collection& collection, CatalogChange& change);

// Goal: the collection exists, sharded or not.
// See CreateCollectionRequest for `options`.
Plan plan_creation(const Catalog& catalog, const std::string& name, HybridTime now,
                   std::string_view options = {}, std::string_view collation = {});

// Goal: the collection is sharded by the requested key. `operation_id` starts as zero and
// identifies the re-keying that this request waits for.
Plan plan_sharding(const Catalog& catalog, const messages::ShardCollectionRequest& request,
                   HybridTime now, std::uint64_t& operation_id);

// Records `origin`, unless it is empty, in the collection that `plan` creates.
// Fails if `existing`, which has the requested name, is of another origin.
Plan add_origin(Plan plan, const Collection* existing, const messages::BackupOrigin& origin);

// Goal: the incarnation is gone.
Plan plan_drop(const Catalog& catalog, const messages::DropCollectionRequest& request);

// Goal: the database's incarnations up to `last_incarnation` are gone, and so is its record if it
// has no collection. One change starts all the drops.
Plan plan_database_drop(const Catalog& catalog, const std::string& database,
                        IncarnationId last_incarnation);

// Defers while the database of `collection_name` is being dropped. No collection may appear in it
// meanwhile, because its writes would precede the dropDatabase event and yet survive.
Status require_no_database_drop(const Catalog& catalog, std::string_view collection_name);

// Removes the record of `dropped`, and ends the drop of its database if it is the last of that.
void remove_dropped_collection(const Catalog& catalog, const Collection& dropped,
                               CatalogChange& change);

// True if `database` has a record and no collection in any state.
bool is_database_empty(const Catalog& catalog, const std::string& database);

// Returns the change that ends a re-keying, which failed if there is an `error`.
CatalogChange finish_rekeying(const Collection& collection,
                              const std::optional<messages::WriteError>& error);

// Adds the creation of a global index's entry collection, with ranges on every shard, to `change`.
Status start_entry_collection(const Catalog& catalog, messages::GlobalIndexId id,
                              std::uint64_t required_backfill_number, HybridTime now,
                              CatalogChange& change);

}  // namespace waybill::config
