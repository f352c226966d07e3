#include "config/catalog/catalog.h"

#include <algorithm>

#include "config/catalog/migration_history.h"
#include "document/json.h"

namespace waybill::config {
namespace {

void add_to_indexes(Catalog& catalog, const Collection& collection) {
  if (collection.record.state() == CollectionRecord::RENAMING)
    catalog.renaming_names.insert(collection.get_name());
  if (collection.record.is_in_database_drop())
    catalog.database_drop_names.insert(collection.get_name());
  if (!collection.record.zone_ranges().empty()) catalog.zoned_names.insert(collection.get_name());
  for (const ShardId owner : collection.get_table().get_owners())
    catalog.range_counts[owner] += collection.get_table().get_range_count(owner);
}

void remove_from_indexes(Catalog& catalog, const Collection& collection) {
  catalog.renaming_names.erase(collection.get_name());
  catalog.database_drop_names.erase(collection.get_name());
  catalog.zoned_names.erase(collection.get_name());
  for (const ShardId owner : collection.get_table().get_owners())
    catalog.range_counts.at(owner) -= collection.get_table().get_range_count(owner);
}

void add_collection(Catalog& catalog, Collection collection) {
  add_to_indexes(catalog, collection);
  std::string name = collection.get_name();
  catalog.collections.emplace(std::move(name), std::move(collection));
}

void remove_collection(Catalog& catalog, const std::string& name,
                       std::vector<Collection>& removed) {
  auto entry = catalog.collections.extract(name);
  if (entry.empty()) return;
  remove_from_indexes(catalog, entry.mapped());
  removed.push_back(std::move(entry.mapped()));
}

}  // namespace

document::ShardKeyPattern Collection::parse_shard_key() const {
  return document::ShardKeyPattern::parse(document::DocumentView(record.metadata().shard_key()))
      .value();
}

std::string Collection::format_bound(std::string_view bound) const {
  const Result<std::string> decoded = parse_shard_key().decode_bound(bound);
  return decoded.ok() ? document::to_json(document::DocumentView(*decoded)) : to_hex(bound);
}

std::vector<Collection> Catalog::apply_change(const CatalogChange& change) {
  std::vector<Collection> removed;
  if (change.has_cluster()) cluster = change.cluster();
  collections.merge(staged_collections);
  for (const CollectionChange& changed : change.collections()) {
    const std::string& name = changed.record().metadata().name();
    if (!changed.renamed_from().empty()) {
      CHECK(collections.contains(changed.renamed_from()), "{} does not exist",
            changed.renamed_from());
      remove_collection(*this, changed.renamed_from(), removed);
      add_collection(*this, {changed.record(), removed.back().ranges.take_renamed(
                                                   changed.record().metadata(), changed.delta())});
      continue;
    }
    if (changed.delta().has_metadata()) {
      remove_collection(*this, name, removed);
      add_collection(*this, {changed.record(), RangeMap(changed.delta())});
      continue;
    }
    Collection& collection = collections.at(name);
    remove_from_indexes(*this, collection);
    collection.record = changed.record();
    if (changed.has_delta()) collection.ranges.apply_delta(changed.delta());
    add_to_indexes(*this, collection);
  }
  for (const auto& shard : change.shards()) shards[ShardId{shard.id()}] = shard;
  for (const auto& database : change.databases()) databases[database.name()] = database;
  for (const auto& migration : change.migrations()) {
    migrations[MigrationId{migration.description().id()}] = migration;
  }
  for (const auto& outcome : change.migration_outcomes()) {
    migration_outcomes[get_history_slot(outcome)] = outcome;
  }
  for (const auto& user : change.users()) users[user.name()] = user;

  for (const std::string& name : change.removed_collections())
    remove_collection(*this, name, removed);
  for (const std::uint32_t id : change.removed_shards()) shards.erase(ShardId{id});
  for (const std::string& name : change.removed_databases()) databases.erase(name);
  for (const std::uint64_t id : change.removed_migrations()) migrations.erase(MigrationId{id});
  for (const std::string& name : change.removed_users()) users.erase(name);
  if (cluster.staging_id() != 0 && shards.empty()) staged_collections.swap(collections);
  return removed;
}

const Collection* Catalog::find_collection(std::string_view name) const {
  const auto found = collections.find(name);
  return found == collections.end() ? nullptr : &found->second;
}

const Collection* Catalog::find_collection(std::string_view name, IncarnationId incarnation) const {
  const Collection* collection = find_collection(name);
  return collection != nullptr && collection->get_incarnation() == incarnation ? collection
                                                                               : nullptr;
}

std::vector<const Collection*> Catalog::list_zoned_collections() const {
  std::vector<const Collection*> zoned;
  for (const std::string& name : zoned_names) {
    const Collection* collection = find_collection(name);
    if (collection != nullptr && collection->is_visible()) zoned.push_back(collection);
  }
  return zoned;
}

Result<const Collection*> Catalog::resolve_collection(
    const messages::CollectionReference& reference) const {
  const Collection* collection =
      find_collection(reference.name(), IncarnationId{reference.incarnation()});
  if (collection == nullptr ||
      collection->record.metadata().key_version() != reference.key_version()) {
    return make_error(ErrorCode::stale_routing,
                      "collection {} is no longer incarnation {} with key version {}",
                      reference.name(), reference.incarnation(), reference.key_version());
  }
  return collection;
}

Result<const messages::ShardRecord*> Catalog::resolve_shard(std::string_view name) const {
  for (const auto& [id, shard] : shards) {
    if (shard.name() == name) return &shard;
  }
  return make_error(ErrorCode::shard_not_found, "shard '{}' does not exist", name);
}

const MigrationRecord* Catalog::find_migration(MigrationId id) const {
  const auto found = migrations.find(id);
  return found == migrations.end() ? nullptr : &found->second;
}

const MigrationRecord* Catalog::find_unfinished_migration(ShardId shard) const {
  for (const auto& [id, migration] : migrations) {
    if (std::ranges::count(migration.unfinished_shard_ids(), to_underlying(shard)) > 0) {
      return &migration;
    }
  }
  return nullptr;
}

std::size_t Catalog::count_owned_ranges(ShardId shard) const {
  const auto found = range_counts.find(shard);
  return found == range_counts.end() ? 0 : found->second;
}

std::vector<ShardId> Catalog::get_available_shards() const {
  std::vector<ShardId> available;
  for (const auto& [id, shard] : shards) {
    if (!shard.is_draining()) available.push_back(id);
  }
  return available;
}

}  // namespace waybill::config
