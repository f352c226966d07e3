#include "config/commands/range_plans.h"

#include <algorithm>
#include <array>

#include "config/reconciliation/move_history.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

using document::KeyInterval;
using routing::RangeView;
using routing::RoutingDelta;
using routing::RoutingTable;

RoutingDelta start_next_version(const RoutingTable& table) {
  RoutingDelta delta;
  delta.set_incarnation(to_underlying(table.get_incarnation()));
  delta.set_from_version(to_underlying(table.get_version()));
  delta.set_to_version(delta.from_version() + 1);
  return delta;
}

CatalogChange make_routing_change(const Collection& collection, RoutingDelta delta) {
  CatalogChange change;
  *edit_collection(collection, change).mutable_delta() = std::move(delta);
  return change;
}

bool is_bound(const RoutingTable& table, std::string_view key) {
  return key >= document::key_space_max || table.find_range(key).min == key;
}

std::string format_interval(const Collection& collection, const KeyInterval& interval) {
  return fmt::format("[{}, {}) of {}", collection.format_bound(interval.min),
                     collection.format_bound(interval.max), collection.get_name());
}

Result<ShardId> find_sole_owner(const Collection& collection, const KeyInterval& interval) {
  if (interval.empty() || interval.max > document::key_space_max) {
    return make_error(ErrorCode::bad_value, "the interval {} is empty",
                      format_interval(collection, interval));
  }
  const ShardId owner = collection.get_table().find_owner(interval.min);
  bool has_one_owner = true;
  collection.get_table().visit_ranges(interval.min, interval.max, [&](const RangeView& range) {
    has_one_owner = range.shard == owner;
    return has_one_owner;
  });
  if (has_one_owner) return owner;
  return make_error(ErrorCode::illegal_operation, "the interval {} belongs to several shards",
                    format_interval(collection, interval));
}

Status require_no_migration(const Catalog& catalog, const Collection& collection,
                            const KeyInterval& interval) {
  for (const auto& [id, migration] : catalog.migrations) {
    if (migration.state() != MigrationRecord::ABORTED &&
        is_migrating(migration, collection, interval)) {
      return make_migration_deferral(migration);
    }
  }
  return {};
}

// If both requests waited, each would move the interval away before the other saw its goal reached.
Status require_no_competing_move(const Catalog& catalog, const Collection& collection,
                                 const Move& move) {
  for (const auto& [id, migration] : catalog.migrations) {
    const messages::ShardRecord& recipient = migration.description().recipient();
    if (migration.state() == MigrationRecord::UNDECIDED &&
        migration.start_reason() == client_move_reason &&
        ShardId{recipient.id()} != move.recipient &&
        is_migrating(migration, collection, move.interval)) {
      return make_error(ErrorCode::conflicting_operation_in_progress,
                        "another request is moving {} to shard {}",
                        format_interval(collection, move.interval), recipient.name());
    }
  }
  return {};
}

CatalogChange start_migration(const Catalog& catalog, const Collection& collection,
                              const Move& move, ShardId donor) {
  CatalogChange change;
  MigrationRecord& migration = *change.add_migrations();
  migration.set_start_reason(move.reason);
  migration.add_unfinished_shard_ids(to_underlying(donor));
  migration.add_unfinished_shard_ids(to_underlying(move.recipient));
  messages::MigrationDescription& description = *migration.mutable_description();
  description.set_id(allocate_operation_id(catalog, change));
  *description.mutable_collection() = collection.record.metadata();
  description.set_min(move.interval.min);
  description.set_max(move.interval.max);
  *description.mutable_donor() = catalog.shards.at(donor);
  *description.mutable_recipient() = catalog.shards.at(move.recipient);
  description.set_max_bytes_per_second(move.max_bytes_per_second);
  const std::uint32_t recipient_id = to_underlying(move.recipient);
  if (std::ranges::count(collection.record.named_shard_ids(), recipient_id) == 0) {
    edit_collection(collection, change).mutable_record()->add_named_shard_ids(recipient_id);
  }
  return change;
}

// An undecided migration keeps its collection active and its bounds unmerged.
CatalogChange commit_migration(const Catalog& catalog, const MigrationRecord& migration) {
  const messages::MigrationDescription& description = migration.description();
  const Collection& collection = catalog.collections.at(description.collection().name());
  CHECK(collection.is_active() && is_migrating(migration, collection));
  RoutingDelta delta = start_next_version(collection.get_table());
  const std::uint64_t version = delta.to_version();
  collection.get_table().visit_ranges(
      description.min(), description.max(), [&](const RangeView& range) {
        CHECK(range.shard == ShardId{description.donor().id()});
        append_range(delta, RangeView{range.min, range.max, ShardId{description.recipient().id()},
                                      RoutingVersion{version}});
        return true;
      });
  for (const std::uint32_t id : {description.donor().id(), description.recipient().id()}) {
    routing::ShardVersionRecord& record = *delta.add_shard_versions();
    record.set_shard_id(id);
    record.set_shard_version(version);
  }
  CatalogChange change = make_routing_change(collection, std::move(delta));
  record_move(collection, description, version, *change.mutable_collections(0)->mutable_record());
  MigrationRecord& committed = *change.add_migrations() = migration;
  committed.set_state(MigrationRecord::COMMITTED);
  committed.set_routing_version(version);
  return change;
}

void abort_migration(const MigrationRecord& migration, std::string_view reason,
                     CatalogChange& change) {
  MigrationRecord& aborted = *change.add_migrations() = migration;
  aborted.set_state(MigrationRecord::ABORTED);
  aborted.set_abort_reason(std::string(reason));
}

}  // namespace

Status check_map_size(const Collection& collection, std::size_t map_bytes) {
  if (map_bytes <= max_map_bytes) return {};
  return make_error(
      ErrorCode::exceeded_memory_limit,
      "the routing table of {} needs {} bytes, above the limit of {}; merge ranges first",
      collection.get_name(), map_bytes, max_map_bytes);
}

Plan plan_split(const Collection& collection, std::span<const std::string> sorted_keys) {
  const RoutingTable& table = collection.get_table();
  RoutingDelta delta = start_next_version(table);
  const RoutingVersion version{delta.to_version()};
  std::size_t map_bytes = collection.ranges.get_byte_count();
  for (auto key = sorted_keys.begin(); key != sorted_keys.end();) {
    if (is_bound(table, *key)) {
      ++key;
      continue;
    }
    RangeView piece = table.find_range(*key);
    piece.version = version;
    for (; key != sorted_keys.end() && *key < piece.max; ++key) {
      if (*key == piece.min) continue;
      append_range(delta, RangeView{piece.min, *key, piece.shard, version});
      piece.min = *key;
      map_bytes += get_range_bytes(*key);
    }
    append_range(delta, piece);
  }
  if (delta.runs().empty()) return CatalogChange();
  if (!table.get_metadata().is_sharded()) {
    return make_error(ErrorCode::namespace_not_sharded, "collection {} is not sharded",
                      collection.get_name());
  }
  RETURN_IF_ERROR(check_map_size(collection, map_bytes));
  RETURN_IF_ERROR(require_active(collection));
  return make_routing_change(collection, std::move(delta));
}

Plan plan_merge(const Catalog& catalog, const Collection& collection, const KeyInterval& interval) {
  const RoutingTable& table = collection.get_table();
  ASSIGN_OR_RETURN(const ShardId owner, find_sole_owner(collection, interval));
  if (!is_bound(table, interval.min) || !is_bound(table, interval.max)) {
    return make_error(ErrorCode::illegal_operation, "the bounds of {} are not bounds of ranges",
                      format_interval(collection, interval));
  }
  if (table.find_range(interval.min).max == interval.max) return CatalogChange();
  RETURN_IF_ERROR(require_active(collection));
  RETURN_IF_ERROR(require_no_migration(catalog, collection, interval));
  RoutingDelta delta = start_next_version(table);
  append_range(delta,
               RangeView{interval.min, interval.max, owner, RoutingVersion{delta.to_version()}});
  return make_routing_change(collection, std::move(delta));
}

Plan plan_move(const Catalog& catalog, const Collection& collection, const Move& move) {
  ASSIGN_OR_RETURN(const ShardId donor, find_sole_owner(collection, move.interval));
  RETURN_IF_ERROR(require_no_competing_move(catalog, collection, move));
  if (const MigrationRecord* last = catalog.find_unfinished_migration(move.recipient);
      last != nullptr && last->permanent_error_code() != 0 &&
      ShardId{last->description().recipient().id()} == move.recipient &&
      is_migrating(*last, collection, move.interval)) {
    return Error{ErrorCode{last->permanent_error_code()}, last->abort_reason()};
  }
  RETURN_IF_ERROR(require_no_migration(catalog, collection, move.interval));
  if (donor == move.recipient) return CatalogChange();
  const auto recipient = catalog.shards.find(move.recipient);
  if (recipient == catalog.shards.end() || recipient->second.is_draining()) {
    return make_error(ErrorCode::illegal_operation,
                      "cannot move {} to a shard that is being removed",
                      format_interval(collection, move.interval));
  }
  RETURN_IF_ERROR(require_active(collection));
  const std::array bounds{move.interval.min, move.interval.max};
  if (Plan split = plan_split(collection, bounds); !is_goal_reached(split)) return split;
  for (const ShardId shard : {donor, move.recipient}) {
    if (const MigrationRecord* other = catalog.find_unfinished_migration(shard)) {
      return make_migration_deferral(*other);
    }
  }
  return start_migration(catalog, collection, move, donor);
}

Plan plan_migration_decision(const Catalog& catalog, MigrationId id, bool should_commit,
                             std::string_view abort_reason) {
  const MigrationRecord* migration = catalog.find_migration(id);
  if (migration == nullptr) {
    return make_error(ErrorCode::migration_finished, "migration {} has finished", id);
  }
  CatalogChange change;
  if (migration->state() != MigrationRecord::UNDECIDED) return change;
  if (should_commit) return commit_migration(catalog, *migration);
  abort_migration(*migration, abort_reason, change);
  return change;
}

Plan plan_migration_finish(const Catalog& catalog, MigrationId id, ShardId shard) {
  CatalogChange change;
  const MigrationRecord* migration = catalog.find_unfinished_migration(shard);
  if (migration == nullptr || MigrationId{migration->description().id()} != id) return change;
  if (migration->unfinished_shard_ids_size() == 1) {
    change.add_removed_migrations(to_underlying(id));
    return change;
  }
  auto& shard_ids = *(*change.add_migrations() = *migration).mutable_unfinished_shard_ids();
  shard_ids.erase(std::find(shard_ids.begin(), shard_ids.end(), to_underlying(shard)));
  return change;
}

void abort_migrations(const Catalog& catalog, const Collection& collection, std::string_view reason,
                      CatalogChange& change) {
  for (const auto& [id, migration] : catalog.migrations) {
    if (migration.state() == MigrationRecord::UNDECIDED && is_migrating(migration, collection)) {
      abort_migration(migration, reason, change);
    }
  }
}

void abort_shard_migration(const Catalog& catalog, ShardId shard, std::string_view reason,
                           CatalogChange& change) {
  const MigrationRecord* migration = catalog.find_unfinished_migration(shard);
  if (migration != nullptr && migration->state() == MigrationRecord::UNDECIDED) {
    abort_migration(*migration, reason, change);
  }
}

messages::MigrationDecision describe_decision(const Catalog& catalog,
                                              const MigrationRecord& migration,
                                              std::size_t max_carried_ranges) {
  CHECK(migration.state() != MigrationRecord::UNDECIDED);
  const routing::CollectionMetadata& metadata = migration.description().collection();
  messages::MigrationDecision decision;
  decision.set_id(migration.description().id());
  decision.set_incarnation(metadata.incarnation());
  decision.set_is_committed(migration.state() == MigrationRecord::COMMITTED);
  decision.set_routing_version(migration.routing_version());
  const Collection* collection =
      catalog.find_collection(metadata.name(), IncarnationId{metadata.incarnation()});
  if (decision.is_committed() && collection != nullptr) {
    *decision.mutable_recent_changes() = collection->ranges.make_recent_changes(max_carried_ranges);
  }
  return decision;
}

bool is_migrating(const MigrationRecord& migration, const Collection& collection,
                  const KeyInterval& interval) {
  const messages::MigrationDescription& description = migration.description();
  return IncarnationId{description.collection().incarnation()} == collection.get_incarnation() &&
         description.min() < interval.max && interval.min < description.max();
}

}  // namespace waybill::config
