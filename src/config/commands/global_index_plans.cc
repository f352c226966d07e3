#include "config/commands/global_index_plans.h"

#include "config/commands/index_plans.h"

namespace waybill::config {

const Collection* find_entry_collection(const Catalog& catalog,
                                        const routing::CollectionMetadata& metadata,
                                        const routing::IndexDefinition& index) {
  return catalog.find_collection(
      messages::make_entry_collection_name({IncarnationId{metadata.incarnation()}, index.id()}));
}

bool has_settled_entry_collections(const Catalog& catalog,
                                   const routing::CollectionMetadata& metadata) {
  std::ptrdiff_t count = 0;
  for (const routing::IndexDefinition& index : metadata.indexes()) {
    if (!is_global(index)) continue;
    const Collection* const entries = find_entry_collection(catalog, metadata, index);
    if (entries == nullptr || !entries->is_visible()) return false;
    ++count;
  }
  const std::string prefix =
      messages::make_entry_collection_prefix(IncarnationId{metadata.incarnation()});
  return std::ranges::distance(find_entry_collections(catalog, prefix)) == count;
}

void set_required_backfill(const Catalog& catalog, const Collection& entries, std::uint64_t number,
                           CatalogChange& change) {
  CollectionRecord& record =
      entries.is_active() ? start_operation(catalog, entries, CollectionRecord::INDEXING, change)
                          : *edit_collection(entries, change).mutable_record();
  routing::CollectionMetadata& metadata = *record.mutable_metadata();
  metadata.set_required_backfill_number(number);
  metadata.set_index_version(metadata.index_version() + 1);
}

std::vector<AffectedIndex> find_affected_indexes(const Catalog& catalog, ShardId shard) {
  std::vector<AffectedIndex> affected;
  if (find_entry_collections(catalog).empty()) return affected;
  for (const auto& [name, collection] : catalog.collections) {
    const routing::CollectionMetadata& metadata = collection.record.metadata();
    for (const routing::IndexDefinition& index : metadata.indexes()) {
      const Collection* const entries =
          is_global(index) ? find_entry_collection(catalog, metadata, index) : nullptr;
      if (entries == nullptr || entries->record.state() == CollectionRecord::DROPPING ||
          (collection.get_table().get_range_count(shard) == 0 &&
           entries->get_table().get_range_count(shard) == 0)) {
        continue;
      }
      affected.push_back({index, *entries});
    }
  }
  return affected;
}

void invalidate_global_indexes(const Catalog& catalog, ShardId shard, bool is_forced,
                               CatalogChange& change) {
  for (const auto& [index, entries] : find_affected_indexes(catalog, shard)) {
    const std::uint64_t required = entries.record.metadata().required_backfill_number();
    if (required > index.backfill_number() && !is_forced) continue;
    set_required_backfill(catalog, entries, std::max(required, index.backfill_number()) + 1,
                          change);
  }
}

}  // namespace waybill::config
