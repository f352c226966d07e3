#include "backup/shard_restore.h"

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

// Returns the number of documents that a unique index refused.
Task<Result<std::uint64_t>> load_lost_ranges(ClusterAccess cluster, const std::string& directory,
                                             const CollectionBackup& backup,
                                             const routing::CollectionMetadata& current,
                                             const messages::LostRanges& lost, Progress& progress) {
  progress.step = "loading " + current.name();
  // The collection may have been sharded since the backup.
  CO_ASSIGN_OR_RETURN(
      auto pattern, document::ShardKeyPattern::parse(document::DocumentView(current.shard_key())));
  CollectionLoader loader(cluster, current.name(), std::move(pattern));
  CO_RETURN_IF_ERROR(co_await loader.refresh_routing());
  const messages::CollectionReference reference = loader.make_reference();
  if (reference.incarnation() != current.incarnation() ||
      reference.key_version() != current.key_version()) {
    co_return make_error(
        ErrorCode::query_plan_killed,
        "{} was dropped, renamed or sharded during the restore; repeat the command",
        current.name());
  }
  loader.restrict_to_ranges(lost);
  CO_RETURN_IF_ERROR(co_await loader.load_files(directory, backup, progress, nullptr));
  progress.notices.push_back(fmt::format("{}: inserted {} documents on {}.", current.name(),
                                         loader.get_inserted_count(), lost.shard_name()));
  if (loader.get_conflict_count() > 0) {
    progress.notices.push_back(fmt::format("{}: a unique index refused {} documents, first with {}",
                                           current.name(), loader.get_conflict_count(),
                                           loader.get_first_conflict()));
  }
  co_return loader.get_conflict_count();
}

}  // namespace

Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name, Progress& progress) {
  progress.start_step("checking the cluster", count_bytes(manifest));
  CO_ASSIGN_OR_RETURN(
      const messages::ListCollectionsReply listed,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_collections, {}));
  CO_RETURN_IF_ERROR(co_await check_same_cluster(cluster, manifest, listed));
  messages::FinishRestoreRequest completion;
  bool has_earlier_loss = false;
  std::uint64_t conflict_count = 0;
  for (const messages::CollectionSummary& collection : listed.collections()) {
    const routing::CollectionMetadata& current = collection.metadata();
    for (const messages::LostRanges& lost : collection.lost_ranges()) {
      if (lost.shard_name() != shard_name) continue;
      if (lost.reset_time() < manifest.time()) {
        has_earlier_loss = true;
        continue;
      }
      completion.add_successor_set_ids(lost.successor_set_id());
      if (const CollectionBackup* backup = find_backup(manifest, current)) {
        CO_ASSIGN_OR_RETURN(
            const std::uint64_t count,
            co_await load_lost_ranges(cluster, directory, *backup, current, lost, progress));
        conflict_count += count;
      } else {
        progress.notices.push_back(fmt::format(
            "{} is not in the backup; its documents on {} stay lost.", current.name(), shard_name));
      }
    }
  }
  if (completion.successor_set_ids().empty()) {
    co_return make_error(ErrorCode::illegal_operation, "shard '{}' {}", shard_name,
                         has_earlier_loss
                             ? "was reset before this backup was taken; use an earlier one"
                             : "has not been reset, or has been restored since");
  }
  if (conflict_count > 0) {
    co_return make_error(
        ErrorCode::duplicate_key,
        "{} documents conflict with others in a unique index, and all the rest are "
        "restored. To restore them too, drop that index and repeat the command",
        conflict_count);
  }
  CO_RETURN_IF_ERROR(co_await call_with_retries(cluster.runtime, cluster.config,
                                                methods::finish_restore, completion));
  co_return Status();
}

}  // namespace waybill::backup
