// The catalog's part in global indexes, each of which has an entry collection
// (messages/global_index.h).
//
// An entry collection is read only while it has no required_backfill_number. A loss raises that
// number. The index's backfill_number then follows, which makes every owner add its documents
// again.

#pragma once

#include "config/commands/plan.h"
#include "messages/global_index.h"

namespace waybill::config {

inline bool is_global(const routing::IndexDefinition& index) { return index.backfill_number() > 0; }

// Returns null if the index has none.
const Collection* find_entry_collection(const Catalog& catalog,
                                        const routing::CollectionMetadata& metadata,
                                        const routing::IndexDefinition& index);

// Returns the entries of Catalog::collections whose names start with `prefix`, which ends in a dot.
inline auto find_entry_collections(const Catalog& catalog,
                                   std::string_view prefix = messages::entry_collection_prefix) {
  return catalog.find_collections(std::string(prefix.substr(0, prefix.size() - 1)));
}

// True if the collection's global indexes, and no others, have entry collections that every owner
// knows. Only then may the owners start or stop maintaining one.
bool has_settled_entry_collections(const Catalog& catalog,
                                   const routing::CollectionMetadata& metadata);

// Sets required_backfill_number of an entry collection, and has its owners log that.
void set_required_backfill(const Catalog& catalog, const Collection& entries, std::uint64_t number,
                           CatalogChange& change);

// An index whose collection or entry collection has ranges on a shard.
struct AffectedIndex {
  const routing::IndexDefinition& index;
  const Collection& entries;
};
std::vector<AffectedIndex> find_affected_indexes(const Catalog& catalog, ShardId shard);

// For a shard that may have lost entries, or the deletion of documents: requires a new backfill of
// each index that it has a part in. Unless `is_forced`, one that has not begun suffices.
void invalidate_global_indexes(const Catalog& catalog, ShardId shard, bool is_forced,
                               CatalogChange& change);

}  // namespace waybill::config
