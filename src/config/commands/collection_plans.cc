#include "config/commands/collection_plans.h"

#include <algorithm>
#include <span>
#include <vector>

#include "config/commands/cluster_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "query/validation/collection_options.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

using document::ShardKeyPattern;
using routing::CollectionMetadata;

constexpr std::size_t default_hashed_ranges_per_shard = 2;
// Incarnations follow the time, so that a catalog that was lost or rolled back cannot allocate one
// under which a shard still stores documents. They stay below 2^53, which JSON numbers can hold.
constexpr std::uint64_t incarnations_per_second = 1 << 20;
// Well below the limit of a log entry.
constexpr std::size_t max_drop_bytes = 32 * mebibyte;

// A drop cannot be undone, and needs no index definition.
void omit_built_indexes(CatalogChange& change) {
  for (CollectionChange& dropped : *change.mutable_collections()) {
    CollectionRecord& record = *dropped.mutable_record();
    auto& indexes = *record.mutable_metadata()->mutable_indexes();
    indexes.DeleteSubrange(0, indexes.size() - static_cast<int>(record.building_index_count()));
    record.mutable_metadata()->clear_options();
    record.clear_rekeyed_metadata();
    record.clear_pending_metadata();
  }
}

// Returns a full map at the key version. The ranges between `split_keys` go to `owners` in
// contiguous blocks.
routing::RoutingDelta make_first_map(const CollectionMetadata& metadata,
                                     std::vector<std::string> split_keys,
                                     std::span<const ShardId> owners) {
  routing::RoutingDelta full_map;
  full_map.set_incarnation(metadata.incarnation());
  full_map.set_to_version(metadata.key_version());
  *full_map.mutable_metadata() = metadata;
  split_keys.emplace_back(document::key_space_max);
  std::string_view min = document::key_space_min;
  for (std::size_t index = 0; index < split_keys.size(); ++index) {
    const ShardId owner = owners[index * owners.size() / split_keys.size()];
    append_range(full_map, routing::RangeView{min, split_keys[index], owner,
                                              RoutingVersion{metadata.key_version()}});
    min = split_keys[index];
  }
  for (const ShardId owner : owners) {
    routing::ShardVersionRecord& record = *full_map.add_shard_versions();
    record.set_shard_id(to_underlying(owner));
    record.set_shard_version(metadata.key_version());
  }
  return full_map;
}

// The first of `owners` get the ranges.
void add_incarnation(const Catalog& catalog, CollectionMetadata metadata,
                     std::vector<std::string> split_keys, std::vector<ShardId> owners,
                     HybridTime now, CatalogChange& change) {
  // The creation would wait for such a shard. The balancer gives it ranges once it is back.
  const auto is_unreachable = [&](ShardId id) { return catalog.unreachable_shards.contains(id); };
  if (!split_keys.empty() && !std::ranges::all_of(owners, is_unreachable))
    std::erase_if(owners, is_unreachable);
  owners.resize(std::min(owners.size(), split_keys.size() + 1));

  metadata.set_incarnation(allocate_incarnation(catalog, now, change));
  metadata.set_key_version(1);
  CollectionChange& created = *change.add_collections();
  *created.mutable_delta() = make_first_map(metadata, std::move(split_keys), owners);
  CollectionRecord& record = *created.mutable_record();
  *record.mutable_metadata() = std::move(metadata);
  record.set_state(CollectionRecord::CREATING);
  record.set_creation_time(to_underlying(now));
  for (const ShardId owner : owners) record.add_named_shard_ids(to_underlying(owner));
}

// Without split keys, the database's primary shard owns the collection.
Plan start_incarnation(const Catalog& catalog, CollectionMetadata metadata,
                       std::vector<std::string> split_keys, HybridTime now) {
  RETURN_IF_ERROR(validate_collection_name(metadata.name()));
  RETURN_IF_ERROR(require_no_rename_to(catalog, metadata.name()));
  RETURN_IF_ERROR(require_no_database_drop(catalog, metadata.name()));
  RETURN_IF_ERROR(check_database_case(catalog, messages::get_database_part(metadata.name())));
  CatalogChange change;
  ASSIGN_OR_RETURN(
      const ShardId primary_shard,
      assign_primary_shard(catalog, messages::get_database_part(metadata.name()), change));
  std::vector<ShardId> owners = catalog.get_available_shards();
  std::ranges::rotate(owners, std::ranges::find(owners, primary_shard));
  add_incarnation(catalog, std::move(metadata), std::move(split_keys), std::move(owners), now,
                  change);
  return change;
}

Status set_shard_key(const ShardKeyPattern& pattern, bool is_unique, CollectionMetadata& metadata) {
  if (is_unique &&
      std::ranges::any_of(pattern.get_fields(), &ShardKeyPattern::KeyField::is_hashed)) {
    return make_error(ErrorCode::invalid_options, "a hashed shard key cannot be unique");
  }
  if (!metadata.collation().empty() &&
      !query::needs_index_entries(query::make_id_index(), pattern)) {
    return make_error(ErrorCode::bad_value,
                      "{} cannot be sharded by _id alone, because _id has its default collation",
                      metadata.name());
  }
  metadata.set_shard_key(std::string(pattern.get_document().bytes()));
  metadata.set_is_sharded(true);
  metadata.set_is_shard_key_unique(is_unique);
  return prepare_indexes_for_sharding(pattern, metadata);
}

Status check_range_count(const ShardKeyPattern& pattern, std::size_t range_count) {
  if (range_count > messages::max_initial_range_count) {
    return make_error(ErrorCode::invalid_options, "numInitialChunks is {}, but the limit is {}",
                      range_count, messages::max_initial_range_count);
  }
  if (range_count <= 1 || pattern.has_hashed_prefix()) return {};
  return make_error(ErrorCode::invalid_options,
                    "numInitialChunks={} needs a shard key whose first field is hashed; use split",
                    range_count);
}

std::vector<std::string> make_split_keys(const ShardKeyPattern& pattern, std::size_t range_count) {
  if (!pattern.has_hashed_prefix() || range_count <= 1) return {};
  return pattern.get_even_hash_bounds(range_count);
}

Plan start_sharded_incarnation(const Catalog& catalog, const ShardKeyPattern& pattern,
                               const messages::ShardCollectionRequest& request, HybridTime now) {
  CollectionMetadata metadata;
  metadata.set_name(request.name());
  metadata.set_collation(request.collation());
  RETURN_IF_ERROR(set_shard_key(pattern, request.is_unique(), metadata));
  std::size_t range_count = request.initial_range_count();
  if (range_count == 0) {
    range_count = default_hashed_ranges_per_shard * catalog.get_available_shards().size();
  }
  return start_incarnation(catalog, std::move(metadata), make_split_keys(pattern, range_count),
                           now);
}

}  // namespace

Status validate_collection_name(std::string_view name) {
  const std::size_t database_size = messages::get_database_part(name).size();
  if (database_size == 0 || database_size + 1 >= name.size() ||
      name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::invalid_namespace, "invalid collection name '{}'", name);
  }
  return {};
}

std::uint64_t allocate_incarnation(const Catalog& catalog, HybridTime now, CatalogChange& change) {
  ClusterRecord& cluster = edit_cluster(catalog, change);
  cluster.set_last_incarnation(std::max(cluster.last_incarnation() + 1,
                                        std::uint64_t{get_seconds(now)} * incarnations_per_second));
  return cluster.last_incarnation();
}

Status start_entry_collection(const Catalog& catalog, messages::GlobalIndexId id,
                              std::uint64_t required_backfill_number, HybridTime now,
                              CatalogChange& change) {
  std::vector<ShardId> owners = catalog.get_available_shards();
  if (owners.empty()) return make_error(ErrorCode::shard_not_found, "every shard is draining");
  CollectionMetadata metadata;
  metadata.set_name(messages::make_entry_collection_name(id));
  metadata.set_shard_key(std::string(ShardKeyPattern().get_document().bytes()));
  metadata.set_is_sharded(true);
  metadata.set_required_backfill_number(required_backfill_number);
  const std::size_t range_count = default_hashed_ranges_per_shard * owners.size();
  std::vector<std::string> split_keys;
  for (std::size_t index = 1; index < range_count; ++index) {
    std::string hash;
    append_big_endian(hash, std::uint64_t{UINT64_MAX / range_count * index});
    split_keys.push_back(messages::encode_entry_key(hash));
  }
  add_incarnation(catalog, std::move(metadata), std::move(split_keys), std::move(owners), now,
                  change);
  return {};
}

void start_drop(const Catalog& catalog, const Collection& collection, CatalogChange& change) {
  abort_migrations(catalog, collection, "the collection is being dropped", change);
  edit_collection(collection, change).mutable_record()->set_state(CollectionRecord::DROPPING);
}

Plan plan_creation(const Catalog& catalog, const std::string& name, HybridTime now,
                   std::string_view options, std::string_view collation) {
  const document::DocumentView requested(options);
  if (const Collection* collection = catalog.find_collection(name)) {
    if (!collection->is_visible() || collection->record.state() == CollectionRecord::DROPPING) {
      RETURN_IF_ERROR(require_active(*collection));
    }
    const document::DocumentView current(collection->record.metadata().options());
    if (options.empty() || (query::are_options_equivalent(current, requested) &&
                            collection->record.metadata().collation() == collation))
      return CatalogChange();
    return make_error(ErrorCode::namespace_exists, "{} exists with other options", name);
  }
  CollectionMetadata metadata;
  metadata.set_name(name);
  metadata.set_collation(std::string(collation));
  metadata.set_is_view(query::are_view_options(requested));
  if (!requested.empty()) metadata.set_options(std::string(options));
  metadata.set_shard_key(std::string(ShardKeyPattern().get_document().bytes()));
  return start_incarnation(catalog, std::move(metadata), {}, now);
}

Plan plan_sharding(const Catalog& catalog, const messages::ShardCollectionRequest& request,
                   HybridTime now, std::uint64_t& operation_id) {
  ASSIGN_OR_RETURN(const ShardKeyPattern pattern,
                   ShardKeyPattern::parse(document::DocumentView(request.shard_key())));
  RETURN_IF_ERROR(check_range_count(pattern, request.initial_range_count()));
  const Collection* collection = catalog.find_collection(request.name());
  if (collection == nullptr) return start_sharded_incarnation(catalog, pattern, request, now);

  const CollectionRecord& record = collection->record;
  // The failure of the same re-keying is this request's too.
  if (record.state() == CollectionRecord::REKEYING &&
      record.rekeyed_metadata().shard_key() == pattern.get_document().bytes() &&
      record.rekeyed_metadata().is_shard_key_unique() == request.is_unique()) {
    operation_id = record.operation_id();
  }
  RETURN_IF_ERROR(require_active(*collection));
  CatalogChange change;
  RETURN_IF_ERROR(messages::refuse_view(record.metadata()));
  if (record.metadata().is_sharded()) {
    if (collection->parse_shard_key() == pattern &&
        messages::enforces_unique_shard_key(record.metadata()) == request.is_unique()) {
      return change;
    }
    return make_error(ErrorCode::already_initialized,
                      "collection {} is already sharded with another key or other options",
                      request.name());
  }
  RETURN_IF_ERROR(check_operation_outcome(*collection, operation_id));
  CollectionMetadata metadata = record.metadata();
  RETURN_IF_ERROR(set_shard_key(pattern, request.is_unique(), metadata));
  metadata.set_key_version(to_underlying(collection->get_table().get_version()) + 1);
  CollectionRecord& rekeying =
      start_operation(catalog, *collection, CollectionRecord::REKEYING, change);
  *rekeying.mutable_rekeyed_metadata() = std::move(metadata);
  operation_id = rekeying.operation_id();
  rekeying.set_initial_range_count(request.initial_range_count());
  rekeying.set_range_count_operation_id(operation_id);
  return change;
}

Plan add_origin(Plan plan, const Collection* existing, const messages::BackupOrigin& origin) {
  if (!plan.ok() || origin.backup_time() == 0) return plan;
  if (existing != nullptr)
    RETURN_IF_ERROR(
        messages::check_origin(existing->get_name(), existing->record.origin(), origin));
  for (CollectionChange& collection : *plan->mutable_collections()) {
    if (collection.record().state() == CollectionRecord::CREATING)
      *collection.mutable_record()->mutable_origin() = origin;
  }
  return plan;
}

Plan plan_drop(const Catalog& catalog, const messages::DropCollectionRequest& request) {
  // The target that a rename replaces is listed until the rename is complete.
  for (const auto& [name, source] : catalog.find_renaming_collections()) {
    const messages::CollectionSummary* replaced = find_replaced_collection(source.record);
    if (replaced != nullptr && replaced->metadata().incarnation() == request.incarnation())
      RETURN_IF_ERROR(require_active(source));
  }
  CatalogChange change;
  const Collection* collection =
      catalog.find_collection(request.name(), IncarnationId{request.incarnation()});
  if (collection == nullptr || collection->record.has_tombstones()) return change;
  if (collection->record.state() == CollectionRecord::DROPPING) {
    return make_deferral("a shard has not confirmed the drop of {}", request.name());
  }
  if (collection->record.state() == CollectionRecord::RENAMING)
    RETURN_IF_ERROR(require_active(*collection));
  start_drop(catalog, *collection, change);
  return change;
}

Plan plan_database_drop(const Catalog& catalog, const std::string& database,
                        IncarnationId last_incarnation) {
  CatalogChange change;
  // A rename into the database must not end during its drop.
  for (const auto& [name, source] : catalog.find_renaming_collections()) {
    if (messages::get_database_part(source.record.rekeyed_metadata().name()) == database &&
        source.get_incarnation() <= last_incarnation) {
      RETURN_IF_ERROR(require_active(source));
    }
  }
  const Collection* dropping = nullptr;
  for (const auto& [name, collection] : catalog.find_collections(database)) {
    const CollectionRecord::State state = collection.record.state();
    // Nobody has seen a collection that is being created, so its creation follows the drop.
    if (collection.get_incarnation() > last_incarnation || state == CollectionRecord::CREATING) {
      continue;
    }
    if (state == CollectionRecord::RENAMING) RETURN_IF_ERROR(require_active(collection));
    if (collection.record.has_tombstones() || collection.record.is_in_database_drop()) {
      dropping = &collection;
    } else {
      start_drop(catalog, collection, change);
      change.mutable_collections()->rbegin()->mutable_record()->set_is_in_database_drop(true);
    }
  }
  if (change.ByteSizeLong() > max_drop_bytes) omit_built_indexes(change);
  if (!change.collections().empty()) return change;
  if (dropping != nullptr) RETURN_IF_ERROR(require_active(*dropping));
  if (is_database_empty(catalog, database)) change.add_removed_databases(database);
  return change;
}

Status require_no_database_drop(const Catalog& catalog, std::string_view collection_name) {
  const std::string database(messages::get_database_part(collection_name));
  if (catalog.find_database_drop_names(database).empty()) return {};
  return make_deferral("database {} is being dropped", database);
}

void remove_dropped_collection(const Catalog& catalog, const Collection& dropped,
                               CatalogChange& change) {
  change.add_removed_collections(dropped.get_name());
  if (!dropped.record.is_in_database_drop()) return;
  const std::string database(messages::get_database_part(dropped.get_name()));
  const auto is_removed = [&](const std::string& name) {
    return std::ranges::count(change.removed_collections(), name) > 0;
  };
  // Drops tend to finish in the order of their names.
  if (!std::ranges::all_of(catalog.find_database_drop_names(database) | std::views::reverse,
                           is_removed))
    return;
  if (std::ranges::all_of(catalog.find_collections(database) | std::views::keys, is_removed)) {
    change.add_removed_databases(database);
  } else {
    change.add_emptied_databases(database);
  }
}

bool is_database_empty(const Catalog& catalog, const std::string& database) {
  return catalog.databases.contains(database) && catalog.find_collections(database).empty();
}

CatalogChange finish_rekeying(const Collection& collection,
                              const std::optional<messages::WriteError>& error) {
  CatalogChange change;
  CollectionChange& changed = edit_collection(collection, change);
  CollectionRecord& record = *changed.mutable_record();
  record.set_state(CollectionRecord::ACTIVE);
  record.clear_rekeyed_metadata();
  const CollectionMetadata& rekeyed = collection.record.rekeyed_metadata();
  if (error) {
    *record.mutable_operation_error() = *error;
    return change;
  }
  *record.mutable_metadata() = rekeyed;
  routing::RoutingDelta& full_map = *changed.mutable_delta();
  const bool has_range_count = record.range_count_operation_id() == record.operation_id();
  full_map = make_first_map(
      rekeyed,
      make_split_keys(ShardKeyPattern::parse(document::DocumentView(rekeyed.shard_key())).value(),
                      has_range_count ? record.initial_range_count() : 0),
      collection.get_table().get_owners());
  // Former owners keep their versions. A later record overrides an earlier one.
  const routing::ShardVersionRecord owner_version = full_map.shard_versions(0);
  full_map.clear_shard_versions();
  collection.get_table().add_shard_versions_since(RoutingVersion{}, full_map);
  *full_map.add_shard_versions() = owner_version;
  return change;
}

}  // namespace waybill::config
