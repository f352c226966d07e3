#pragma once

#include <cstdint>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/catalog.pb.h"
#include "config/catalog/range_map.h"
#include "document/shard_key_pattern.h"
#include "messages/collection_metadata.h"
#include "messages/config.pb.h"
#include "runtime/scheduler.h"

namespace waybill::config {

inline constexpr std::uint32_t catalog_format_version = 1;

struct Collection {
  const std::string& get_name() const { return record.metadata().name(); }
  IncarnationId get_incarnation() const { return get_table().get_incarnation(); }
  const routing::RoutingTable& get_table() const { return ranges.get_table(); }
  bool is_active() const { return record.state() == CollectionRecord::ACTIVE; }
  bool is_visible() const {
    return record.state() != CollectionRecord::CREATING && !record.has_tombstones();
  }
  messages::CollectionReference make_reference() const {
    return messages::make_reference(record.metadata());
  }
  document::ShardKeyPattern parse_shard_key() const;
  // Returns an encoded bound as JSON, for messages.
  std::string format_bound(std::string_view bound) const;

  CollectionRecord record;
  RangeMap ranges;
};

// Collections by name. A pass over all of them takes too long for one turn of the loop, so
// recurring work uses a CollectionScan or one of the Catalog's indexes.
struct CollectionMap : std::map<std::string, Collection, std::less<>> {
  // Reports the pass as work, so that it takes time in the simulator too.
  const_iterator begin() const {
    if (scheduler != nullptr) scheduler->should_yield(size());
    return map::begin();
  }
  const_iterator end() const { return map::end(); }

  Scheduler* scheduler = nullptr;
};

// The committed catalog, except for the session marks, which stay on disk. Pointers into it are
// valid until the next change, so never across a suspension.
struct Catalog {
  // Returns the collections that the change has removed or replaced.
  std::vector<Collection> apply_change(const CatalogChange& change);

  const Collection* find_collection(std::string_view name) const;
  // Returns null unless `incarnation` is the name's current one.
  const Collection* find_collection(std::string_view name, IncarnationId incarnation) const;
  // Returns the entries of `collections` that belong to `database`.
  auto find_collections(const std::string& database) const {
    // '/' follows '.' in ASCII.
    return std::ranges::subrange(collections.lower_bound(database + '.'),
                                 collections.lower_bound(database + '/'));
  }
  // Returns the names of the database's collections that have is_in_database_drop.
  auto find_database_drop_names(const std::string& database) const {
    return std::ranges::subrange(database_drop_names.lower_bound(database + '.'),
                                 database_drop_names.lower_bound(database + '/'));
  }
  // Returns the entries of `collections` in the state RENAMING.
  auto find_renaming_collections() const {
    return renaming_names | std::views::transform([this](const std::string& name) -> const auto& {
             return *collections.find(name);
           });
  }
  // Returns the visible collections that have zone ranges.
  std::vector<const Collection*> list_zoned_collections() const;
  // Fails with stale_routing if the reference is outdated.
  Result<const Collection*> resolve_collection(
      const messages::CollectionReference& reference) const;
  // Fails with shard_not_found.
  Result<const messages::ShardRecord*> resolve_shard(std::string_view name) const;
  const MigrationRecord* find_migration(MigrationId id) const;
  // Returns the migration whose decision `shard` has not logged, or null.
  const MigrationRecord* find_unfinished_migration(ShardId shard) const;
  // In collections of any state.
  std::size_t count_owned_ranges(ShardId shard) const;
  // Returns the shards that are not draining.
  std::vector<ShardId> get_available_shards() const;

  ClusterRecord cluster;
  CollectionMap collections;
  // Has the collections instead while cluster.staging_id is set and `shards` is empty, so that
  // nothing uses a part of a recovered catalog.
  CollectionMap staged_collections;
  // Indexes of both. No staged collection is being renamed.
  std::set<std::string> renaming_names;
  std::set<std::string> database_drop_names;
  std::set<std::string> zoned_names;
  std::map<ShardId, std::size_t> range_counts;
  std::map<ShardId, messages::ShardRecord> shards;
  std::map<std::string, messages::DatabaseRecord, std::less<>> databases;
  std::map<MigrationId, MigrationRecord> migrations;
  // By get_history_slot.
  std::map<std::uint64_t, messages::MigrationOutcome> migration_outcomes;
  std::map<std::string, messages::UserRecord, std::less<>> users;
  // Not replicated: the shards whose primary did not answer this member's last request for it.
  std::set<ShardId> unreachable_shards;
};

}  // namespace waybill::config
