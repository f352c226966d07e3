#include "shard/ownership/catalog.h"

namespace waybill::shard {

bool has_deferred_indexes(const CollectionRecord& record) {
  const std::uint64_t deferred_version = record.deferred_metadata().index_version();
  const std::uint64_t version = record.metadata().index_version();
  return record.has_deferred_metadata() &&
         (version < deferred_version ||
          (version == deferred_version && !record.building_index_ids().empty()));
}

Catalog::Catalog(Runtime& runtime)
    : locks_(runtime),
      changed_(runtime),
      lost_collection_count_(runtime.get_metrics().get_gauge(
          "waybill_lost_collections", "Collections that have lost ranges on this shard.")) {}

const Collection* Catalog::find_collection(IncarnationId incarnation) const {
  const auto found = collections_.find(incarnation);
  return found == collections_.end() ? nullptr : &found->second;
}

const Collection* Catalog::find_latest_collection(IncarnationId incarnation) const {
  if (moved_collection_ && moved_collection_->schema->incarnation == incarnation) {
    return &*moved_collection_;
  }
  return find_collection(incarnation);
}

const KeyInterval* Catalog::find_fence(IncarnationId incarnation, bool is_write) const {
  if (is_write && paused_incarnations_.contains(incarnation)) return &all_keys_;
  // While a fence is applied, a pending one covers all keys.
  if (pending_fence_ && pending_fence_->incarnation == incarnation)
    return &pending_fence_->interval;
  if (applied_fence_ && applied_fence_->incarnation == incarnation)
    return &applied_fence_->interval;
  return nullptr;
}

Status Catalog::apply_mutations(std::span<const Mutation> mutations) {
  bool is_changed = false;
  for (const Mutation& mutation : mutations) {
    if (!mutation.key.starts_with(catalog_tag)) continue;
    RETURN_IF_ERROR(apply_mutation(mutation));
    is_changed = true;
  }
  if (is_changed) end_pending_change();
  return {};
}

Status Catalog::apply_mutation(const Mutation& mutation) {
  const std::string& key = mutation.key;
  // Only a tombstone removes a range of the catalog: the intervals of the collection it erases.
  if (mutation.kind == MutationKind::remove_range) return {};
  if (key.starts_with(owned_interval_tag)) {
    const auto [incarnation, min] = split_key(owned_interval_tag, key);
    IntervalSet& owned = collections_.at(incarnation).owned;
    if (mutation.value) {
      owned.insert_stored(min, *mutation.value);
    } else {
      owned.remove_stored(min);
    }
    return {};
  }
  if (key.starts_with(collection_tag)) {
    return apply_collection(split_key(collection_tag, key).incarnation, *mutation.value);
  }
  if (key.starts_with(user_tag)) return users_.apply_mutation(mutation);
  if (key == migration_key) return apply_migration(*mutation.value);
  if (key == config_set_id_key) {
    config_set_id_ = load_little_endian<std::uint64_t>(mutation.value->data());
    ASSIGN_OR_RETURN(const ConfigRecord record,
                     parse_record<ConfigRecord>(
                         std::string_view(*mutation.value).substr(sizeof(config_set_id_))));
    confirmed_term_ = record.confirmed_term();
    has_catalog_version_ = record.catalog_version() != 0;
    recovered_sets_ = record.recovered_sets();
    listed_shards_.clear();
    for (const messages::ShardRecord& shard : record.shard_list().shards()) {
      if (shard.set_id() != 0) listed_shards_[shard.set_id()] = shard;
    }
    const messages::ShardRecord& config = record.shard_list().config_service();
    if (config.set_id() != 0) listed_shards_[config.set_id()] = config;
    return {};
  }
  if (key == logged_time_key) {
    logged_time_ms_ = load_little_endian<std::int64_t>(mutation.value->data());
    return {};
  }
  return make_error(ErrorCode::unsupported_format, "unknown catalog key 0x{}", to_hex(key));
}

Status Catalog::apply_collection(IncarnationId incarnation, std::string_view value) {
  ASSIGN_OR_RETURN(CollectionRecord record, parse_record<CollectionRecord>(value));
  if (const Collection* former = find_collection(incarnation); former && !former->lost.empty())
    lost_collection_count_.add_value(-1);
  if (record.is_dropped()) {
    collections_.erase(incarnation);
    tombstones_.insert(incarnation);
    return {};
  }
  Collection& collection = collections_[incarnation];
  const routing::CollectionMetadata& previous = collection.record.metadata();
  if (!collection.schema || previous.key_version() != record.metadata().key_version() ||
      previous.index_version() != record.metadata().index_version()) {
    ASSIGN_OR_RETURN(std::shared_ptr<const Schema> schema, Schema::compile(record.metadata()));
    if (collection.schema) schema->indexes.inherit_use_counts(collection.schema->indexes);
    collection.schema = std::move(schema);
  }
  collection.lost = {};
  collection.lost.apply_edit({.inserted = decode_intervals(record.lost_ranges().intervals())});
  if (!collection.lost.empty()) lost_collection_count_.add_value(1);
  collection.record = std::move(record);
  return {};
}

Status Catalog::apply_migration(std::string_view value) {
  ASSIGN_OR_RETURN(migration_, parse_record<MigrationRecord>(value));
  applied_fence_.reset();
  if (migration_.phase() == MigrationRecord::FENCED) {
    applied_fence_ = {IncarnationId{migration_.incarnation()},
                      decode_interval(migration_.interval())};
  }
  return {};
}

void Catalog::clear() {
  collections_.clear();
  lost_collection_count_.set_value(0);
  tombstones_.clear();
  users_ = {};
  migration_.Clear();
  logged_time_ms_ = 0;
  config_set_id_ = 0;
  has_catalog_version_ = false;
  listed_shards_.clear();
  recovered_sets_.Clear();
  confirmed_term_ = unlogged_term_ = 0;
  applied_fence_.reset();
  end_pending_change();
}

const messages::ShardRecord* Catalog::find_listed_shard(std::uint64_t set_id) const {
  const auto found = listed_shards_.find(set_id);
  return found == listed_shards_.end() ? nullptr : &found->second;
}

bool Catalog::is_omitted_by_recovery(std::uint64_t set_id) const {
  return set_id != 0 && !recovered_sets_.set_ids().empty() &&
         recovered_sets_.config_set_id() == config_set_id_ &&
         std::ranges::count(recovered_sets_.set_ids(), set_id) == 0;
}

void Catalog::end_pending_change() {
  has_pending_change_ = false;
  pending_fence_.reset();
  moved_collection_.reset();
  changed_.notify_all();
}

void Catalog::block_requests(IncarnationId incarnation, KeyInterval interval) {
  pending_fence_ = {incarnation, std::move(interval)};
}

void Catalog::anticipate_move(Collection collection) {
  moved_collection_ = std::move(collection);
  changed_.notify_all();
}

void Catalog::set_unlogged_confirmation(std::uint64_t term) {
  unlogged_term_ = term;
  changed_.notify_all();
}

void Catalog::set_writes_paused(IncarnationId incarnation, bool is_paused) {
  if (is_paused) {
    paused_incarnations_.insert(incarnation);
  } else {
    paused_incarnations_.erase(incarnation);
  }
  changed_.notify_all();
}

}  // namespace waybill::shard
