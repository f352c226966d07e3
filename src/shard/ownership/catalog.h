#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "runtime/condition.h"
#include "shard/ownership/interval_set.h"
#include "shard/ownership/schema.h"
#include "shard/ownership/user_copy.h"
#include "shard/records.pb.h"
#include "shard/state/log_entry.h"
#include "shard/transaction/lock_table.h"

namespace waybill::shard {

// What the shard knows of one incarnation that has no tombstone.
struct Collection {
  CollectionRecord record;
  std::shared_ptr<const Schema> schema;
  IntervalSet owned;
  // The subset of `owned` that record.lost_ranges lists.
  IntervalSet lost;
};

// True while the collection lacks indexes that a repair's re-keying has left to a later step.
bool has_deferred_indexes(const CollectionRecord& record);

// The applied catalog keys, parsed. Pointers into it are valid until the next suspension.
//
// The primary has at most one catalog change pending (see WriteBatch::run_step). A change that
// restricts requests takes effect from its append, through block_requests; one that permits
// requests takes effect when it is applied. The exception is a committed move: the config log has
// already made it final, so both of its effects start with the append, through anticipate_move.
class Catalog {
 public:
  explicit Catalog(Runtime& runtime);

  // Returns null for an unknown or a dropped incarnation.
  const Collection* find_collection(IncarnationId incarnation) const;
  // find_collection for the admission of requests: it reflects anticipate_move.
  const Collection* find_latest_collection(IncarnationId incarnation) const;
  const std::map<IncarnationId, Collection>& get_collections() const { return collections_; }
  bool is_dropped(IncarnationId incarnation) const { return tombstones_.contains(incarnation); }
  const std::set<IncarnationId>& get_tombstones() const { return tombstones_; }
  const UserCopy& get_users() const { return users_; }
  const MigrationRecord& get_migration() const { return migration_; }
  // True if the shard has joined migration `id` and has not applied its decision.
  bool is_migration_active(std::uint64_t id) const {
    return migration_.phase() != MigrationRecord::NONE && migration_.id() == id;
  }
  // Advances only through the log, and never faster than a primary's monotonic clock.
  std::int64_t get_logged_time_ms() const { return logged_time_ms_; }
  // Zero until a config service has claimed the shard.
  std::uint64_t get_config_set_id() const { return config_set_id_; }
  // False from the claim of a config service until the shard has logged a version of its catalog.
  bool has_catalog_version() const { return has_catalog_version_; }
  // Returns the last record of the replica set `set_id` that the shard has logged, or null.
  // That set may be the config service.
  const messages::ShardRecord* find_listed_shard(std::uint64_t set_id) const;
  // True if recover-config has built the current catalog without the replica set `set_id`.
  bool is_omitted_by_recovery(std::uint64_t set_id) const;

  // See ConfigRecord.confirmed_term.
  std::uint64_t get_confirmed_term() const { return std::max(confirmed_term_, unlogged_term_); }
  // The primary's confirmed term while its log entry is pending. Zero withdraws it.
  void set_unlogged_confirmation(std::uint64_t term);

  // Like fences, the locks of transactions decide which requests must wait.
  const LockTable& get_locks() const { return locks_; }
  LockTable& get_locks() { return locks_; }

  // Returns the keys of `incarnation` whose requests must wait, or null.
  const KeyInterval* find_fence(IncarnationId incarnation, bool is_write) const;

  // Applies those of `mutations` that change catalog keys.
  Status apply_mutations(std::span<const Mutation> mutations);
  void clear();

  bool has_pending_change() const { return has_pending_change_; }
  void begin_pending_change() { has_pending_change_ = true; }
  void end_pending_change();
  // Fences `interval` until the catalog change that the caller has staged is applied.
  void block_requests(IncarnationId incarnation, KeyInterval interval = {});
  // Admits requests by `collection` until the catalog change that the caller has staged is applied.
  // Requires that the config service has committed the move. The donor's fence stays until then.
  void anticipate_move(Collection collection);
  bool has_anticipated_move() const { return moved_collection_.has_value(); }
  // Fences every write to `incarnation` on this member, for re-keying.
  void set_writes_paused(IncarnationId incarnation, bool is_paused);

  // Resumes after any change above, and when the member steps down.
  WaitAwaiter wait_for_change(MonotonicTime deadline = no_deadline) {
    return changed_.wait(deadline);
  }

 private:
  struct Fence {
    IncarnationId incarnation;
    KeyInterval interval;
  };

  Status apply_mutation(const Mutation& mutation);
  Status apply_collection(IncarnationId incarnation, std::string_view value);
  Status apply_migration(std::string_view value);

  std::map<IncarnationId, Collection> collections_;
  std::set<IncarnationId> tombstones_;
  UserCopy users_;
  MigrationRecord migration_;
  std::int64_t logged_time_ms_ = 0;
  std::uint64_t config_set_id_ = 0;
  bool has_catalog_version_ = false;
  // By ShardRecord.set_id.
  std::map<std::uint64_t, messages::ShardRecord> listed_shards_;
  RecoveredSets recovered_sets_;
  std::uint64_t confirmed_term_ = 0;
  std::uint64_t unlogged_term_ = 0;
  std::optional<Fence> applied_fence_;

  bool has_pending_change_ = false;
  std::optional<Fence> pending_fence_;
  std::optional<Collection> moved_collection_;
  std::set<IncarnationId> paused_incarnations_;
  const KeyInterval all_keys_;
  LockTable locks_;
  Condition changed_;
  Gauge& lost_collection_count_;
};

}  // namespace waybill::shard
