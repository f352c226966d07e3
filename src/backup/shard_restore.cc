#include "backup/shard_restore.h"

#include "backup/archive/archive_files.h"
#include "backup/backup.h"
#include "backup/holder_restore.h"
#include "backup/shard_losses.h"
#include "document/shard_key_pattern.h"
#include "messages/config_methods.h"
#include "messages/load_marks.h"
#include "query/index_specification.h"

namespace waybill::backup {
namespace {

namespace config_methods = messages::config_methods;
namespace shard_methods = messages::shard_methods;
using document::KeyInterval;
using messages::CollectionSummary;

constexpr int marks_per_request = 4096;

bool is_same_cluster(const Manifest& manifest, const messages::ListShardsReply& shards,
                     const ShardRestoreOptions& options) {
  if (!manifest.cluster_uuid().empty()) return manifest.cluster_uuid() == shards.cluster_uuid();
  const std::uint64_t id = manifest.config_set_id();
  if (id == 0) return options.assumes_same_cluster;
  return id == shards.config_set_id() || std::ranges::count(shards.former_config_set_ids(), id) > 0;
}

// Decides which collection of the backup has the documents of a collection of the cluster.
class BackupMatcher {
 public:
  BackupMatcher(const Manifest& manifest, const messages::ListShardsReply& shards,
                ShardRestoreOptions options)
      : manifest_(manifest),
        matches_by_name_(options.matches_by_name),
        is_same_cluster_(is_same_cluster(manifest, shards, options)) {}

  // The error tells the operator what else to load.
  Result<const CollectionBackup*> find_backup(const CollectionSummary& current) const {
    const auto found = std::ranges::find_if(manifest_.collections(), [&](const auto& backup) {
      const std::uint64_t incarnation = backup.metadata().incarnation();
      if (matches_by_name_) return backup.metadata().name() == current.metadata().name();
      // Incarnations repeat across clusters.
      return (is_same_cluster_ && incarnation == current.metadata().incarnation()) ||
             (current.origin().backup_time() == manifest_.time() &&
              current.origin().incarnation() == incarnation);
    });
    if (found != manifest_.collections().end()) return &*found;
    return Error{ErrorCode::namespace_not_found, describe_mismatch(current)};
  }

 private:
  std::string describe_mismatch(const CollectionSummary& current) const {
    const std::string& name = current.metadata().name();
    if (!is_same_cluster_ && !matches_by_name_) {
      return manifest_.config_set_id() == 0
                 ? "the backup has no cluster identifier. If it is of this cluster, pass "
                   "--assume-same-cluster"
                 : "the backup was taken from another cluster";
    }
    if (std::ranges::none_of(manifest_.collections(), [&](const CollectionBackup& backup) {
          return backup.metadata().name() == name;
        })) {
      return "it is not in the backup";
    }
    const std::string cause = current.has_origin()
                                  ? "it was created from the backup of " +
                                        format_time(HybridTime{current.origin().backup_time()})
                                  : "it was created, restored or replaced after the backup";
    return fmt::format(
        "{0}. To load the backup's collection of that name anyway, pass --collection {1} --as {1}",
        cause, name);
  }

  const Manifest& manifest_;
  bool matches_by_name_;
  bool is_same_cluster_;
};

bool is_unique_global(const routing::IndexDefinition& index) {
  const auto specification =
      query::IndexSpecification::parse(document::DocumentView(index.specification()));
  return index.backfill_number() > 0 && (!specification.ok() || specification->is_unique);
}

struct ShardRestore {
  ClusterAccess cluster;
  Runtime& runtime;
  replication::ReplicaSetClient& shard;
  const std::string& directory;
  const messages::ListLostRangesReply& listed;
  ShardRestoreOptions options;
  Progress& progress;
};

// One load of messages/lost_ranges.proto.
class CollectionLoad {
 public:
  CollectionLoad(const ShardRestore& restore, const LostCollection& lost,
                 document::ShardKeyPattern pattern)
      : restore_(restore),
        lost_(lost),
        pattern_(std::move(pattern)),
        identity_(make_load_identity(restore.runtime, restore.listed, lost)),
        intervals_(restore.options.replaces_outdated
                       ? messages::decode_interval_set(lost.ranges().intervals())
                       : messages::get_load_intervals(lost.ranges())) {}

  // Returns why ranges of the collection remain lost, or an empty string.
  Task<Result<std::string>> load_backup(const CollectionBackup& backup) {
    if (!intervals_.empty()) {
      // Until the collection was sharded, the fields of its shard key could still change.
      if (backup.metadata().shard_key() != lost_.shard_key() &&
          !intervals_.front().contains(KeyInterval())) {
        co_return std::string(
            "it was sharded after the backup, which cannot tell the lost documents from the "
            "others. Roll the backup forward");
      }
      CO_RETURN_IF_ERROR(co_await load_files(backup));
      if (refused_count_ > 0) {
        co_return fmt::format(
            "{} documents were refused, first with: {}. Remove the cause, such as the index or the "
            "other document with a unique key, and repeat the command; "
            "accept-loss --ranges would serve the other {} documents",
            refused_count_, first_refusal_, loaded_count_);
      }
      CO_RETURN_IF_ERROR(co_await finish_load());
    }
    if (restore_.options.replaces_outdated || lost_.ranges().outdated_intervals().empty())
      co_return std::string();
    co_return std::string(
        "the shard has an outdated copy of ranges that may have moved away and back, which may be "
        "newer than the backup. --replace-outdated replaces it; accept-loss --ranges keeps it");
  }

 private:
  Task<Status> load_files(const CollectionBackup& backup) {
    messages::BeginLoadRequest request;
    *request.mutable_identity() = identity_;
    request.set_replaces_outdated(restore_.options.replaces_outdated);
    restore_.progress.step = "clearing " + lost_.name();
    while (true) {
      CO_ASSIGN_OR_RETURN(const messages::BeginLoadReply reply,
                          co_await call_with_retries(restore_.runtime, restore_.shard,
                                                     shard_methods::begin_load, request));
      if (reply.is_cleared()) break;
      request.set_resume_key(reply.resume_key());
    }
    restore_.progress.step = "loading " + lost_.name();
    // First, because accept-loss --ranges serves the documents of an interrupted load.
    CO_RETURN_IF_ERROR(co_await load_marks(backup));
    std::vector<Task<Status>> loads;
    for (const DocumentFile& file : backup.files()) loads.push_back(load_file(file));
    co_return co_await run_in_parallel(restore_.runtime, std::move(loads));
  }

  Task<Status> load_marks(const CollectionBackup& backup) {
    for (auto next = backup.marks().begin(); next != backup.marks().end();) {
      messages::LoadMarksRequest request;
      *request.mutable_identity() = identity_;
      while (next != backup.marks().end() && request.marks_size() < marks_per_request)
        *request.add_marks() = *next++;
      const auto reply = co_await call_with_retries(restore_.runtime, restore_.shard,
                                                    shard_methods::load_marks, request);
      if (!reply.ok() && reply.error().code == ErrorCode::command_not_found) {
        restore_.progress.notices.push_back(
            fmt::format("{}: the shard runs an earlier release, which applies a retry of a "
                        "restored write again.",
                        lost_.name()));
        break;
      }
      CO_RETURN_IF_ERROR(reply);
    }
    co_return Status();
  }

  Task<Status> load_file(const DocumentFile& file) {
    CHECK(file.size() == 0 || !file.batch_checksums().empty(), "{} has not been verified",
          file.name());
    const DocumentHandler handler = [this](std::vector<std::string> documents) {
      return load_documents(std::move(documents));
    };
    CO_RETURN_IF_ERROR(co_await read_document_file(restore_.runtime, restore_.directory, file,
                                                   restore_.progress, &handler));
    co_return Status();
  }

  Task<Status> load_documents(std::vector<std::string> documents) {
    messages::LoadDocumentsRequest request;
    *request.mutable_identity() = identity_;
    for (std::string& content : documents) {
      Result<std::string> key = pattern_.extract_document_key(document::DocumentView(content));
      if (!key.ok()) {
        add_refusals(1, key.error().message);
      } else if (document::interval_set_contains(intervals_, *key)) {
        request.add_keys(*std::move(key));
        request.add_documents(std::move(content));
      }
    }
    if (request.keys().empty()) co_return Status();
    CO_ASSIGN_OR_RETURN(const messages::LoadDocumentsReply reply,
                        co_await call_with_retries(restore_.runtime, restore_.shard,
                                                   shard_methods::load_documents, request));
    add_refusals(reply.refused_count(), reply.first_refusal());
    loaded_count_ += request.keys_size() - reply.refused_count();
    co_return Status();
  }

  Task<Status> finish_load() {
    messages::FinishLoadRequest request;
    *request.mutable_identity() = identity_;
    CO_RETURN_IF_ERROR(co_await call_with_retries(restore_.runtime, restore_.shard,
                                                  shard_methods::finish_load, request));
    restore_.progress.notices.push_back(fmt::format("{}: inserted {} documents on {}.",
                                                    lost_.name(), loaded_count_,
                                                    restore_.shard.get_replica_set().name()));
    co_return Status();
  }

  void add_refusals(std::uint64_t count, const std::string& first_message) {
    if (refused_count_ == 0) first_refusal_ = first_message;
    refused_count_ += count;
  }

  const ShardRestore& restore_;
  const LostCollection& lost_;
  document::ShardKeyPattern pattern_;
  messages::LoadIdentity identity_;
  std::vector<KeyInterval> intervals_;
  std::uint64_t loaded_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::string first_refusal_;
};

// Returns why ranges of the collection remain lost, or an empty string.
Task<Result<std::string>> restore_collection(const ShardRestore& restore,
                                             const BackupMatcher& matcher,
                                             const CollectionSummary& current,
                                             const LostCollection& lost) {
  const Result<const CollectionBackup*> backup = matcher.find_backup(current);
  if (!backup.ok()) co_return backup.error().message;
  CO_ASSIGN_OR_RETURN(auto pattern,
                      document::ShardKeyPattern::parse(document::DocumentView(lost.shard_key())));
  if (std::ranges::any_of(current.metadata().indexes(), is_unique_global)) {
    restore.progress.step = "reading the unique keys of " + lost.name();
    const Status status = co_await restore_holders(restore.cluster, current.metadata().name(),
                                                   IncarnationId{lost.incarnation()});
    if (!status.ok()) co_return status.error().message;
  }
  CollectionLoad load(restore, lost, std::move(pattern));
  Result<std::string> cause = co_await load.load_backup(**backup);
  // The collection was dropped during its load.
  if (!cause.ok() && cause.error().code == ErrorCode::namespace_not_found) co_return std::string();
  co_return cause;
}

}  // namespace

Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name,
                           ShardRestoreOptions options, Progress& progress) {
  Runtime& runtime = cluster.runtime;
  progress.start_step("checking the cluster", count_bytes(manifest));
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                      co_await list_current_shards(cluster));
  CO_ASSIGN_OR_RETURN(replication::ReplicaSet replica_set, find_shard_set(shards, shard_name));
  replication::ReplicaSetClient shard(runtime, cluster.client, std::move(replica_set));
  CO_ASSIGN_OR_RETURN(const messages::ListLostRangesReply listed,
                      co_await list_lost_ranges(runtime, shard));
  if (listed.collections().empty()) {
    co_return make_error(ErrorCode::illegal_operation,
                         "shard '{}' has no lost ranges; nothing was changed", shard_name);
  }
  CO_ASSIGN_OR_RETURN(
      const messages::ListCollectionsReply catalog,
      co_await call_with_retries(runtime, cluster.config, config_methods::list_collections, {}));
  std::map<std::uint64_t, const CollectionSummary*> summaries;
  for (const CollectionSummary& summary : catalog.collections())
    summaries[summary.metadata().incarnation()] = &summary;
  const BackupMatcher matcher(manifest, shards, options);
  const ShardRestore restore{cluster, runtime, shard, directory, listed, options, progress};
  for (const LostCollection& lost : listed.collections()) {
    const auto summary = summaries.find(lost.incarnation());
    if (summary == summaries.end()) continue;
    CO_ASSIGN_OR_RETURN(const std::string cause,
                        co_await restore_collection(restore, matcher, *summary->second, lost));
    if (!cause.empty())
      progress.notices.push_back(fmt::format("{} is not restored: {}.", lost.name(), cause));
  }
  CO_ASSIGN_OR_RETURN(const messages::ListLostRangesReply remaining,
                      co_await list_lost_ranges(runtime, shard));
  if (remaining.collections().empty()) co_return Status();
  co_return make_error(
      ErrorCode::range_lost,
      "{0} still refuses requests for these lost ranges:\n{1}Restore them, or give "
      "them up with 'waybill cluster accept-loss {0} --ranges'",
      shard_name, describe_lost_ranges(remaining));
}

}  // namespace waybill::backup
