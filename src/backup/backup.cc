#include "backup/backup.h"

#include "backup/backup_files.h"
#include "backup/cluster_snapshot.h"
#include "config/commands/index_plans.h"
#include "runtime/executor.h"
#include "shard/ownership/schema.h"

namespace waybill::backup {
namespace {

struct OwnedRange {
  storage::KeyRange stored_keys;
  RangeSummary* summary;
};

struct BackupJob {
  Runtime& runtime;
  ClusterSnapshot& snapshot;
  const std::string& directory;
  Progress& progress;
  // A shard serves one file at a time, or many collections would queue in its I/O budget.
  std::map<ShardId, Mutex>& shard_mutexes;
};

Task<Status> copy_ranges(BackupJob job, ShardId shard, std::vector<OwnedRange> ranges,
                         DocumentFile& file) {
  const Mutex::Lock lock =
      co_await job.shard_mutexes.try_emplace(shard, job.runtime).first->second.lock();
  FileSystem& file_system = job.runtime.get_file_system();
  CO_ASSIGN_OR_RETURN(DocumentWriter created,
                      co_await run_in_background(job.runtime, ThreadPool::read,
                                                 [&file_system, directory = job.directory, file] {
                                                   return DocumentWriter::create(file_system,
                                                                                 directory, file);
                                                 }));
  const auto writer = std::make_shared<DocumentWriter>(std::move(created));
  for (OwnedRange& range : ranges) {
    for (bool is_complete = false; !is_complete;) {
      CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                          co_await job.snapshot.scan_shard(shard, range.stored_keys));
      const std::size_t document_count = result.entries.size();
      std::uint64_t byte_count = 0;
      for (const storage::KeyValue& entry : result.entries) byte_count += entry.value.size();
      CO_RETURN_IF_ERROR(co_await run_in_background(job.runtime, ThreadPool::read,
                                                    [writer, entries = std::move(result.entries)] {
                                                      std::vector<std::string_view> documents;
                                                      documents.reserve(entries.size());
                                                      for (const storage::KeyValue& entry : entries)
                                                        documents.emplace_back(entry.value);
                                                      return writer->append_documents(documents);
                                                    }));
      range.summary->set_document_bytes(range.summary->document_bytes() + byte_count);
      job.progress.document_count += document_count;
      job.progress.byte_count += byte_count;
      is_complete = result.is_complete;
      range.stored_keys = std::move(result.remaining_range);
    }
  }
  file = writer->get_summary();
  co_return co_await run_in_background(job.runtime, ThreadPool::read,
                                       [writer] { return writer->sync(); });
}

// Adds the collection to `manifest`, and one task per owner to `copies`.
Status plan_collection(BackupJob job, const config::Collection& collection, Manifest& manifest,
                       std::vector<Task<Status>>& copies) {
  CollectionBackup& backup = *manifest.add_collections();
  const routing::CollectionMetadata& metadata = *backup.mutable_metadata() =
      config::get_built_metadata(collection.record);
  backup.set_is_balancing_disabled(collection.record.is_balancing_disabled());

  ASSIGN_OR_RETURN(const auto schema, shard::Schema::compile(metadata));
  std::map<ShardId, std::vector<OwnedRange>> ranges_by_owner;
  collection.get_table().visit_ranges(
      document::key_space_min, document::key_space_max, [&](const routing::RangeView& range) {
        RangeSummary* summary = backup.add_ranges();
        summary->set_min(std::string(range.min));
        ranges_by_owner[range.shard].push_back(
            {{schema->make_document_key(range.min), schema->make_document_key(range.max)},
             summary});
        return true;
      });
  for (auto& [owner, ranges] : ranges_by_owner) {
    DocumentFile& file = *backup.add_files();
    file.set_name(fmt::format("collection{}-shard{}.bson", metadata.incarnation(), owner));
    copies.push_back(copy_ranges(job, owner, std::move(ranges), file));
  }
  return {};
}

Task<Result<Manifest>> copy_cluster(BackupJob job) {
  job.progress.start_step("choosing a consistent cut");
  CO_RETURN_IF_ERROR(co_await job.snapshot.acquire());
  const config::Catalog& catalog = job.snapshot.get_catalog();
  Manifest manifest;
  manifest.set_time(to_underlying(job.snapshot.get_time()));
  manifest.set_shard_count(catalog.shards.size());
  manifest.set_config_set_id(job.snapshot.get_config_set_id());
  manifest.set_cluster_uuid(job.snapshot.get_cluster_uuid());
  const auto& last_entry_times = job.snapshot.get_last_entry_times();
  manifest.mutable_last_entry_times()->insert(last_entry_times.begin(), last_entry_times.end());
  for (const auto& [id, shard] : catalog.shards) *manifest.add_shards() = shard;
  for (const auto& [name, database] : catalog.databases) manifest.add_database_names(name);
  for (const auto& [name, user] : catalog.users) *manifest.add_users() = user;

  std::vector<Task<Status>> copies;
  for (const auto& [name, collection] : catalog.collections) {
    const std::optional<std::string> name_in_cut = job.snapshot.find_name_in_cut(collection);
    if (!name_in_cut) continue;
    CO_RETURN_IF_ERROR(plan_collection(job, collection, manifest, copies));
    manifest.mutable_collections()->rbegin()->mutable_metadata()->set_name(*name_in_cut);
  }
  job.progress.start_step("copying");
  CO_RETURN_IF_ERROR(co_await run_in_parallel(job.runtime, std::move(copies)));
  co_return manifest;
}

Task<Status> verify_file(Runtime& runtime, const std::string& directory, DocumentFile& file,
                         Progress& progress) {
  CO_ASSIGN_OR_RETURN(const DocumentFile summary,
                      co_await read_document_file(runtime, directory, file, progress, nullptr));
  *file.mutable_batch_checksums() = summary.batch_checksums();
  co_return Status();
}

std::uint64_t sum_files(const Manifest& manifest,
                        std::uint64_t (DocumentFile::*get_value)() const) {
  std::uint64_t sum = 0;
  for (const CollectionBackup& collection : manifest.collections()) {
    for (const DocumentFile& file : collection.files()) sum += (file.*get_value)();
  }
  return sum;
}

}  // namespace

Task<Result<Manifest>> create_backup(ClusterAccess cluster, std::string directory,
                                     Progress& progress) {
  Runtime& runtime = cluster.runtime;
  FileSystem& file_system = runtime.get_file_system();
  CO_ASSIGN_OR_RETURN(const auto claim,
                      DirectoryClaim::acquire(file_system, directory, runtime.generate_random()));
  ClusterSnapshot snapshot(cluster);
  std::map<ShardId, Mutex> shard_mutexes;
  const BackupJob job{runtime, snapshot, directory, progress, shard_mutexes};
  Result<Manifest> manifest = co_await copy_cluster(job);
  co_await snapshot.release();
  if (!manifest.ok()) co_return manifest;
  Manifest verified = *manifest;
  CO_RETURN_IF_ERROR(co_await verify_backup(runtime, directory, verified, progress));
  CO_RETURN_IF_ERROR(co_await run_in_background(
      runtime, ThreadPool::read, [&file_system, directory, content = *manifest] {
        return write_manifest(file_system, directory, content);
      }));
  co_return manifest;
}

Task<Status> verify_backup(Runtime& runtime, const std::string& directory, Manifest& manifest,
                           Progress& progress) {
  progress.start_step("verifying checksums", count_bytes(manifest));
  std::vector<Task<Status>> checks;
  for (CollectionBackup& collection : *manifest.mutable_collections()) {
    for (DocumentFile& file : *collection.mutable_files())
      checks.push_back(verify_file(runtime, directory, file, progress));
  }
  return run_in_parallel(runtime, std::move(checks));
}

std::uint64_t count_bytes(const Manifest& manifest) {
  return sum_files(manifest, &DocumentFile::size);
}

std::uint64_t count_documents(const Manifest& manifest) {
  return sum_files(manifest, &DocumentFile::document_count);
}

}  // namespace waybill::backup
