#include "backup/archive/catalog_replay.h"

#include "config/commands/index_plans.h"
#include "messages/global_index.h"
#include "routing/routing_delta.h"

namespace waybill::backup {

CatalogReplay::CatalogReplay(const Manifest& manifest)
    : config_set_id_(manifest.config_set_id()),
      cluster_uuid_(manifest.cluster_uuid()),
      unfinished_drops_(manifest.unfinished_drops().begin(), manifest.unfinished_drops().end()),
      database_names_(manifest.database_names().begin(), manifest.database_names().end()) {
  for (const CollectionBackup& backup : manifest.collections()) {
    Collection& collection = collections_[backup.metadata().incarnation()];
    collection.backup = backup;
    collection.backup.clear_files();
    collection.backup.clear_ranges();
    for (const RangeSummary& range : backup.ranges()) collection.bounds.insert(range.min());
  }
  for (const messages::ShardRecord& shard : manifest.shards()) {
    shards_.push_back({shard, HybridTime{manifest.time()}});
  }
  for (const messages::UserRecord& user : manifest.users()) users_[user.name()] = user;
}

Status CatalogReplay::apply_change(const messages::Change& change) {
  if (change.kind() != messages::Change::CATALOG) return {};
  const HybridTime time{change.time()};
  config::CatalogChange entry;
  if (!entry.ParseFromString(change.document())) {
    return make_error(ErrorCode::corruption, "an archived catalog change is malformed");
  }
  for (const config::CollectionChange& changed : entry.collections()) {
    if (messages::is_entry_collection(changed.record().metadata().name())) continue;
    RETURN_IF_ERROR(apply_collection(changed, time));
  }
  for (const auto& database : entry.databases()) database_names_.insert(database.name());
  for (const std::string& name : entry.removed_databases()) database_names_.erase(name);
  for (const messages::UserRecord& user : entry.users()) users_[user.name()] = user;
  for (const std::string& name : entry.removed_users()) users_.erase(name);
  for (const messages::ShardRecord& record : entry.shards()) {
    const auto has_record = [&](const Shard& shard) { return shard.record.id() == record.id(); };
    if (std::ranges::none_of(shards_, has_record)) shards_.push_back({record, time});
  }
  for (Shard& shard : shards_) {
    if (std::ranges::count(entry.removed_shards(), shard.record.id()) > 0) shard.end_time = time;
    if (!shard.reset_time && std::ranges::count(entry.lost_shards(), shard.record.id()) > 0)
      shard.reset_time = time;
  }
  return {};
}

Status CatalogReplay::apply_collection(const config::CollectionChange& change, HybridTime time) {
  const config::CollectionRecord& record = change.record();
  const std::uint64_t incarnation = record.metadata().incarnation();
  const bool is_known = collections_.contains(incarnation);
  if (record.has_tombstones() || (record.state() != config::CollectionRecord::DROPPING &&
                                  record.state() != config::CollectionRecord::RENAMING)) {
    unfinished_drops_.erase(incarnation);
  }
  if (record.has_tombstones()) {
    if (!is_known && !record.is_rename_target())
      omitted_drops_[incarnation] = record.metadata().name();
    // Clients see a rename's target until the rename replaces it.
    if (!record.is_rename_target()) collections_.erase(incarnation);
    return {};
  }
  // A backup omits a collection whose drop had begun, and a drop's record may lack its definitions.
  if (record.state() == config::CollectionRecord::DROPPING) return {};
  // A backup may hold a rename as complete that the catalog then postpones.
  if (is_known && record.state() == config::CollectionRecord::RENAMING &&
      collections_.at(incarnation).backup.metadata().name() == record.rekeyed_metadata().name()) {
    return {};
  }
  // A rename may replace another collection.
  std::erase_if(collections_, [&](const auto& entry) {
    return entry.first != incarnation &&
           entry.second.backup.metadata().name() == record.metadata().name();
  });
  Collection& collection = collections_[incarnation];
  CollectionBackup& backup = collection.backup;
  // A rename raises key_version too, but the documents keep their keys.
  const bool has_new_map = backup.metadata().key_version() != record.metadata().key_version();
  if (is_known && backup.metadata().shard_key() != record.metadata().shard_key()) {
    collection.rekey_time = time;
  }
  *backup.mutable_metadata() = config::get_built_metadata(record);
  backup.set_is_balancing_disabled(record.is_balancing_disabled());
  *backup.mutable_zone_ranges() = record.zone_ranges();
  if (has_new_map && change.renamed_from().empty()) collection.bounds = {std::string()};
  for (const routing::RangeRun& run : change.delta().runs()) {
    for (int index = 0; index < run.shard_ids_size(); ++index) {
      const routing::RangeView range = routing::get_range(run, index);
      std::set<std::string>& bounds = collection.bounds;
      bounds.erase(std::next(bounds.emplace(range.min).first),
                   bounds.lower_bound(std::string(range.max)));
    }
  }
  return {};
}

Manifest CatalogReplay::make_manifest(HybridTime time) const {
  Manifest manifest;
  manifest.set_time(to_underlying(time));
  manifest.set_config_set_id(config_set_id_);
  manifest.set_cluster_uuid(cluster_uuid_);
  for (const Shard& shard : shards_) {
    if (!shard.end_time) *manifest.add_shards() = shard.record;
  }
  manifest.set_shard_count(manifest.shards_size());
  for (const std::string& name : database_names_) manifest.add_database_names(name);
  for (const auto& [name, user] : users_) *manifest.add_users() = user;
  return manifest;
}

}  // namespace waybill::backup
