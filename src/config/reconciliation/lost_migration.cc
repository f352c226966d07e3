#include "config/reconciliation/lost_migration.h"

#include <algorithm>
#include <map>

#include "config/reconciliation/desired_shard.h"
#include "messages/interval_sets.h"

namespace waybill::config {
namespace {

using messages::ShardCatalog;

bool owns_expected_intervals(const Collection& collection, ShardId shard,
                             const ShardCatalog::Collection& part) {
  return describe_desired_collection(collection, shard).owned_intervals ==
         messages::decode_interval_set(part.owned_intervals());
}

// The catalog raises a shard version only after the shard has logged a fence, a prepared copy or
// that version, except when it reverts a rename.
bool lacks_version(const Collection& collection, ShardId shard,
                   const ShardCatalog::Collection& part) {
  const std::uint64_t version = to_underlying(collection.get_table().get_shard_version(shard));
  // The shard has lost the migrations of its removal, and has been added again.
  if (version == 0) return !part.owned_intervals().empty();
  return version > part.shard_version() &&
         (collection.record.state() != CollectionRecord::RENAMING ||
          !owns_expected_intervals(collection, shard, part));
}

}  // namespace

bool lacks_migration(const Catalog& catalog, ShardId shard, const ShardCatalog& state) {
  if (state.has_migration()) return false;
  std::map<IncarnationId, const ShardCatalog::Collection*> parts;
  for (const ShardCatalog::Collection& part : state.collections())
    parts[IncarnationId{part.metadata().incarnation()}] = &part;
  return std::ranges::any_of(catalog.collections, [&](const auto& entry) {
    const Collection& collection = entry.second;
    // A running drop may already have removed the part.
    if (!collection.is_visible() || collection.record.state() == CollectionRecord::DROPPING)
      return false;
    const auto part = parts.find(collection.get_incarnation());
    return lacks_version(
        collection, shard,
        part == parts.end() ? ShardCatalog::Collection::default_instance() : *part->second);
  });
}

}  // namespace waybill::config
