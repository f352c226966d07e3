#pragma once

// Planners (see plan.h) for splits, merges and migrations.

#include <span>
#include <string>

#include "config/commands/plan.h"
#include "document/key_interval.h"

namespace waybill::config {

// Goal: each of `sorted_keys` is a bound of a range.
Plan plan_split(const Collection& collection, std::span<const std::string> sorted_keys);

// Fails if `map_bytes` exceeds max_map_bytes.
Status check_map_size(const Collection& collection, std::size_t map_bytes);

// Goal: `interval` is one range.
Plan plan_merge(const Catalog& catalog, const Collection& collection,
                const document::KeyInterval& interval);

struct Move {
  // Must belong to one shard. Its bounds become bounds of ranges.
  document::KeyInterval interval;
  ShardId recipient{};
  std::string reason;
  std::uint64_t max_bytes_per_second = 0;
};

// The Move::reason of moveRange and moveChunk.
inline constexpr std::string_view client_move_reason = "requested by a client";

// Goal: the recipient owns the interval, and both shards have logged that. Fails while a client's
// migration of the interval to another recipient is undecided.
Plan plan_move(const Catalog& catalog, const Collection& collection, const Move& move);

// Goal: the migration is decided, as proposed unless it already was.
Plan plan_migration_decision(const Catalog& catalog, MigrationId id, bool should_commit,
                             std::string_view abort_reason);

// Goal: the catalog records that `shard` has logged the decision.
Plan plan_migration_finish(const Catalog& catalog, MigrationId id, ShardId shard);

// Adds to `change` the abort of every undecided migration of `collection`.
void abort_migrations(const Catalog& catalog, const Collection& collection, std::string_view reason,
                      CatalogChange& change);

// The same for the undecided migration in which `shard` takes part, if any.
void abort_shard_migration(const Catalog& catalog, ShardId shard, std::string_view reason,
                           CatalogChange& change);

// Requires a decided migration.
messages::MigrationDecision describe_decision(const Catalog& catalog,
                                              const MigrationRecord& migration,
                                              std::size_t max_carried_ranges);

// True if `migration` moves keys of `interval` in `collection`.
bool is_migrating(const MigrationRecord& migration, const Collection& collection,
                  const document::KeyInterval& interval = {});

}  // namespace waybill::config
