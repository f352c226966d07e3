#include "backup/shard_restore.h"

#include <set>

#include "backup/archive/archive_files.h"
#include "backup/backup.h"
#include "backup/collection_loader.h"
#include "messages/config_methods.h"

namespace waybill::backup {
namespace {

namespace methods = messages::config_methods;

// Returns null if the collection was created after the backup.
const CollectionBackup* find_backup(const Manifest& manifest,
                                    const routing::CollectionMetadata& current) {
  const auto found = std::ranges::find_if(manifest.collections(), [&](const auto& backup) {
    const routing::CollectionMetadata& former = backup.metadata();
    // Incarnations of format 1 are small numbers, which another cluster's backup has too.
    return former.incarnation() == current.incarnation() &&
           (former.name() == current.name() || former.key_version() < current.key_version());
  });
  return found == manifest.collections().end() ? nullptr : &*found;
}

Task<Status> check_same_cluster(ClusterAccess cluster, const Manifest& manifest,
                                const messages::ListCollectionsReply& listed) {
  CO_ASSIGN_OR_RETURN(
      const messages::ListShardsReply shards,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_shards, {}));
  // The identifier changes with recover-config, and the backups of format 1 clusters lack it.
  if (shards.config_set_id() == manifest.config_set_id() ||
      std::ranges::any_of(listed.collections(), [&](const auto& collection) {
        return find_backup(manifest, collection.metadata()) != nullptr;
      })) {
    co_return Status();
  }
  co_return make_error(ErrorCode::invalid_options,
                       "the backup was taken from another cluster; to use its documents, restore "
                       "each collection with --collection and --as");
}

bool covers_all_keys(const messages::LostRanges& lost) {
  return lost.intervals_size() == 1 && lost.intervals(0).min() == document::key_space_min &&
         lost.intervals(0).max() == document::key_space_max;
}

// See FinishRestoreRequest.load_number.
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
  // The incarnations and successor_set_ids whose load this command has begun.
  std::set<std::pair<std::uint64_t, std::uint64_t>> begun_loads;
};

Task<Status> begin_load(ShardRestore& restore, std::uint64_t incarnation,
                        std::uint64_t successor_set_id) {
  if (!restore.begun_loads.emplace(incarnation, successor_set_id).second) co_return Status();
  messages::FinishRestoreRequest start;
  start.set_is_start(true);
  start.set_backup_time(restore.backup_time);
  start.set_load_number(restore.load_number);
  start.add_successor_set_ids(successor_set_id);
  start.add_incarnations(incarnation);
  CO_RETURN_IF_ERROR(co_await call_with_retries(restore.cluster.runtime, restore.cluster.config,
                                                methods::finish_restore, start));
  co_return Status();
}

// Returns false, after a notice, if it left out documents that may have been lost.
Task<Result<bool>> load_lost_ranges(ShardRestore& restore, const CollectionBackup& backup,
                                    const messages::CollectionSummary& collection, int loss_index) {
  const routing::CollectionMetadata& current = collection.metadata();
  const messages::LostRanges& lost = collection.lost_ranges(loss_index);
  Progress& progress = restore.progress;
  progress.step = "loading " + current.name();
  // Until the collection was sharded, the fields of its shard key could still change.
  if (backup.metadata().shard_key() != current.shard_key() && !covers_all_keys(lost)) {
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
    co_return make_error(
        ErrorCode::query_plan_killed,
        "{} was dropped, renamed or sharded during the restore; repeat the command",
        current.name());
  }
  CO_RETURN_IF_ERROR(co_await begin_load(restore, current.incarnation(), lost.successor_set_id()));
  loader.restrict_to_ranges(
      lost, fmt::format("{}-{}-{}", current.incarnation(), loss_index, restore.backup_time),
      restore.load_number);
  CO_RETURN_IF_ERROR(co_await loader.load_files(restore.directory, backup, progress, nullptr));
  progress.notices.push_back(fmt::format("{}: inserted {} documents on {}.", current.name(),
                                         loader.get_inserted_count(), lost.shard_name()));
  if (loader.get_conflict_count() > 0) {
    progress.notices.push_back(
        fmt::format("{}: a unique index or the shard key refused {} documents, first with: {}. "
                    "Remove the cause, and repeat the command.",
                    current.name(), loader.get_conflict_count(), loader.get_first_conflict()));
  }
  co_return loader.get_conflict_count() == 0;
}

}  // namespace

Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name, Progress& progress) {
  progress.start_step("checking the cluster", count_bytes(manifest));
  CO_ASSIGN_OR_RETURN(
      const messages::ListCollectionsReply listed,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_collections, {}));
  CO_RETURN_IF_ERROR(co_await check_same_cluster(cluster, manifest, listed));
  ShardRestore restore{cluster, directory, manifest.time(), choose_load_number(listed), progress};
  messages::FinishRestoreRequest completion;
  completion.set_load_number(restore.load_number);
  completion.set_backup_time(manifest.time());
  std::string_view refusal = "has not been reset";
  bool has_loss = false;
  std::vector<std::string> incomplete_names;
  for (const messages::CollectionSummary& collection : listed.collections()) {
    const routing::CollectionMetadata& current = collection.metadata();
    const CollectionBackup* backup = find_backup(manifest, current);
    bool is_complete = true;
    bool is_mixed = false;
    // After a further reset, the losses that have been restored are not what the operator repairs.
    const bool has_pending_loss =
        std::ranges::any_of(collection.lost_ranges(), [&](const messages::LostRanges& lost) {
          return lost.shard_name() == shard_name && lost.restored_time() == 0 &&
                 lost.reset_time() >= manifest.time();
        });
    for (int loss_index = 0; loss_index < collection.lost_ranges_size(); ++loss_index) {
      const messages::LostRanges& lost = collection.lost_ranges(loss_index);
      if (lost.shard_name() != shard_name || (has_pending_loss && lost.restored_time() != 0))
        continue;
      if (lost.reset_time() < manifest.time()) {
        refusal = "was reset before this backup was taken; use an earlier one";
      } else if (lost.restored_time() >= manifest.time()) {
        refusal = "has been restored since its reset, from this backup or a later one";
      } else if (backup == nullptr) {
        has_loss = true;
        progress.notices.push_back(fmt::format(
            "{} is not in the backup; its documents on {} stay lost.", current.name(), shard_name));
      } else if (lost.restored_time() != 0) {
        // A document that exists may be the earlier backup's version or a client's later write.
        has_loss = true;
        is_complete = false;
        progress.notices.push_back(fmt::format(
            "{} was restored from the backup of {}, and is left unchanged. For this backup's "
            "documents, restore it with --collection and --as.",
            current.name(), format_time(HybridTime{lost.restored_time()})));
      } else {
        has_loss = true;
        const std::uint64_t other_time = lost.first_backup_time() != manifest.time()
                                             ? lost.first_backup_time()
                                             : lost.other_backup_time();
        if (other_time != 0) {
          is_mixed = true;
          progress.notices.push_back(fmt::format(
              "{} keeps the documents that an unfinished restore loaded from the backup of {}. For "
              "this backup's versions, restore it with --collection and --as.",
              current.name(), format_time(HybridTime{other_time})));
        }
        completion.add_successor_set_ids(lost.successor_set_id());
        CO_ASSIGN_OR_RETURN(const bool is_loaded,
                            co_await load_lost_ranges(restore, *backup, collection, loss_index));
        is_complete = is_complete && is_loaded;
      }
    }
    if (!is_complete || is_mixed) incomplete_names.push_back(current.name());
    if (is_complete && backup != nullptr) completion.add_incarnations(current.incarnation());
  }
  if (!has_loss) {
    co_return make_error(ErrorCode::illegal_operation, "shard '{}' {}", shard_name, refusal);
  }
  CO_RETURN_IF_ERROR(co_await call_with_retries(cluster.runtime, cluster.config,
                                                methods::finish_restore, completion));
  if (incomplete_names.empty()) co_return Status();
  co_return make_error(ErrorCode::operation_failed, "everything is restored but documents of {}",
                       fmt::join(incomplete_names, ", "));
}

}  // namespace waybill::backup
