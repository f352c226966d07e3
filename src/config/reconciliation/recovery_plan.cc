#include "config/reconciliation/recovery_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "config/reconciliation/move_history.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

using document::KeyInterval;
using messages::ShardCatalog;
using routing::CollectionMetadata;

// Splits and merges raise routing versions, and index changes take operation identifiers, without
// the shards logging either. Fewer than this many are assumed since the last one that they did.
constexpr std::uint64_t unlogged_change_margin = 1 << 20;

KeyInterval to_interval(const messages::Interval& interval) {
  return {interval.min(), interval.max()};
}

// One shard's part in one incarnation, after its migration is decided.
struct Part {
  std::size_t shard_index;
  const ShardCatalog::Collection& collection;
  std::vector<KeyInterval> owned;

  // The options that the shard has, or will have when its repair has ended.
  const CollectionMetadata& get_metadata() const {
    return collection.has_deferred_metadata() ? collection.deferred_metadata()
                                              : collection.metadata();
  }
  bool is_building_index() const {
    return !collection.has_deferred_metadata() && !collection.building_index_ids().empty();
  }
};

// True if `other` owns keys of `migration`, or has prepared to own them in a later migration.
bool has_claim(const ShardCatalog& other, const ShardCatalog::Migration& migration) {
  const auto overlaps = [interval = to_interval(migration.interval())](const auto& owned) {
    return interval.overlaps(to_interval(owned));
  };
  const ShardCatalog::Migration& later = other.migration();
  if (later.is_prepared() && later.id() > migration.id() &&
      later.incarnation() == migration.incarnation() && overlaps(later.interval())) {
    return true;
  }
  return std::ranges::any_of(other.collections(), [&](const auto& collection) {
    return collection.metadata().incarnation() == migration.incarnation() &&
           std::ranges::any_of(collection.owned_intervals(), overlaps);
  });
}

// A move that neither shard has logged as committed has accepted no write, so it can be aborted
// whatever the lost catalog said.
bool is_committed(std::span<const ShardCatalog> shards, const ShardCatalog& shard) {
  const ShardCatalog::Migration& migration = shard.migration();
  const bool is_claimed = std::ranges::any_of(shards, [&](const ShardCatalog& other) {
    return &other != &shard && has_claim(other, migration);
  });
  return migration.is_fenced() ? is_claimed : migration.is_prepared() && !is_claimed;
}

std::vector<KeyInterval> apply_move(std::vector<KeyInterval> owned,
                                    const ShardCatalog::Migration& migration) {
  const KeyInterval moved = to_interval(migration.interval());
  if (!migration.is_fenced()) {
    owned.push_back(moved);
    return owned;
  }
  std::vector<KeyInterval> remaining;
  for (const KeyInterval& interval : owned) {
    remaining.push_back({interval.min, std::min(interval.max, moved.min)});
    remaining.push_back({std::max(interval.min, moved.max), interval.max});
  }
  std::erase_if(remaining, [](const KeyInterval& interval) { return interval.empty(); });
  return remaining;
}

bool has_built_index(const Part& part, std::uint64_t index_id) {
  const auto& indexes = part.get_metadata().indexes();
  return std::ranges::count(indexes, index_id, &routing::IndexDefinition::id) > 0 &&
         (!part.is_building_index() ||
          std::ranges::count(part.collection.building_index_ids(), index_id) == 0);
}

// By the identifier of their config service.
std::map<std::uint64_t, const messages::ShardList*> find_latest_lists(
    std::span<const ShardCatalog> shards) {
  // The versions of different config services cannot be compared.
  std::map<std::uint64_t, const messages::ShardList*> latest_lists;
  for (const ShardCatalog& shard : shards) {
    const messages::ShardList*& latest = latest_lists[shard.shard_list().config_set_id()];
    if (latest == nullptr || latest->version() < shard.shard_list().version())
      latest = &shard.shard_list();
  }
  return latest_lists;
}

bool owns_ranges(const ShardCatalog& shard) {
  return std::ranges::any_of(shard.collections(), [](const ShardCatalog::Collection& collection) {
    return !collection.owned_intervals().empty();
  });
}

Error make_missing_shard_error(const messages::ShardRecord& shard) {
  std::vector<std::string> addresses;
  for (const messages::ShardMember& member : shard.members()) addresses.push_back(member.address());
  return make_error(ErrorCode::illegal_operation,
                    "the cluster also had {0} with id={1:016x}, which is not among these shards. "
                    "Name every shard, this one with --shard {0}/{2}; or pass --discard {0} if its "
                    "data is lost too",
                    shard.name(), shard.set_id(), fmt::join(addresses, ","));
}

// Returns the last list of the last config service. Requires a shard.
const messages::ShardList& find_last_list(std::span<const ShardCatalog> shards) {
  const auto get_rank = [](const ShardCatalog& shard) {
    const messages::ShardList& list = shard.shard_list();
    return std::pair(list.former_config_set_ids_size(), list.version());
  };
  return std::ranges::max_element(shards, {}, get_rank)->shard_list();
}

struct ShardIds {
  // Parallel to the shards' catalogs.
  std::vector<std::uint32_t> ids;
  std::uint32_t last_id = 0;
};

// Transactions, recovery tokens and the shards' routing tables name shards by their identifiers. So
// each listed shard keeps its own, and none is used again.
ShardIds assign_shard_ids(std::span<const ShardCatalog> shards) {
  ShardIds assigned;
  for (const ShardCatalog& shard : shards) {
    assigned.last_id = std::max(assigned.last_id, shard.shard_list().last_shard_id());
    for (const messages::ShardRecord& listed : shard.shard_list().shards())
      assigned.last_id = std::max(assigned.last_id, listed.id());
  }
  for (const ShardCatalog& shard : shards) {
    const auto& records = find_last_list(shards).shards();
    const auto listed =
        std::ranges::find(records, shard.shard().name(), &messages::ShardRecord::name);
    const bool is_listed = listed != records.end() && listed->id() != 0;
    assigned.ids.push_back(is_listed ? listed->id() : ++assigned.last_id);
  }
  return assigned;
}

class RecoveryPlanner {
 public:
  RecoveryPlanner(const ClusterRecord& cluster, std::span<const ShardCatalog> shards)
      : shards_(shards),
        shard_ids_(assign_shard_ids(shards)),
        version_(cluster.recovery_version()),
        cluster_(*plan_.change.mutable_cluster() = cluster) {
    plan_.shards.resize(shards.size());
    // Ends the change streams that began under the former config service.
    plan_.change.add_lost_shards(0);
    cluster_.set_is_balancer_enabled(false);
    cluster_.set_last_shard_id(shard_ids_.last_id);
    cluster_.set_shards_version(cluster.shards_version() + 1);
    for (std::size_t index = 0; index < shards.size(); ++index) add_shard(index);
  }

  Result<RecoveryPlan> finish(std::span<const std::string> discarded_names) && {
    RETURN_IF_ERROR(discard_missing_shards(discarded_names));
    for (const auto& [incarnation, parts] : parts_) {
      cluster_.set_last_incarnation(std::max(cluster_.last_incarnation(), incarnation));
      // Shards without ranges hear of no change. Among owners, a rename may be half done.
      CollectionMetadata metadata =
          std::ranges::max_element(parts, {}, [](const Part& part) {
            return std::tuple(!part.owned.empty(), part.collection.metadata().key_version(),
                              part.get_metadata().index_version());
          })->get_metadata();
      if (!dropped_.contains(incarnation)) complete_rename(metadata);
      const std::string& name = metadata.name();
      const bool is_discarded = std::ranges::count(discarded_names, name) > 0;
      const bool has_owner =
          std::ranges::any_of(parts, [](const Part& part) { return !part.owned.empty(); });
      if (dropped_.contains(incarnation)) {
        plan_.notices.push_back(fmt::format("{} was being dropped; the drop is complete.", name));
      } else if (!has_owner && !cluster_.discarded_shard_names().empty()) {
        plan_.notices.push_back(
            fmt::format("A collection that was once named {} had all its ranges on "
                        "the discarded shards.",
                        name));
      } else if (is_discarded && !make_map(metadata, parts).ok()) {
        plan_.notices.push_back(fmt::format("{} is discarded.", name));
      } else {
        RETURN_IF_ERROR(add_collection(metadata, parts));
        if (is_discarded) plan_.notices.push_back(fmt::format("The intact {} is kept.", name));
      }
    }
    for (DesiredShard& shard : plan_.shards) shard.last_incarnation = cluster_.last_incarnation();
    add_zones();
    return std::move(plan_);
  }

 private:
  void add_zones() {
    if (shards_.empty()) return;
    const messages::ShardList& list = find_last_list(shards_);
    for (messages::ShardRecord& shard : *plan_.change.mutable_shards()) {
      const auto listed =
          std::ranges::find(list.shards(), shard.name(), &messages::ShardRecord::name);
      if (listed != list.shards().end()) *shard.mutable_zones() = listed->zones();
    }
    std::map<std::uint64_t, const messages::ShardList::CollectionZones*> zones_by_incarnation;
    for (const auto& zones : list.collection_zones())
      zones_by_incarnation[zones.incarnation()] = &zones;
    for (CollectionChange& collection : *plan_.change.mutable_collections()) {
      const auto zones = zones_by_incarnation.find(collection.record().metadata().incarnation());
      if (zones != zones_by_incarnation.end())
        *collection.mutable_record()->mutable_zone_ranges() = zones->second->ranges();
    }
  }

  Status discard_missing_shards(std::span<const std::string> discarded_names) {
    for (const messages::ShardRecord& shard : find_missing_shards(shards_)) {
      if (std::ranges::count(discarded_names, shard.name()) == 0)
        return make_missing_shard_error(shard);
      cluster_.add_discarded_shard_names(shard.name());
      plan_.notices.push_back(
          fmt::format("{} is discarded, with the collections that only it held.", shard.name()));
    }
    return {};
  }

  // The drop of its target has decided a rename.
  void complete_rename(CollectionMetadata& metadata) {
    for (const auto& [config_set_id, list] : find_latest_lists(shards_)) {
      for (const messages::ShardList::PendingRename& rename : list->pending_renames()) {
        if (rename.incarnation() != metadata.incarnation() ||
            rename.key_version() != metadata.key_version() ||
            !dropped_.contains(rename.replaced_incarnation())) {
          continue;
        }
        plan_.notices.push_back(fmt::format("{} was being renamed to {}; the rename is complete.",
                                            metadata.name(), rename.target()));
        metadata.set_name(rename.target());
      }
    }
  }

  void add_shard(std::size_t index) {
    const ShardCatalog& shard = shards_[index];
    (*plan_.change.add_shards() = shard.shard()).set_id(shard_ids_.ids[index]);
    cluster_.set_last_operation_id(
        std::max(cluster_.last_operation_id(), shard.last_operation_id() + unlogged_change_margin));
    for (const std::uint64_t incarnation : shard.dropped_incarnations()) {
      dropped_.insert(incarnation);
      cluster_.set_last_incarnation(std::max(cluster_.last_incarnation(), incarnation));
    }
    const ShardCatalog::Migration& migration = shard.migration();
    const bool is_moved = is_committed(shards_, shard);
    if (shard.has_migration()) {
      messages::MigrationDecision& decision = plan_.shards[index].decision.emplace();
      decision.set_id(migration.id());
      decision.set_incarnation(migration.incarnation());
      decision.set_is_committed(is_moved);
      decision.set_routing_version(version_ - 1);
      plan_.notices.push_back(fmt::format("Migration {} is {} on {}.", migration.id(),
                                          is_moved ? "committed" : "aborted",
                                          shard.shard().name()));
    }
    for (const ShardCatalog::Collection& collection : shard.collections()) {
      const std::uint64_t incarnation = collection.metadata().incarnation();
      std::vector<KeyInterval> owned;
      std::ranges::transform(collection.owned_intervals(), std::back_inserter(owned), to_interval);
      if (is_moved && migration.incarnation() == incarnation)
        owned = apply_move(std::move(owned), migration);
      parts_[incarnation].push_back({index, collection, std::move(owned)});
    }
  }

  Status add_collection(const CollectionMetadata& newest, const std::vector<Part>& parts) {
    if (!names_.insert(newest.name()).second) {
      return make_error(ErrorCode::namespace_exists, "the shards hold two collections named {}",
                        newest.name());
    }
    CollectionChange& added = *plan_.change.add_collections();
    CollectionRecord& record = *added.mutable_record();
    CollectionMetadata& metadata = *record.mutable_metadata() = newest;
    metadata.set_key_version(version_);
    reconcile_indexes(parts, record);
    for (const Part& part : parts) {
      record.add_named_shard_ids(shard_ids_.ids[part.shard_index]);
      // The other shard of a move may have been removed since.
      const std::uint64_t shard_version = part.collection.shard_version();
      const bool may_have_moved =
          parts.size() > 1 || shard_version > part.collection.metadata().key_version();
      *record.add_move_histories() = make_unknown_history(shards_[part.shard_index].shard().name(),
                                                          may_have_moved ? shard_version : 0);
      DesiredCollection& desired = plan_.shards[part.shard_index].collections.emplace_back();
      desired.metadata = metadata;
      desired.owned_intervals = part.owned;
      document::normalize_intervals(desired.owned_intervals);
      // A shard without ranges hears of no change.
      if (!part.owned.empty()) desired.shard_version = desired.routing_version = version_;
    }
    std::ranges::sort(*record.mutable_named_shard_ids());
    ASSIGN_OR_RETURN(*added.mutable_delta(), make_map(metadata, parts));
    const std::string database(messages::get_database_part(metadata.name()));
    if (database_names_.insert(database).second) {
      messages::DatabaseRecord& database_record = *plan_.change.add_databases();
      database_record.set_name(database);
      database_record.set_primary_shard_id(added.delta().runs(0).shard_ids(0));
    }
    return {};
  }

  // Keeps the indexes that every owner has built. The coordinator then removes the others.
  void reconcile_indexes(const std::vector<Part>& parts, CollectionRecord& record) {
    CollectionMetadata& metadata = *record.mutable_metadata();
    auto& indexes = *metadata.mutable_indexes();
    std::uint64_t index_version = metadata.index_version();
    for (const Part& part : parts) {
      const std::uint64_t own_version = part.get_metadata().index_version();
      if (part.owned.empty() ||
          (own_version == metadata.index_version() && !part.is_building_index())) {
        continue;
      }
      index_version = std::max({index_version, own_version + 1, metadata.index_version() + 1});
      for (auto index = indexes.begin(); index != indexes.end();) {
        if (has_built_index(part, index->id())) {
          ++index;
          continue;
        }
        plan_.notices.push_back(fmt::format("The index {} of {} was unfinished, and is removed.",
                                            index->name(), metadata.name()));
        index = indexes.erase(index);
      }
    }
    if (index_version == metadata.index_version()) return;
    metadata.set_index_version(index_version);
    record.set_state(CollectionRecord::INDEXING);
  }

  Result<routing::RoutingDelta> make_map(const CollectionMetadata& metadata,
                                         const std::vector<Part>& parts) const {
    routing::RoutingDelta full_map;
    full_map.set_incarnation(metadata.incarnation());
    full_map.set_to_version(version_);
    *full_map.mutable_metadata() = metadata;
    full_map.mutable_metadata()->clear_indexes();
    full_map.mutable_metadata()->clear_options();
    std::vector<routing::RangeView> ranges;
    for (const Part& part : parts) {
      routing::ShardVersionRecord& shard = *full_map.add_shard_versions();
      shard.set_shard_id(shard_ids_.ids[part.shard_index]);
      shard.set_shard_version(version_);
      for (const KeyInterval& interval : part.owned) {
        ranges.push_back(
            {interval.min, interval.max, ShardId{shard.shard_id()}, RoutingVersion{version_}});
      }
    }
    std::ranges::sort(ranges, {}, &routing::RangeView::min);
    for (const routing::RangeView& range : ranges) append_range(full_map, range);
    if (routing::RoutingTable::create(full_map).ok()) return full_map;
    return make_error(ErrorCode::illegal_operation,
                      "the ranges of {0} on these shards have a gap or overlap. Name every shard; "
                      "or pass --discard {0} if its creation was unfinished or a shard is lost too",
                      metadata.name());
  }

  std::span<const ShardCatalog> shards_;
  ShardIds shard_ids_;
  std::uint64_t version_;
  RecoveryPlan plan_;
  ClusterRecord& cluster_;
  std::map<std::uint64_t, std::vector<Part>> parts_;
  std::set<std::uint64_t> dropped_;
  std::set<std::string> names_;
  std::set<std::string> database_names_;
};

}  // namespace

std::uint64_t choose_recovery_version(std::span<const ShardCatalog> shards) {
  std::uint64_t version = 0;
  for (const ShardCatalog& shard : shards) {
    for (const auto& collection : shard.collections())
      version = std::max(version, collection.shard_version());
  }
  return version + unlogged_change_margin;
}

std::vector<messages::ShardRecord> find_missing_shards(std::span<const ShardCatalog> shards) {
  std::vector<messages::ShardRecord> missing;
  for (const auto& [config_set_id, list] : find_latest_lists(shards)) {
    for (const messages::ShardRecord& listed : list->shards()) {
      const auto is_listed_set = [&](const ShardCatalog& shard) {
        return shard.shard().name() == listed.name() &&
               (listed.set_id() == 0 || shard.shard().set_id() == listed.set_id());
      };
      if (std::ranges::none_of(shards, is_listed_set)) missing.push_back(listed);
    }
  }
  return missing;
}

bool is_removed_shard(std::span<const ShardCatalog> shards, const ShardCatalog& shard) {
  if (shard.config_set_id() == 0 || owns_ranges(shard)) return false;
  const auto latest_lists = find_latest_lists(shards);
  return std::ranges::any_of(shards, [&](const ShardCatalog& other) {
    // A shard without ranges may have been removed before an earlier recovery, and keep an old
    // list.
    if (&other != &shard && !owns_ranges(other)) return false;
    const auto& listed_shards = latest_lists.at(other.shard_list().config_set_id())->shards();
    return !listed_shards.empty() && std::ranges::none_of(listed_shards, [&](const auto& listed) {
      return listed.name() == shard.shard().name();
    });
  });
}

void add_uncollected_marks(std::span<const ShardCatalog> shards, ClusterRecord& cluster) {
  std::map<std::pair<std::uint64_t, std::string>, std::vector<std::uint32_t>> shard_ids;
  const ShardIds assigned = assign_shard_ids(shards);
  for (std::uint32_t index = 0; index < shards.size(); ++index) {
    for (const ShardCatalog::FormerNames& former : shards[index].former_names()) {
      for (const std::string& name : former.names())
        shard_ids[{former.incarnation(), name}].push_back(assigned.ids[index]);
    }
  }
  // A collection that has returned to a former name must not inherit its own marks.
  for (const ShardCatalog& shard : shards) {
    for (const ShardCatalog::Collection& collection : shard.collections()) {
      if (collection.owned_intervals().empty()) continue;
      shard_ids.erase({collection.metadata().incarnation(), collection.metadata().name()});
    }
  }
  for (const auto& [source, ids] : shard_ids) {
    UncollectedMarks& marks = *cluster.add_uncollected_marks();
    marks.set_incarnation(source.first);
    marks.set_collection(source.second);
    marks.mutable_shard_ids()->Assign(ids.begin(), ids.end());
  }
}

Result<RecoveryPlan> plan_recovery(const ClusterRecord& cluster,
                                   std::span<const ShardCatalog> shards,
                                   std::span<const std::string> discarded_names) {
  for (const ShardCatalog& shard : shards) {
    for (const auto& collection : shard.collections()) {
      if (collection.shard_version() <= cluster.recovery_version()) continue;
      return make_error(ErrorCode::illegal_operation,
                        "{} has shard_version={}, above recovery_version={} of an earlier attempt; "
                        "empty the config members again",
                        shard.shard().name(), collection.shard_version(),
                        cluster.recovery_version());
    }
  }
  return RecoveryPlanner(cluster, shards).finish(discarded_names);
}

}  // namespace waybill::config
