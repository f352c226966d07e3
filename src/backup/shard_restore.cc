#include "backup/shard_restore.h"

#include <ranges>
#include <set>

#include "backup/archive/archive_files.h"
#include "backup/backup.h"
#include "backup/lost_range_loader.h"
#include "messages/config_methods.h"
#include "messages/lost_ranges.h"
#include "messages/shard_record.h"

namespace waybill::backup {
namespace {

namespace methods = messages::config_methods;

bool is_same_collection(const routing::CollectionMetadata& former,
                        const routing::CollectionMetadata& current) {
  // Incarnations of format 1 are small numbers, which another cluster's backup has too.
  return former.incarnation() == current.incarnation() &&
         (former.name() == current.name() || former.key_version() < current.key_version());
}

// Returns null if the collection was created after the backup, unless by a restore of it. Another
// cluster's backup serves only the collections that a restore of it has created.
const CollectionBackup* find_backup(const Manifest& manifest,
                                    const messages::CollectionSummary& current,
                                    bool is_same_cluster) {
  const auto found = std::ranges::find_if(manifest.collections(), [&](const auto& backup) {
    return (is_same_cluster && is_same_collection(backup.metadata(), current.metadata())) ||
           (current.origin().backup_time() == manifest.time() &&
            current.origin().incarnation() == backup.metadata().incarnation());
  });
  return found == manifest.collections().end() ? nullptr : &*found;
}

// Whether a restore of another backup has recreated one of the collections of `manifest`.
bool is_restored_from_other_backup(const Manifest& manifest,
                                   const messages::CollectionSummary& current) {
  return current.has_origin() &&
         std::ranges::any_of(manifest.collections(), [&](const CollectionBackup& backup) {
           return backup.metadata().incarnation() == current.origin().incarnation() ||
                  backup.metadata().name() == current.metadata().name();
         });
}

// See LostRanges.files_checksum.
std::uint64_t compute_files_checksum(const CollectionBackup& backup) {
  std::uint64_t checksum = 0;
  for (const DocumentFile& file : backup.files()) checksum += file.checksum();
  return checksum;
}

// For a backup of format 1, which has no identifiers. True if it shares a collection with the
// cluster, and none of its incarnations is a different collection there.
bool has_consistent_collections(const Manifest& manifest,
                                const messages::ListCollectionsReply& listed) {
  bool has_common_collection = false;
  for (const CollectionBackup& backup : manifest.collections()) {
    for (const messages::CollectionSummary& current : listed.collections()) {
      if (backup.metadata().incarnation() != current.metadata().incarnation()) continue;
      if (!is_same_collection(backup.metadata(), current.metadata()) ||
          current.creation_time() > manifest.time()) {
        return false;
      }
      has_common_collection = true;
    }
  }
  return has_common_collection;
}

// Incarnations are no evidence: clusters of format 1 count them from 1, and later ones take them
// from the clock. recover-config changes the config service's identifier, and reset-shard a
// shard's.
bool has_common_set(const Manifest& manifest, const messages::ListShardsReply& shards,
                    const messages::ListCollectionsReply& listed) {
  if (manifest.config_set_id() == shards.config_set_id()) return true;
  std::set<std::uint64_t> set_ids;
  for (const messages::ShardRecord& shard : shards.shards()) set_ids.insert(shard.set_id());
  for (const messages::CollectionSummary& collection : listed.collections()) {
    for (const messages::LostRanges& lost : collection.lost_ranges())
      set_ids.insert(lost.lost_set_id());
  }
  return std::ranges::any_of(manifest.shards(), [&](const messages::ShardRecord& shard) {
    return shard.set_id() != 0 && set_ids.contains(shard.set_id());
  });
}

// Returns whether the backup is of this cluster. Fails if it can serve none of its collections.
Result<bool> check_backup_source(const Manifest& manifest, const messages::ListShardsReply& shards,
                                 const messages::ListCollectionsReply& listed) {
  const bool is_same_cluster = manifest.config_set_id() != 0
                                   ? has_common_set(manifest, shards, listed)
                                   : has_consistent_collections(manifest, listed);
  const auto has_backup = [&](const messages::CollectionSummary& current) {
    return find_backup(manifest, current, is_same_cluster) != nullptr;
  };
  if (is_same_cluster || std::ranges::any_of(listed.collections(), has_backup))
    return is_same_cluster;
  return make_error(ErrorCode::invalid_options,
                    "the backup was taken from another cluster; to use its documents, restore "
                    "each collection with --collection and --as");
}

// The catalog learns of the ranges that a lost majority has emptied only during the shard's repair.
Task<Status> wait_for_repair(ClusterAccess cluster, const messages::ListShardsReply& shards,
                             const std::string& shard_name) {
  const auto record = std::ranges::find(shards.shards(), shard_name, &messages::ShardRecord::name);
  if (record == shards.shards().end()) co_return Status();
  replication::ReplicaSetClient shard(cluster.runtime, cluster.client,
                                      messages::make_replica_set(*record));
  const MonotonicTime deadline = cluster.runtime.get_deadline_after(request_timeout);
  while (cluster.runtime.get_monotonic_time() < deadline) {
    const Result<bool> is_unconfirmed = co_await is_under_repair(cluster.runtime, shard);
    if (!is_unconfirmed.ok() && is_unconfirmed.error().code == ErrorCode::wrong_peer) {
      co_return make_error(ErrorCode::illegal_operation,
                           "shard '{}' has not been reset since its loss: {}", shard_name,
                           is_unconfirmed.error().message);
    }
    CO_RETURN_IF_ERROR(is_unconfirmed);
    if (!*is_unconfirmed) co_return Status();
    co_await sleep_for(cluster.runtime, 100ms);
  }
  co_return make_error(
      ErrorCode::timeout,
      "{} awaits its repair; see shard_unconfirmed in its log, and repeat the command", shard_name);
}

bool has_collection_name(const Manifest& manifest, const std::string& name) {
  return std::ranges::any_of(manifest.collections(), [&](const CollectionBackup& backup) {
    return backup.metadata().name() == name;
  });
}

std::string describe_missing_backup(const Manifest& manifest, const std::string& name,
                                    const std::string& shard_name) {
  if (!has_collection_name(manifest, name)) {
    return fmt::format("{} is not in the backup; its documents on {} stay lost.", name, shard_name);
  }
  return fmt::format(
      "{} was created, restored or replaced after the backup; its documents on {} stay lost. For "
      "those "
      "of the backup's collection of that name, restore it with --collection and --as.",
      name, shard_name);
}

bool covers_all_keys(const messages::LostRanges& lost) {
  return lost.intervals_size() == 1 && lost.intervals(0).min() == document::key_space_min &&
         lost.intervals(0).max() == document::key_space_max;
}

// See LoadReference.load_number.
std::uint32_t choose_load_number(const messages::ListCollectionsReply& listed) {
  std::uint32_t last_number = 0;
  for (const messages::CollectionSummary& collection : listed.collections()) {
    for (const messages::LostRanges& lost : collection.lost_ranges())
      last_number = std::max(last_number, lost.load_number());
  }
  return last_number + 1;
}

struct ShardRestore {
  ClusterAccess cluster;
  const std::string& directory;
  std::uint64_t backup_time;
  std::uint32_t load_number;
  Progress& progress;
};

bool is_same_loss(const messages::LostRanges& left, const messages::LostRanges& right) {
  return left.successor_set_id() == right.successor_set_id() &&
         left.reset_time() == right.reset_time();
}

Error make_replacement_error(const std::string& name) {
  return make_error(ErrorCode::query_plan_killed,
                    "{} was dropped, renamed or sharded during the restore; repeat the command",
                    name);
}

// Takes the load over from earlier commands, and returns `lost` with their last checkpoints.
Task<Result<messages::LostRanges>> begin_load(ShardRestore& restore, const std::string& name,
                                              const messages::LostRanges& lost,
                                              messages::FinishRestoreRequest start) {
  const ClusterAccess cluster = restore.cluster;
  start.set_is_start(true);
  CO_RETURN_IF_ERROR(
      co_await call_with_retries(cluster.runtime, cluster.config, methods::finish_restore, start));
  messages::ListCollectionsRequest request;
  request.set_name(name);
  CO_ASSIGN_OR_RETURN(const messages::ListCollectionsReply listed,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 methods::list_collections, request));
  for (const messages::CollectionSummary& collection : listed.collections()) {
    if (collection.metadata().incarnation() != start.load().incarnation()) continue;
    for (const messages::LostRanges& latest : collection.lost_ranges()) {
      if (!is_same_loss(latest, lost)) continue;
      if (latest.load_number() == restore.load_number) co_return latest;
      co_return make_error(ErrorCode::conflicting_operation_in_progress,
                           "another restore --shard has taken over the load of {}", name);
    }
  }
  co_return make_replacement_error(name);
}

// Returns false, after a notice, if it left out documents that may have been lost.
Task<Result<bool>> load_lost_ranges(ShardRestore& restore, const CollectionBackup& backup,
                                    const routing::CollectionMetadata& current,
                                    const messages::LostRanges& lost) {
  Progress& progress = restore.progress;
  progress.step = "loading " + current.name();
  // Until the collection was sharded, the fields of its shard key could still change.
  if (backup.metadata().shard_key() != current.shard_key() && !lost.intervals().empty() &&
      !covers_all_keys(lost)) {
    progress.notices.push_back(fmt::format(
        "{} was sharded after the backup, which cannot tell the lost documents from the others. "
        "Roll the backup forward, or restore it with --collection and --as.",
        current.name()));
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(
      auto pattern, document::ShardKeyPattern::parse(document::DocumentView(current.shard_key())));
  CollectionLoader loader(restore.cluster, current.name(), std::move(pattern));
  CO_RETURN_IF_ERROR(co_await loader.refresh_routing());
  const messages::CollectionReference reference = loader.make_reference();
  if (reference.incarnation() != current.incarnation() ||
      reference.key_version() != current.key_version()) {
    co_return make_replacement_error(current.name());
  }
  messages::FinishRestoreRequest request;
  request.set_backup_time(restore.backup_time);
  request.set_files_checksum(compute_files_checksum(backup));
  messages::LoadReference& load = *request.mutable_load();
  load.set_incarnation(current.incarnation());
  load.set_successor_set_id(lost.successor_set_id());
  load.set_reset_time(lost.reset_time());
  load.set_load_number(restore.load_number);
  CO_ASSIGN_OR_RETURN(const messages::LostRanges latest,
                      co_await begin_load(restore, current.name(), lost, request));
  CO_ASSIGN_OR_RETURN(const LoadOutcome outcome,
                      co_await load_lost_documents({restore.cluster, loader, load, latest,
                                                    restore.directory, backup, progress}));
  progress.notices.push_back(fmt::format("{}: inserted {} documents on {}.", current.name(),
                                         loader.get_inserted_count(), lost.shard_name()));
  if (outcome.uncertain_count > 0) {
    progress.notices.push_back(fmt::format(
        "{}: the outcome of {} inserts of an interrupted restore is no longer recorded. They were "
        "repeated, also for documents that have been deleted since.",
        current.name(), outcome.uncertain_count));
  }
  if (outcome.refused_count > 0) {
    progress.notices.push_back(
        fmt::format("{}: {} documents were refused, first with: {}. "
                    "Remove the cause, and repeat the command.",
                    current.name(), outcome.refused_count, outcome.first_refusal));
  }
  if (outcome.is_truncated) {
    progress.notices.push_back(
        fmt::format("{}: the load has stopped early, because too many documents were refused; a "
                    "repetition continues it.",
                    current.name()));
    co_return false;
  }
  if (outcome.refused_count > 0) co_return false;
  CO_RETURN_IF_ERROR(co_await call_with_retries(restore.cluster.runtime, restore.cluster.config,
                                                methods::finish_restore, request));
  co_return true;
}

}  // namespace

Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name, Progress& progress) {
  progress.start_step("checking the cluster", count_bytes(manifest));
  messages::ListShardsRequest linearizable;
  linearizable.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 methods::list_shards, linearizable));
  CO_RETURN_IF_ERROR(co_await wait_for_repair(cluster, shards, shard_name));
  CO_ASSIGN_OR_RETURN(
      const messages::ListCollectionsReply listed,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_collections, {}));
  CO_ASSIGN_OR_RETURN(const bool is_same_cluster, check_backup_source(manifest, shards, listed));
  ShardRestore restore{cluster, directory, manifest.time(), choose_load_number(listed), progress};
  std::string_view refusal = "has not been reset";
  bool has_loss = false;
  std::vector<std::string> incomplete_names;
  for (const messages::CollectionSummary& collection : listed.collections()) {
    const routing::CollectionMetadata& current = collection.metadata();
    const CollectionBackup* backup = find_backup(manifest, collection, is_same_cluster);
    bool is_complete = true;
    // After a further reset, the losses that have been restored are not what the operator repairs.
    const bool has_pending_loss =
        std::ranges::any_of(collection.lost_ranges(), [&](const messages::LostRanges& lost) {
          return lost.shard_name() == shard_name && lost.restored_time() == 0 &&
                 lost.reset_time() >= manifest.time();
        });
    // The latest first, whose load also serves the earlier losses of the same keys.
    for (const messages::LostRanges& lost : collection.lost_ranges() | std::views::reverse) {
      // recover-config may have found a loss in the lists of two config services.
      const auto first_copy = std::ranges::find_if(
          collection.lost_ranges(), [&](const auto& other) { return is_same_loss(other, lost); });
      if (&*first_copy != &lost) continue;
      if (lost.shard_name() != shard_name || (has_pending_loss && lost.restored_time() != 0))
        continue;
      if (lost.reset_time() < manifest.time()) {
        refusal = "was reset before this backup was taken; use an earlier one";
      } else if (lost.restored_time() >= manifest.time()) {
        refusal = "has been restored since its reset, from this backup or a later one";
      } else if (backup == nullptr && lost.restored_time() == 0 &&
                 is_restored_from_other_backup(manifest, collection)) {
        has_loss = true;
        is_complete = false;
        progress.notices.push_back(fmt::format(
            "{} was created from the backup of {}, and is left unchanged. Repeat the command with "
            "that backup, or with one that was taken after that restore.",
            current.name(), format_time(HybridTime{collection.origin().backup_time()})));
      } else if (backup == nullptr && !is_same_cluster &&
                 has_collection_name(manifest, current.name())) {
        if (lost.restored_time() != 0) continue;
        has_loss = true;
        is_complete = false;
        progress.notices.push_back(
            fmt::format("{} was not created from this backup of another cluster, and is left "
                        "unchanged. Repeat the command with a backup of this cluster.",
                        current.name()));
      } else if (backup == nullptr) {
        has_loss = true;
        progress.notices.push_back(describe_missing_backup(manifest, current.name(), shard_name));
      } else if (lost.restored_time() != 0) {
        // A document that exists may be the earlier backup's version or a client's later write.
        has_loss = true;
        is_complete = false;
        progress.notices.push_back(fmt::format(
            "{} was restored from the backup of {}, and is left unchanged. For this backup's "
            "documents, restore it with --collection and --as.",
            current.name(), format_time(HybridTime{lost.restored_time()})));
      } else if (const messages::LostRanges* other = messages::find_conflicting_load(
                     collection.lost_ranges(), lost, manifest.time(),
                     compute_files_checksum(*backup))) {
        // An absent document may have been loaded from the other files, and deleted since.
        has_loss = true;
        is_complete = false;
        progress.notices.push_back(fmt::format(
            "{} is partly loaded from another backup, of {}, and is left unchanged. Repeat the "
            "command with that backup. If it is lost, restore this one with --collection and --as, "
            "and copy the missing documents.",
            current.name(), format_time(HybridTime{other->first_backup_time()})));
      } else {
        has_loss = true;
        CO_ASSIGN_OR_RETURN(const bool is_loaded,
                            co_await load_lost_ranges(restore, *backup, current, lost));
        is_complete = is_complete && is_loaded;
      }
    }
    if (!is_complete) incomplete_names.push_back(current.name());
  }
  if (!has_loss) {
    co_return make_error(ErrorCode::illegal_operation, "shard '{}' {}", shard_name, refusal);
  }
  if (incomplete_names.empty()) co_return Status();
  co_return make_error(ErrorCode::operation_failed, "everything is restored but documents of {}",
                       fmt::join(incomplete_names, ", "));
}

}  // namespace waybill::backup
