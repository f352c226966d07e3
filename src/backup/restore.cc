#include "backup/restore.h"

#include <map>

#include "backup/backup.h"
#include "backup/backup_files.h"
#include "backup/collection_loader.h"
#include "backup/required_version.h"
#include "backup/shard_losses.h"
#include "base/bytes.h"
#include "base/cluster_version.h"
#include "document/json.h"
#include "document/validation.h"
#include "messages/collection_metadata.h"
#include "messages/config_methods.h"
#include "messages/node_methods.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

namespace methods = messages::config_methods;

constexpr Duration index_build_timeout = 24h;
constexpr int max_keys_per_split = 5000;

template <typename Request, typename Reply>
Task<Status> run_command(ClusterAccess cluster, rpc::Method<Request, Reply> method,
                         const std::type_identity_t<Request>& request,
                         Duration timeout = request_timeout) {
  CO_RETURN_IF_ERROR(
      co_await call_with_retries(cluster.runtime, cluster.config, method, request, timeout));
  co_return Status();
}

// Returns the time by which a TTL index would delete, or a later one.
Task<Result<HybridTime>> read_expiry_time(ClusterAccess cluster) {
  CO_ASSIGN_OR_RETURN(
      const messages::ClockReply reply,
      co_await call_with_retries(cluster.runtime, cluster.config, messages::read_clock_method, {}));
  const HybridTime cluster_time = cluster.runtime.get_hybrid_clock().get_time();
  if (!reply.is_unconfirmed()) co_return cluster_time;
  // At most one of the two hosts' clocks is behind.
  co_return std::max({cluster_time, make_hybrid_time(WallTime(Duration(reply.unix_ns()))),
                      make_hybrid_time(cluster.runtime.read_host_clock())});
}

// Returns the bounds that divide the ranges into at most `part_count` runs of similar size.
std::vector<std::string> choose_part_bounds(const CollectionBackup& backup,
                                            std::size_t part_count) {
  // Each range counts one more byte, so that empty ranges are spread too.
  std::uint64_t total_bytes = 0;
  for (const RangeSummary& range : backup.ranges()) total_bytes += range.document_bytes() + 1;
  std::vector<std::string> bounds;
  std::uint64_t preceding_bytes = 0;
  for (const RangeSummary& range : backup.ranges()) {
    const std::uint64_t middle_bytes = preceding_bytes + range.document_bytes() / 2;
    if (preceding_bytes > 0 && middle_bytes * part_count >= (bounds.size() + 1) * total_bytes) {
      bounds.push_back(range.min());
    }
    preceding_bytes += range.document_bytes() + 1;
  }
  return bounds;
}

// A restore builds every index, so it does not matter which version of ICU built the original.
Status update_collation_versions(routing::CollectionMetadata& metadata) {
  using document::DocumentView;
  ASSIGN_OR_RETURN(const auto collation,
                   document::parse_new_collation(DocumentView(metadata.collation())));
  metadata.set_collation(collation.format_specification());
  for (routing::IndexDefinition& definition : *metadata.mutable_indexes()) {
    const DocumentView specification(definition.specification());
    ASSIGN_OR_RETURN(auto index, query::IndexSpecification::parse(specification));
    if (index.check_collation_version().ok()) continue;
    ASSIGN_OR_RETURN(index, index.adopt_collation_version());
    definition.set_specification(index.document);
  }
  return {};
}

// Restores one collection: creates it, places its empty ranges, loads it and builds its indexes.
class CollectionRestore {
 public:
  CollectionRestore(ClusterAccess cluster, const CollectionBackup& backup,
                    std::uint64_t backup_time, document::ShardKeyPattern pattern,
                    ExpiryPolicy expiry_policy)
      : cluster_(cluster),
        expiry_policy_(expiry_policy),
        backup_(backup),
        metadata_(backup.metadata()),
        pattern_(pattern),
        loader_(cluster, metadata_.name(), std::move(pattern)) {
    origin_.set_incarnation(metadata_.incarnation());
    origin_.set_backup_time(backup_time);
  }

  // `save` makes the record durable.
  Task<Status> run_steps(const std::string& directory, RestoreRecord::Collection& record,
                         const std::function<Task<Status>()>& save, Progress& progress) {
    const bool is_resumed = record.incarnation() != 0;
    record.clear_notices();
    record.clear_lacks_index();
    CO_RETURN_IF_ERROR(update_collation_versions(metadata_));
    progress.step = "creating " + metadata_.name();
    if (!is_resumed) {
      CO_RETURN_IF_ERROR(co_await save());
      CO_RETURN_IF_ERROR(co_await create_collection());
      CO_RETURN_IF_ERROR(co_await bind_loader());
      if (metadata_.is_sharded()) {
        // The balancer would merge the empty ranges again.
        CO_RETURN_IF_ERROR(co_await set_balancing(false));
        CO_RETURN_IF_ERROR(co_await place_ranges());
      }
    }
    CO_RETURN_IF_ERROR(co_await loader_.refresh_routing());
    if (is_resumed && loader_.get_incarnation() != IncarnationId{record.incarnation()}) {
      co_return make_error(ErrorCode::query_plan_killed, "{} was dropped during its restore",
                           metadata_.name());
    }
    record.set_incarnation(to_underlying(loader_.get_incarnation()));
    CO_RETURN_IF_ERROR(co_await save());

    progress.step = "loading " + metadata_.name();
    CO_ASSIGN_OR_RETURN(const HybridTime now, co_await read_expiry_time(cluster_));
    CO_ASSIGN_OR_RETURN(ExpiryGuard guard, ExpiryGuard::create(metadata_, now));
    CO_RETURN_IF_ERROR(
        co_await loader_.load_files(backup_, {directory, progress, guard, record, is_resumed}));
    // An index may delete expired documents, which a resumed load must not insert again.
    CO_RETURN_IF_ERROR(co_await save());
    CO_RETURN_IF_ERROR(apply_expiry_policy(guard.get_expired_count(), record));

    progress.step = "indexing " + metadata_.name();
    CO_RETURN_IF_ERROR(co_await create_indexes(is_resumed, record));
    CO_RETURN_IF_ERROR(co_await set_options());
    CO_RETURN_IF_ERROR(co_await set_zone_ranges(record));
    if (metadata_.is_sharded() && !backup_.is_balancing_disabled())
      CO_RETURN_IF_ERROR(co_await set_balancing(true));
    record.clear_loaded_batch_counts();
    record.set_is_finished(true);
    co_return co_await save();
  }

 private:
  Task<Status> create_collection() {
    if (!metadata_.is_sharded()) {
      messages::CreateCollectionRequest request;
      request.set_name(metadata_.name());
      request.set_collation(metadata_.collation());
      if (metadata_.is_view()) request.set_options(metadata_.options());
      *request.mutable_origin() = origin_;
      co_return co_await run_command(cluster_, methods::create_collection, request);
    }
    messages::ShardCollectionRequest request;
    request.set_name(metadata_.name());
    *request.mutable_origin() = origin_;
    request.set_shard_key(metadata_.shard_key());
    request.set_collation(metadata_.collation());
    request.set_is_unique(messages::enforces_unique_shard_key(metadata_));
    if (pattern_.has_hashed_prefix()) request.set_initial_range_count(1);
    co_return co_await run_command(cluster_, methods::shard_collection, request);
  }

  Task<Result<messages::ListCollectionsReply>> list_collection() {
    messages::ListCollectionsRequest request;
    request.set_name(metadata_.name());
    co_return co_await call_with_retries(cluster_.runtime, cluster_.config,
                                         methods::list_collections, request);
  }

  // Gives the loader its incarnation. Fails if a client has replaced the created collection.
  Task<Status> bind_loader() {
    CO_RETURN_IF_ERROR(co_await loader_.refresh_routing());
    CO_ASSIGN_OR_RETURN(const messages::ListCollectionsReply listed, co_await list_collection());
    for (const messages::CollectionSummary& summary : listed.collections()) {
      if (IncarnationId{summary.metadata().incarnation()} == loader_.get_incarnation())
        co_return messages::check_origin(metadata_.name(), summary.origin(), origin_);
    }
    co_return make_error(ErrorCode::query_plan_killed, "{} was dropped during its restore",
                         metadata_.name());
  }

  Task<Status> set_balancing(bool is_enabled) {
    messages::ConfigureBalancerRequest request;
    request.set_collection(metadata_.name());
    request.set_is_enabled(is_enabled);
    co_return co_await run_command(cluster_, methods::configure_balancer, request);
  }

  // Moves one run of ranges to each shard before splitting it, so the number of moves is small.
  Task<Status> place_ranges() {
    const std::vector<std::string> shard_names = loader_.get_available_shard_names();
    // The balancers of earlier releases have created bounds that are no shard keys.
    const auto is_malformed = [this](const std::string& bound) {
      return !pattern_.is_expressible_bound(bound);
    };
    std::vector<std::string> part_bounds = choose_part_bounds(backup_, shard_names.size());
    std::erase_if(part_bounds, is_malformed);
    CO_RETURN_IF_ERROR(co_await split_ranges(part_bounds));
    for (std::size_t index = 0; !part_bounds.empty() && index <= part_bounds.size(); ++index) {
      messages::MoveRangeRequest request;
      *request.mutable_collection() = loader_.make_reference();
      request.set_min(index == 0 ? std::string(document::key_space_min) : part_bounds[index - 1]);
      request.set_recipient(shard_names[index]);
      CO_RETURN_IF_ERROR(co_await run_command(cluster_, methods::move_range, request));
    }
    std::vector<std::string> bounds;
    for (int index = 1; index < backup_.ranges_size(); ++index)
      bounds.push_back(backup_.ranges(index).min());
    std::erase_if(bounds, is_malformed);
    co_return co_await split_ranges(bounds);
  }

  Task<Status> split_ranges(const std::vector<std::string>& bounds) {
    for (auto bound = bounds.begin(); bound != bounds.end();) {
      messages::SplitRangesRequest request;
      *request.mutable_collection() = loader_.make_reference();
      while (bound != bounds.end() && request.split_keys_size() < max_keys_per_split)
        request.add_split_keys(*bound++);
      CO_RETURN_IF_ERROR(co_await run_command(cluster_, methods::split_ranges, request));
    }
    co_return Status();
  }

  Status apply_expiry_policy(std::uint64_t expired_count, RestoreRecord::Collection& record) {
    if (expiry_policy_ == ExpiryPolicy::always ||
        (expiry_policy_ == ExpiryPolicy::unless_documents_expired && expired_count == 0)) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> commands, remove_expiry(metadata_));
    for (const std::string& command : commands) {
      record.add_notices(fmt::format(
          "A TTL index of {} is restored without expiry; {} documents have expired. To delete "
          "them and resume expiry, run {}",
          metadata_.name(), expired_count, command));
    }
    return {};
  }

  // Sharding adds an index on the shard key, for which the backup may have another name or options.
  // An interrupted restore may have built an index with another expiry. Clients' indexes remain.
  Task<Status> drop_unlisted_indexes(bool is_resumed) {
    CO_ASSIGN_OR_RETURN(const messages::ListCollectionsReply listed, co_await list_collection());
    if (listed.collections().empty()) co_return Status();
    messages::DropIndexesRequest request;
    *request.mutable_collection() = loader_.make_reference();
    for (const routing::IndexDefinition& index : listed.collections(0).metadata().indexes()) {
      const auto& indexes = metadata_.indexes();
      const bool is_own =
          (metadata_.is_sharded() && index.name() == query::make_shard_key_index(pattern_).name) ||
          (is_resumed &&
           std::ranges::count(indexes, index.name(), &routing::IndexDefinition::name) > 0);
      if (is_own && std::ranges::count(indexes, index.specification(),
                                       &routing::IndexDefinition::specification) == 0) {
        request.add_index_ids(index.id());
      }
    }
    if (request.index_ids().empty()) co_return Status();
    co_return co_await run_command(cluster_, methods::drop_indexes, request);
  }

  // The zones of the shards belong to the cluster, so its operator assigns them.
  Task<Status> set_zone_ranges(RestoreRecord::Collection& record) {
    std::set<std::string> missing_zones;
    for (const messages::ZoneRange& range : backup_.zone_ranges()) {
      messages::UpdateZoneRangeRequest request;
      *request.mutable_collection() = loader_.make_reference();
      *request.mutable_range() = range;
      Status status = co_await run_command(cluster_, methods::update_zone_range, request);
      if (!status.ok() && status.error().code != ErrorCode::zone_not_found) co_return status;
      if (!status.ok()) missing_zones.insert(range.zone());
    }
    for (const std::string& zone : missing_zones) {
      record.add_notices(
          fmt::format("{} is restored without its ranges of zone '{}', which has no shard here.",
                      metadata_.name(), zone));
    }
    co_return Status();
  }

  Task<Status> set_options() {
    if (metadata_.options().empty()) co_return Status();
    messages::ModifyCollectionRequest request;
    *request.mutable_collection() = loader_.make_reference();
    request.set_options_change(metadata_.options());
    co_return co_await run_command(cluster_, methods::modify_collection, request);
  }

  Task<Status> create_indexes(bool is_resumed, RestoreRecord::Collection& record) {
    if (metadata_.indexes().empty()) co_return Status();
    CO_RETURN_IF_ERROR(co_await drop_unlisted_indexes(is_resumed));
    messages::CreateIndexesRequest request;
    *request.mutable_collection() = loader_.make_reference();
    *request.mutable_indexes() = metadata_.indexes();
    request.set_is_restore(true);
    while (!request.indexes().empty()) {
      Status status =
          co_await run_command(cluster_, methods::create_indexes, request, index_build_timeout);
      if (status.ok()) break;
      // Release 0.3.0 could store documents that a global index cannot hold.
      const auto violated = std::ranges::find_if(request.indexes(), [&](const auto& index) {
        return index.backfill_number() > 0 &&
               status.error().message.ends_with(", in the build of index " + index.name());
      });
      if (violated == request.indexes().end()) co_return status;
      record.set_lacks_index(true);
      record.add_notices(fmt::format(
          "{} is restored without a global index: {}. Correct the documents, and create {}",
          metadata_.name(), status.error().message,
          document::to_json(document::DocumentView(violated->specification()))));
      request.mutable_indexes()->erase(violated);
    }
    co_return Status();
  }

  ClusterAccess cluster_;
  ExpiryPolicy expiry_policy_;
  const CollectionBackup& backup_;
  routing::CollectionMetadata metadata_;
  messages::BackupOrigin origin_;
  document::ShardKeyPattern pattern_;
  CollectionLoader loader_;
};

// Returns the record of the interrupted restore, or else a new one.
Task<Result<RestoreRecord>> load_record(ClusterAccess cluster, const Manifest& manifest,
                                        const std::string& path) {
  RestoreRecord record;
  if (path.empty()) co_return record;
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                      co_await list_current_shards(cluster));
  const std::uint64_t checksum = compute_backup_checksum(manifest);
  record.set_backup_checksum(checksum);
  record.set_config_set_id(shards.config_set_id());
  const Status status = read_record(cluster.runtime.get_file_system(), path, record);
  if (!status.ok() && status.error().code != ErrorCode::not_found) co_return status.error();
  if (record.backup_checksum() == checksum && record.config_set_id() == shards.config_set_id())
    co_return record;
  co_return make_error(ErrorCode::invalid_options,
                       "--progress-file {} belongs to the restore of another backup or into "
                       "another cluster",
                       path);
}

// Fails if a collection exists that the recorded restore did not create. Removes from `record` the
// collections that have been dropped.
Task<Status> check_no_conflict(ClusterAccess cluster, const Manifest& manifest,
                               RestoreRecord& record) {
  const messages::ListCollectionsRequest request;
  CO_ASSIGN_OR_RETURN(const messages::ListCollectionsReply listed,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 methods::list_collections, request));
  std::map<std::string_view, const messages::CollectionSummary*> summaries;
  for (const messages::CollectionSummary& summary : listed.collections())
    summaries[summary.metadata().name()] = &summary;
  for (const CollectionBackup& backup : manifest.collections()) {
    const std::string& name = backup.metadata().name();
    const auto recorded = record.collections().find(backup.metadata().incarnation());
    const bool is_recorded =
        recorded != record.collections().end() && recorded->second.name() == name;
    if (!summaries.contains(name)) {
      record.mutable_collections()->erase(backup.metadata().incarnation());
      continue;
    }
    const messages::CollectionSummary& existing = *summaries.at(name);
    if (is_recorded && existing.origin().backup_time() == manifest.time() &&
        existing.origin().incarnation() == backup.metadata().incarnation() &&
        (recorded->second.incarnation() == 0 ||
         recorded->second.incarnation() == existing.metadata().incarnation())) {
      continue;
    }
    co_return make_error(
        ErrorCode::namespace_exists,
        "the collection {} exists; drop it, or restore it alone under another name", name);
  }
  co_return Status();
}

Task<Status> check_cluster_version(ClusterAccess cluster, const Manifest& manifest) {
  const std::optional<std::string> feature = find_release_0_3_feature(manifest);
  if (!feature) co_return Status();
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                      co_await list_current_shards(cluster));
  if (ClusterVersion{shards.cluster_version()} >= ClusterVersion::release_0_3) co_return Status();
  co_return make_error(ErrorCode::illegal_operation,
                       "{} can be restored only after the upgrade; upgrade every node, and run "
                       "'waybill cluster finalize-upgrade'",
                       *feature);
}

Result<document::ShardKeyPattern> parse_shard_key(const CollectionBackup& backup) {
  RETURN_IF_ERROR(document::validate_document(backup.metadata().shard_key()));
  return document::ShardKeyPattern::parse(document::DocumentView(backup.metadata().shard_key()));
}

Task<Status> save_progress(Runtime& runtime, const std::string& path, const RestoreRecord& record) {
  if (path.empty()) co_return Status();
  co_return co_await save_record(runtime, path, record);
}

Task<Status> restore_collections(ClusterAccess cluster, const Manifest& manifest,
                                 const RestoreOptions& options, RestoreRecord& record,
                                 Progress& progress) {
  const std::function<Task<Status>()> save = [&] {
    return save_progress(cluster.runtime, options.progress_path, record);
  };
  for (const CollectionBackup& backup : manifest.collections()) {
    RestoreRecord::Collection& entry =
        (*record.mutable_collections())[backup.metadata().incarnation()];
    entry.set_name(backup.metadata().name());
    Status status;
    if (!entry.is_finished()) {
      CO_ASSIGN_OR_RETURN(auto pattern, parse_shard_key(backup));
      CollectionRestore restore(cluster, backup, manifest.time(), std::move(pattern),
                                options.expiry_policy);
      status = co_await restore.run_steps(options.directory, entry, save, progress);
    }
    std::ranges::copy(entry.notices(), std::back_inserter(progress.notices));
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace

Task<Status> restore_user(ClusterAccess cluster, const messages::UserRecord& user) {
  messages::ChangeUserRequest request;
  request.set_name(user.name());
  request.set_content(user.content());
  const Status created = co_await run_command(cluster, methods::change_user, request);
  const bool exists =
      !created.ok() && created.error().code == ErrorCode::conflicting_operation_in_progress;
  co_return exists ? Status() : created;
}

Result<Manifest> select_collection(const Manifest& manifest, const std::string& name,
                                   const std::string& new_name) {
  std::vector<std::string_view> names;
  for (const CollectionBackup& backup : manifest.collections()) {
    if (names.emplace_back(backup.metadata().name()) != name) continue;
    Manifest selection;
    selection.set_time(manifest.time());
    selection.set_shard_count(manifest.shard_count());
    selection.set_config_set_id(manifest.config_set_id());
    selection.set_cluster_uuid(manifest.cluster_uuid());
    *selection.mutable_shards() = manifest.shards();
    CollectionBackup& selected = *selection.add_collections() = backup;
    if (!new_name.empty()) selected.mutable_metadata()->set_name(new_name);
    return selection;
  }
  return make_error(ErrorCode::namespace_not_found, "the backup has no collection {}; it has: {}",
                    name, fmt::join(names, ", "));
}

Task<Status> restore_backup(ClusterAccess cluster, const Manifest& manifest,
                            const RestoreOptions& options, Progress& progress) {
  Runtime& runtime = cluster.runtime;
  const std::string& path = options.progress_path;
  progress.start_step("checking the cluster", count_bytes(manifest));
  CO_RETURN_IF_ERROR(co_await check_cluster_version(cluster, manifest));
  CO_ASSIGN_OR_RETURN(RestoreRecord record, co_await load_record(cluster, manifest, path));
  CO_RETURN_IF_ERROR(co_await check_no_conflict(cluster, manifest, record));
  for (const std::string& name : manifest.database_names()) {
    messages::EnableShardingRequest request;
    request.set_database(name);
    request.set_is_restore(true);
    CO_RETURN_IF_ERROR(co_await run_command(cluster, methods::enable_sharding, request));
  }
  Task<Status> task = restore_collections(cluster, manifest, options, record, progress);
  if (!path.empty()) task = run_with_checkpoints(runtime, std::move(task), path, record);
  CO_RETURN_IF_ERROR(co_await task);
  for (const messages::UserRecord& user : manifest.users())
    CO_RETURN_IF_ERROR(co_await restore_user(cluster, user));
  if (!path.empty()) {
    auto remove_file = [&file_system = runtime.get_file_system(), path] {
      return file_system.remove_path(path);
    };
    CO_RETURN_IF_ERROR(
        co_await run_in_background(runtime, ThreadPool::bulk, std::move(remove_file)));
  }
  for (const auto& [incarnation, collection] : record.collections()) {
    if (!collection.lacks_index()) continue;
    co_return make_error(ErrorCode::operation_failed,
                         "every document is restored, but {} lacks a global index",
                         collection.name());
  }
  co_return Status();
}

}  // namespace waybill::backup
