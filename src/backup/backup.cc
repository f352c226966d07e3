#include "backup/backup.h"

#include "backup/backup_files.h"
#include "backup/cluster_snapshot.h"
#include "backup/session_marks.h"
#include "config/commands/index_plans.h"
#include "config/commands/rename_plans.h"
#include "messages/global_index.h"
#include "runtime/executor.h"
#include "shard/conversions.h"
#include "shard/ownership/schema.h"
#include "shard/records.pb.h"
#include "shard/state/storage_keys.h"

namespace waybill::backup {
namespace {

// The longest that members accept.
constexpr Duration resumable_hold_duration = 10min;

struct OwnedRange {
  storage::KeyRange stored_keys;
  RangeSummary* summary;
};

// The ranges that go to one file.
struct FileCopy {
  ShardId shard;
  std::size_t lane;
  std::vector<OwnedRange> ranges;
  DocumentFile* file;
};

bool is_copied(const Manifest& manifest) {
  return std::ranges::all_of(manifest.collections(), [](const CollectionBackup& collection) {
    return std::ranges::none_of(collection.files(), &DocumentFile::has_resume_key);
  });
}

// Deletes an interrupted backup. Its progress record goes last, so that this can be repeated.
Status remove_files(FileSystem& file_system, const std::string& directory,
                    const Manifest& manifest) {
  for (const CollectionBackup& collection : manifest.collections()) {
    for (const DocumentFile& file : collection.files())
      RETURN_IF_ERROR(file_system.remove_path(directory + "/" + file.name()));
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.remove_path(get_progress_path(directory));
}

class BackupJob {
 public:
  BackupJob(ClusterAccess cluster, std::string directory, Progress& progress, bool is_resumable)
      : runtime_(cluster.runtime),
        file_system_(runtime_.get_file_system()),
        snapshot_(cluster, is_resumable ? resumable_hold_duration : default_hold_duration),
        directory_(std::move(directory)),
        progress_path_(get_progress_path(directory_)),
        progress_(progress),
        is_resumable_(is_resumable) {}

  Task<Result<Manifest>> run_steps() {
    CO_ASSIGN_OR_RETURN(const bool is_resumed, co_await resume_backup());
    if (!is_resumed) CO_RETURN_IF_ERROR(create_empty_directory(file_system_, directory_));
    if (!is_resumed || !is_copied(manifest_)) {
      const Status copied = co_await copy_cluster(is_resumed);
      if (copied.ok() || !is_resumable_ || manifest_.time() == 0) co_await snapshot_.release();
      CO_RETURN_IF_ERROR(copied);
    }
    Manifest verified = manifest_;
    const Status status = co_await verify_backup(runtime_, directory_, verified, progress_);
    // A repeated command would only find the same damage.
    if (!status.ok() && status.error().code == ErrorCode::corruption && is_resumable_)
      std::ignore = remove_files(file_system_, directory_, manifest_);
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(write_manifest(file_system_, directory_, manifest_));
    CO_RETURN_IF_ERROR(file_system_.remove_path(progress_path_));
    co_await snapshot_.report_backup(HybridTime{manifest_.time()});
    co_return std::move(manifest_);
  }

 private:
  // Returns true if manifest_ is now that of an interrupted backup, which can be completed.
  Task<Result<bool>> resume_backup() {
    if (!is_resumable_) co_return false;
    Manifest recorded;
    const Status status = read_record(file_system_, progress_path_, recorded);
    if (!status.ok() && status.error().code == ErrorCode::not_found) co_return false;
    CO_RETURN_IF_ERROR(status);
    bool is_usable = is_copied(recorded);
    if (!is_usable) {
      CO_ASSIGN_OR_RETURN(is_usable, co_await snapshot_.reacquire(recorded));
    }
    if (is_usable) {
      progress_.notices.push_back(fmt::format("Continued the interrupted backup after {} MiB.",
                                              count_bytes(recorded) / mebibyte));
      manifest_ = std::move(recorded);
      co_return true;
    }
    progress_.notices.emplace_back(
        "The members no longer hold the cut of the interrupted backup, so it was replaced.");
    CO_RETURN_IF_ERROR(remove_files(file_system_, directory_, recorded));
    co_return false;
  }

  Task<Status> copy_cluster(bool is_resumed) {
    if (!is_resumed) {
      progress_.start_step("choosing a consistent cut");
      CO_RETURN_IF_ERROR(co_await snapshot_.acquire());
      describe_cut();
    }
    std::vector<FileCopy> copies;
    std::vector<Task<Status>> mark_copies;
    int index = 0;
    for (const auto& [name, collection] : snapshot_.get_catalog().collections) {
      const std::optional<std::string> name_in_cut = snapshot_.find_name_in_cut(collection);
      if (!is_resumed) describe_unfinished_drop(collection, name_in_cut);
      if (!name_in_cut) continue;
      if (!is_resumed) describe_collection(collection, *name_in_cut);
      CollectionBackup& backup = *manifest_.mutable_collections(index++);
      CO_RETURN_IF_ERROR(plan_copies(collection, backup, is_resumed, copies));
      if (!is_resumed) mark_copies.push_back(copy_marks(collection, backup));
    }
    CO_RETURN_IF_ERROR(co_await run_in_parallel(runtime_, std::move(mark_copies)));
    // Every shard gets its first lane before any gets a second.
    std::ranges::stable_sort(copies, {}, &FileCopy::lane);
    std::vector<Task<Status>> tasks;
    for (FileCopy& copy : copies) {
      if (copy.file->has_resume_key()) tasks.push_back(copy_file(std::move(copy)));
    }
    progress_.start_step("copying");
    CO_RETURN_IF_ERROR(co_await save_record(runtime_, progress_path_, manifest_));
    CO_RETURN_IF_ERROR(co_await run_with_checkpoints(
        runtime_, run_in_parallel(runtime_, std::move(tasks)), progress_path_, manifest_));
    co_return co_await save_record(runtime_, progress_path_, manifest_);
  }

  void describe_cut() {
    const config::Catalog& catalog = snapshot_.get_catalog();
    manifest_.set_time(to_underlying(snapshot_.get_time()));
    manifest_.set_shard_count(catalog.shards.size());
    manifest_.set_config_set_id(snapshot_.get_config_set_id());
    manifest_.set_cluster_uuid(snapshot_.get_cluster_uuid());
    const auto& last_entry_times = snapshot_.get_last_entry_times();
    manifest_.mutable_last_entry_times()->insert(last_entry_times.begin(), last_entry_times.end());
    for (const auto& [id, shard] : catalog.shards) *manifest_.add_shards() = shard;
    for (const auto& [name, database] : catalog.databases) manifest_.add_database_names(name);
    for (const auto& [name, user] : catalog.users) *manifest_.add_users() = user;
  }

  void describe_unfinished_drop(const config::Collection& collection,
                                const std::optional<std::string>& name_in_cut) {
    const config::CollectionRecord& record = collection.record;
    if (!collection.is_visible() || messages::is_entry_collection(collection.get_name())) return;
    const bool replaces_target =
        name_in_cut != collection.get_name() && config::find_replaced_collection(record) != nullptr;
    if (name_in_cut && !replaces_target) return;
    (*manifest_.mutable_unfinished_drops())[record.metadata().incarnation()] =
        name_in_cut.value_or(collection.get_name());
  }

  void describe_collection(const config::Collection& collection, const std::string& name) {
    CollectionBackup& backup = *manifest_.add_collections();
    *backup.mutable_metadata() = config::get_built_metadata(collection.record);
    backup.mutable_metadata()->set_name(name);
    backup.set_is_balancing_disabled(collection.record.is_balancing_disabled());
    *backup.mutable_zone_ranges() = collection.record.zone_ranges();
    collection.get_table().visit_ranges(document::key_space_min, document::key_space_max,
                                        [&](const routing::RangeView& range) {
                                          backup.add_ranges()->set_min(std::string(range.min));
                                          return true;
                                        });
  }

  // The plan depends only on the cut, so a resumed backup already lists the same files.
  Status plan_copies(const config::Collection& collection, CollectionBackup& backup,
                     bool is_resumed, std::vector<FileCopy>& copies) const {
    ASSIGN_OR_RETURN(const auto schema, shard::Schema::compile(backup.metadata()));
    std::map<ShardId, std::vector<OwnedRange>> ranges_by_owner;
    int range_index = 0;
    collection.get_table().visit_ranges(
        document::key_space_min, document::key_space_max, [&](const routing::RangeView& range) {
          ranges_by_owner[range.shard].push_back(
              {{schema->make_document_key(range.min), schema->make_document_key(range.max)},
               backup.mutable_ranges(range_index++)});
          return true;
        });
    int file_index = 0;
    for (const auto& [owner, ranges] : ranges_by_owner) {
      const std::size_t lane_count = std::min<std::size_t>(ranges.size(), max_lane_count);
      for (std::size_t lane = 0; lane < lane_count; ++lane) {
        if (!is_resumed) {
          DocumentFile& file = *backup.add_files();
          file.set_name(
              make_file_name(manifest_, fmt::format("collection{}-shard{}-{}",
                                                    backup.metadata().incarnation(), owner, lane)));
          file.set_resume_key("");
        }
        const auto get_start = [&](std::size_t index) {
          return ranges.begin() + static_cast<std::ptrdiff_t>(ranges.size() * index / lane_count);
        };
        copies.push_back({owner, lane, std::vector(get_start(lane), get_start(lane + 1)),
                          backup.mutable_files(file_index++)});
      }
    }
    return {};
  }

  // A mark moves with the ranges in which its session has written, so the owners have all of them.
  Task<Status> copy_marks(const config::Collection& collection, CollectionBackup& backup) {
    SessionMarkSet marks;
    for (const ShardId owner : collection.get_table().get_owners()) {
      const Mutex::Lock lock = co_await lock_lane(owner, 0);
      storage::KeyRange range =
          shard::make_incarnation_range(shard::high_water_mark_tag, collection.get_incarnation());
      for (bool is_complete = false; !is_complete;) {
        CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                            co_await snapshot_.scan_shard(owner, range));
        for (const auto& [key, value] : result.entries) {
          CO_ASSIGN_OR_RETURN(const auto stored, shard::parse_record<shard::HighWaterMark>(value));
          messages::SessionMark mark;
          mark.set_session(std::string(shard::split_key(shard::high_water_mark_tag, key).suffix));
          mark.set_transaction_number(stored.transaction_number());
          marks.add_mark(std::move(mark));
        }
        is_complete = result.is_complete;
        range = std::move(result.remaining_range);
      }
    }
    marks.merge_into(backup);
    co_return Status();
  }

  // A lane serves one task at a time, or many collections would queue in the I/O budget.
  Task<Mutex::Lock> lock_lane(ShardId shard, std::size_t lane) {
    co_return co_await lane_mutexes_.try_emplace({shard, lane}, runtime_).first->second.lock();
  }

  // Whenever this is suspended, the file's summary and the ranges' sizes describe durable bytes.
  Task<Status> copy_file(FileCopy copy) {
    const Mutex::Lock lock = co_await lock_lane(copy.shard, copy.lane);
    CO_ASSIGN_OR_RETURN(
        DocumentWriter opened,
        co_await run_in_background(
            runtime_, ThreadPool::read,
            [&file_system = file_system_, directory = directory_, file = *copy.file] {
              return DocumentWriter::open(file_system, directory, file);
            }));
    const auto writer = std::make_shared<DocumentWriter>(std::move(opened));
    std::string resume_key = copy.file->resume_key();
    for (const auto& [keys, summary] : copy.ranges) {
      while (resume_key < keys.end) {
        const storage::KeyRange remaining{std::max(keys.begin, resume_key), keys.end};
        CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                            co_await snapshot_.scan_shard(copy.shard, remaining));
        progress_.document_count += result.entries.size();
        CO_RETURN_IF_ERROR(co_await run_in_background(
            runtime_, ThreadPool::read, [writer, entries = std::move(result.entries)] {
              std::vector<std::string_view> documents;
              documents.reserve(entries.size());
              for (const storage::KeyValue& entry : entries) documents.emplace_back(entry.value);
              return writer->append_documents(documents);
            }));
        const std::uint64_t byte_count = writer->get_summary().size() - copy.file->size();
        summary->set_document_bytes(summary->document_bytes() + byte_count);
        progress_.byte_count += byte_count;
        resume_key = result.is_complete ? keys.end : result.remaining_range.begin;
        *copy.file = writer->get_summary();
        copy.file->set_resume_key(resume_key);
      }
    }
    copy.file->clear_resume_key();
    co_return Status();
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  ClusterSnapshot snapshot_;
  std::string directory_;
  std::string progress_path_;
  Progress& progress_;
  bool is_resumable_;
  Manifest manifest_;
  std::map<std::pair<ShardId, std::size_t>, Mutex> lane_mutexes_;
};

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
                                     Progress& progress, bool is_resumable) {
  BackupJob job(cluster, std::move(directory), progress, is_resumable);
  co_return co_await job.run_steps();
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

std::uint64_t compute_backup_checksum(const Manifest& manifest) {
  std::uint64_t checksum = manifest.time();
  for (const CollectionBackup& collection : manifest.collections()) {
    for (const DocumentFile& file : collection.files())
      checksum = compute_checksum(file.SerializeAsString(), checksum);
  }
  return checksum;
}

std::uint64_t count_bytes(const Manifest& manifest) {
  return sum_files(manifest, &DocumentFile::size);
}

std::uint64_t count_documents(const Manifest& manifest) {
  return sum_files(manifest, &DocumentFile::document_count);
}

}  // namespace waybill::backup
