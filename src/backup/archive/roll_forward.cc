#include "backup/archive/roll_forward.h"

#include <cmath>
#include <set>

#include "backup/archive/archive_files.h"
#include "backup/archive/catalog_replay.h"
#include "backup/archive/change_partitions.h"
#include "backup/archive/document_replay.h"
#include "backup/backup.h"
#include "backup/backup_files.h"
#include "backup/session_marks.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

using messages::Change;

// The memory that the replay of a document or a change takes beside its bytes.
constexpr std::uint64_t replay_overhead_bytes = 400;

std::string get_config_directory(const std::string& archive, const Manifest& manifest) {
  return get_set_directory(archive, "config", manifest.config_set_id());
}

std::string get_shard_directory(const std::string& archive, const CatalogReplay::Shard& shard) {
  return get_set_directory(archive, shard.record.name(), shard.record.set_id());
}

HybridTime get_last_entry_time(const Manifest& manifest, std::uint64_t set_id) {
  const auto found = manifest.last_entry_times().find(set_id);
  return HybridTime{found != manifest.last_entry_times().end() ? found->second : manifest.time()};
}

Status check_same_cluster(FileSystem& file_system, const Manifest& manifest,
                          const std::string& archive) {
  const auto names = file_system.list_directory(get_config_directory(archive, manifest));
  if (names.ok()) return {};
  if (names.error().code != ErrorCode::not_found) return names.error();
  return make_error(ErrorCode::not_found,
                    "{} is not an archive of the backup's cluster, or the backup predates archives",
                    archive);
}

Result<std::optional<RollForwardRecord>> read_progress(FileSystem& file_system,
                                                       const std::string& directory) {
  RollForwardRecord record;
  const Status status = read_record(file_system, get_roll_forward_progress_path(directory), record);
  if (status.ok()) return record;
  if (status.error().code == ErrorCode::not_found) return std::nullopt;
  return status.error();
}

// A *source* is a shard's changes or a file of the backup. One that was interrupted is added to the
// partitions again from its start, because DocumentReplay ignores a repeated change.
//
// The const methods block, and run on several threads at once.
class RollForward : public std::enable_shared_from_this<RollForward> {
 public:
  RollForward(Runtime& runtime, Manifest base, RollForwardOptions options)
      : runtime_(runtime),
        file_system_(runtime.get_file_system()),
        base_(std::move(base)),
        options_(std::move(options)),
        catalog_(base_) {}

  Task<Result<Manifest>> run_steps() {
    CO_RETURN_IF_ERROR(replay_catalog());
    record_unfinished_drops();
    // A selection of that collection would be empty.
    if (!options_.accepts_unfinished_drop || !options_.collection.empty())
      CO_RETURN_IF_ERROR(check_no_unfinished_drop(manifest_));
    CO_RETURN_IF_ERROR(select_collections());
    CO_ASSIGN_OR_RETURN(const bool is_resumed, resume_progress());
    if (!is_resumed) {
      CO_RETURN_IF_ERROR(create_empty_directory(file_system_, options_.output_directory));
      CO_ASSIGN_OR_RETURN(const std::size_t partition_count, co_await count_partitions());
      progress_.mutable_partition_bytes()->Resize(static_cast<int>(partition_count), 0);
    }
    partitions_ = std::make_unique<ChangePartitions>(
        file_system_, options_.output_directory,
        std::span(progress_.partition_bytes().data(), progress_.partition_bytes_size()));
    if (options_.is_resumable) {
      CO_RETURN_IF_ERROR(co_await save_progress());
      CO_RETURN_IF_ERROR(co_await run_beside(runtime_, write_files(), save_periodically()));
      CO_RETURN_IF_ERROR(co_await save_progress());
    } else {
      CO_RETURN_IF_ERROR(co_await write_files());
    }
    const std::string& directory = options_.output_directory;
    CO_RETURN_IF_ERROR(write_manifest(file_system_, directory, manifest_));
    CO_RETURN_IF_ERROR(file_system_.remove_path(get_roll_forward_progress_path(directory)));
    co_return std::move(manifest_);
  }

 private:
  using ChangeVisitor = absl::FunctionRef<Status(const Change& change)>;

  // What one partition adds to a collection.
  struct Part {
    DocumentFile file;
    std::map<int, std::uint64_t> bytes_by_range_index;
  };

  struct ShardSummary {
    // The result of read_set.
    HybridTime last_entry_time{};
    // By incarnation.
    std::map<std::uint64_t, SessionMarkSet> marks;
  };

  template <typename Function>
  Task<std::invoke_result_t<Function>> run_on_thread(Function function) {
    co_return co_await run_in_background(
        runtime_, ThreadPool::read, [self = shared_from_this(), function] { return function(); });
  }

  // Returns true if progress_ and manifest_ are now those of an interrupted roll-forward.
  Result<bool> resume_progress() {
    progress_.set_backup_checksum(compute_backup_checksum(base_));
    progress_.set_collection(options_.collection);
    if (!options_.is_resumable) return false;
    ASSIGN_OR_RETURN(std::optional<RollForwardRecord> record,
                     read_progress(file_system_, options_.output_directory));
    if (!record) return false;
    const Manifest& recorded = record->manifest();
    const auto get_incarnation = [](const CollectionBackup& backup) {
      return backup.metadata().incarnation();
    };
    if (record->backup_checksum() != progress_.backup_checksum() ||
        record->collection() != options_.collection || recorded.time() != manifest_.time() ||
        !std::ranges::equal(recorded.collections(), manifest_.collections(), {}, get_incarnation,
                            get_incarnation)) {
      return make_error(ErrorCode::invalid_options,
                        "{} holds an interrupted roll-forward to {} with another --input, --before "
                        "or --collection; repeat that command, or empty the directory",
                        options_.output_directory, format_time(HybridTime{recorded.time()}));
    }
    for (const CollectionBackup& backup : recorded.collections()) {
      CollectionBackup& output = *outputs_.at(get_incarnation(backup));
      *output.mutable_files() = backup.files();
      *output.mutable_marks() = backup.marks();
      // The record of an earlier release has other ranges, whose sizes only guide the restore.
      if (std::ranges::equal(backup.ranges(), output.ranges(), {}, &RangeSummary::min,
                             &RangeSummary::min))
        *output.mutable_ranges() = backup.ranges();
    }
    *manifest_.mutable_last_entry_times() = recorded.last_entry_times();
    progress_ = *std::move(record);
    return true;
  }

  Task<Status> save_progress() {
    RollForwardRecord record = progress_;
    *record.mutable_manifest() = manifest_;
    auto save = [self = shared_from_this(), record] { return self->write_progress(record); };
    co_return co_await run_in_background(runtime_, ThreadPool::bulk, std::move(save));
  }

  Task<Status> save_periodically() {
    while (true) {
      co_await sleep_for(runtime_, options_.checkpoint_interval);
      CO_RETURN_IF_ERROR(co_await save_progress());
    }
  }

  Status write_progress(RollForwardRecord record) const {
    const std::set<std::size_t> replayed(record.replayed_partitions().begin(),
                                         record.replayed_partitions().end());
    for (int index = 0; index < record.partition_bytes_size(); ++index) {
      if (replayed.contains(index)) continue;
      ASSIGN_OR_RETURN((*record.mutable_partition_bytes())[index],
                       partitions_->sync_partition(index));
    }
    const std::string& directory = options_.output_directory;
    RETURN_IF_ERROR(file_system_.sync_directory(directory));
    RETURN_IF_ERROR(write_record(file_system_, get_roll_forward_progress_path(directory), record));
    for (const std::size_t index : replayed) RETURN_IF_ERROR(partitions_->remove_partition(index));
    return {};
  }

  Task<Status> write_files() {
    CO_RETURN_IF_ERROR(co_await fill_partitions());
    const std::set<std::size_t> replayed(progress_.replayed_partitions().begin(),
                                         progress_.replayed_partitions().end());
    std::vector<Task<Status>> replays;
    for (int index = 0; index < progress_.partition_bytes_size(); ++index) {
      if (!replayed.contains(index)) replays.push_back(add_partition(index));
    }
    co_return co_await run_in_parallel(runtime_, std::move(replays), options_.thread_count);
  }

  Status replay_catalog() {
    ASSIGN_OR_RETURN(const HybridTime last_entry_time,
                     read_set(base_.config_set_id(), get_config_directory(options_.archive, base_),
                              HybridTime{base_.time()}, options_.end_time,
                              [&](const Change& change) { return catalog_.apply_change(change); }));
    manifest_ = catalog_.make_manifest(options_.end_time);
    record_last_entry_time(base_.config_set_id(), last_entry_time);
    for (const CatalogReplay::Shard& shard : catalog_.get_shards()) {
      if (!shard.reset_time) continue;
      return make_error(ErrorCode::corruption, "the archive has a gap: {} was reset at {}",
                        shard.record.name(), format_time(*shard.reset_time));
    }
    return {};
  }

  void record_unfinished_drops() {
    if (base_.is_selection()) return;
    std::map<std::uint64_t, std::string> drops = catalog_.get_unfinished_drops();
    // Backups of release 0.2.0 and roll-forwards of 0.3.0 list none, so the rest of the archive
    // must show them. A gap after end_time only ends this search.
    CatalogReplay later_catalog = catalog_;
    const std::string directory = get_config_directory(options_.archive, base_);
    std::ignore =
        read_archive(file_system_, directory, HybridTime{}, options_.end_time,
                     find_archive_end(file_system_, directory).time,
                     [&](const Change& change) { return later_catalog.apply_change(change); });
    for (const auto& drop : later_catalog.get_omitted_drops()) {
      if (!catalog_.get_omitted_drops().contains(drop.first)) drops.insert(drop);
    }
    for (const auto& [incarnation, name] : drops) {
      if (options_.collection.empty() || options_.collection == name)
        (*manifest_.mutable_unfinished_drops())[incarnation] = name;
    }
  }

  void record_last_entry_time(std::uint64_t set_id, HybridTime time) {
    std::uint64_t& recorded = (*manifest_.mutable_last_entry_times())[set_id];
    recorded = std::max(recorded, to_underlying(time));
  }

  Status select_collections() {
    manifest_.set_is_selection(base_.is_selection() || !options_.collection.empty());
    if (manifest_.is_selection()) {
      manifest_.clear_users();
      manifest_.clear_database_names();
    }
    for (const auto& [incarnation, collection] : catalog_.get_collections()) {
      if (!options_.collection.empty() &&
          collection.backup.metadata().name() != options_.collection)
        continue;
      if (base_.is_selection() && !is_in_base(incarnation)) continue;
      CollectionBackup& output = *manifest_.add_collections() = collection.backup;
      for (const std::string& bound : collection.bounds) output.add_ranges()->set_min(bound);
      SessionMarkSet().merge_into(output,
                                  get_elapsed_time(HybridTime{base_.time()}, options_.end_time));
      outputs_[incarnation] = &output;
    }
    if (!manifest_.is_selection() || !outputs_.empty()) return {};
    if (base_.is_selection()) {
      return make_error(ErrorCode::namespace_not_found,
                        "the input holds one collection, which is not the requested one at {}; "
                        "start from a whole backup",
                        format_time(options_.end_time));
    }
    return make_error(ErrorCode::namespace_not_found, "{} did not exist at {}", options_.collection,
                      format_time(options_.end_time));
  }

  bool is_in_base(std::uint64_t incarnation) const {
    return std::ranges::any_of(base_.collections(), [&](const CollectionBackup& backup) {
      return backup.metadata().incarnation() == incarnation;
    });
  }

  Task<Result<std::size_t>> count_partitions() {
    std::uint64_t total_bytes = count_bytes(base_) + count_documents(base_) * replay_overhead_bytes;
    std::vector<Task<Status>> tasks;
    for (const CatalogReplay::Shard& shard : catalog_.get_shards())
      tasks.push_back(measure_changes(shard, total_bytes));
    CO_RETURN_IF_ERROR(co_await run_in_parallel(runtime_, std::move(tasks), options_.thread_count));
    // More partitions take less memory during the replay, and more for their buffers before it.
    const std::uint64_t threaded_bytes = total_bytes * options_.thread_count;
    const auto balanced_count =
        static_cast<std::uint64_t>(std::sqrt(threaded_bytes / ChangePartitions::min_block_bytes));
    co_return 1 + std::min(threaded_bytes / options_.replay_bytes, balanced_count);
  }

  Task<Status> measure_changes(const CatalogReplay::Shard& shard, std::uint64_t& total_bytes) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t byte_count, co_await run_on_thread([this, &shard] {
                          return estimate_replay_bytes(shard);
                        }));
    total_bytes += byte_count;
    co_return Status();
  }

  Task<Status> add_shard(const CatalogReplay::Shard& shard) {
    CO_ASSIGN_OR_RETURN(ShardSummary summary,
                        co_await run_on_thread([this, &shard] { return add_changes(shard); }));
    record_last_entry_time(shard.record.set_id(), summary.last_entry_time);
    for (auto& [incarnation, marks] : summary.marks) marks.merge_into(*outputs_.at(incarnation));
    co_return Status();
  }

  Task<Status> fill_partitions() {
    std::vector<Task<Status>> sources;
    for (const CatalogReplay::Shard& shard : catalog_.get_shards())
      sources.push_back(add_shard(shard));
    for (const CollectionBackup& backup : base_.collections()) {
      const std::uint64_t incarnation = backup.metadata().incarnation();
      if (!outputs_.contains(incarnation)) continue;
      for (const DocumentFile& file : backup.files()) {
        sources.push_back(run_on_thread(
            [this, incarnation, &file] { return add_base_documents(incarnation, file); }));
      }
    }
    const std::set<std::size_t> finished(progress_.finished_sources().begin(),
                                         progress_.finished_sources().end());
    std::vector<Task<Status>> tasks;
    for (std::size_t index = 0; index < sources.size(); ++index) {
      if (!finished.contains(index)) tasks.push_back(add_source(index, std::move(sources[index])));
    }
    return run_in_parallel(runtime_, std::move(tasks), options_.thread_count);
  }

  Task<Status> add_source(std::size_t index, Task<Status> source) {
    CO_RETURN_IF_ERROR(co_await source);
    progress_.add_finished_sources(index);
    co_return Status();
  }

  Task<Status> add_partition(std::size_t index) {
    CO_ASSIGN_OR_RETURN(const auto parts,
                        co_await run_on_thread([this, index] { return replay_partition(index); }));
    for (const auto& [incarnation, part] : parts) {
      CollectionBackup& output = *outputs_.at(incarnation);
      *output.add_files() = part.file;
      for (const auto& [range_index, byte_count] : part.bytes_by_range_index) {
        RangeSummary& range = *output.mutable_ranges(range_index);
        range.set_document_bytes(range.document_bytes() + byte_count);
      }
    }
    progress_.add_replayed_partitions(index);
    co_return Status();
  }

  // As read_archive. Returns the time of the set's last entry that the result depends on.
  Result<HybridTime> read_set(std::uint64_t set_id, const std::string& directory,
                              HybridTime after_time, HybridTime end_time,
                              ChangeVisitor visitor) const {
    // The backup depends on no entry of a shard that was added later.
    HybridTime last_time =
        after_time == HybridTime{base_.time()} ? get_last_entry_time(base_, set_id) : HybridTime{};
    RETURN_IF_ERROR(read_archive(file_system_, directory, last_time, after_time, end_time,
                                 [&](const Change& change) {
                                   last_time = std::max(last_time, HybridTime{change.time()});
                                   return visitor(change);
                                 }));
    return last_time;
  }

  Result<std::uint64_t> estimate_replay_bytes(const CatalogReplay::Shard& shard) const {
    return estimate_archive(file_system_, get_shard_directory(options_.archive, shard),
                            shard.start_time, shard.end_time.value_or(options_.end_time),
                            [&](const Change& change) -> std::uint64_t {
                              if (!outputs_.contains(change.incarnation())) return 0;
                              return change.ByteSizeLong() + replay_overhead_bytes;
                            });
  }

  Result<ShardSummary> add_changes(const CatalogReplay::Shard& shard) const {
    ShardSummary summary;
    const auto add_change = [&](const Change& change) {
      if (!outputs_.contains(change.incarnation())) return Status();
      for (const messages::SessionMark& mark : change.marks()) {
        summary.marks[change.incarnation()].add_mark(
            mark, get_elapsed_time(HybridTime{change.time()}, options_.end_time));
      }
      return partitions_->add_change(change);
    };
    ASSIGN_OR_RETURN(
        summary.last_entry_time,
        read_set(shard.record.set_id(), get_shard_directory(options_.archive, shard),
                 shard.start_time, shard.end_time.value_or(options_.end_time), add_change));
    return summary;
  }

  Status add_base_documents(std::uint64_t incarnation, const DocumentFile& file) const {
    Change change;
    change.set_incarnation(incarnation);
    return visit_documents(options_.backup_directory, file, [&](std::string& document) {
      change.set_document(std::move(document));
      return partitions_->add_change(change);
    });
  }

  // Fails at the end of a file that does not match its checksum.
  Status visit_documents(const std::string& directory, const DocumentFile& file,
                         absl::FunctionRef<Status(std::string& document)> visitor) const {
    ASSIGN_OR_RETURN(DocumentReader reader, DocumentReader::open(file_system_, directory, file));
    while (true) {
      ASSIGN_OR_RETURN(std::vector<std::string> documents, reader.read_documents());
      if (documents.empty()) return {};
      for (std::string& document : documents) RETURN_IF_ERROR(visitor(document));
    }
  }

  // Returns the parts by incarnation.
  Result<std::map<std::uint64_t, Part>> replay_partition(std::size_t index) const {
    std::map<std::uint64_t, DocumentReplay> replays;
    for (const auto& [incarnation, output] : outputs_) {
      const auto& [backup, bounds, rekey_time] = catalog_.get_collections().at(incarnation);
      ASSIGN_OR_RETURN(auto pattern, document::ShardKeyPattern::parse(
                                         document::DocumentView(backup.metadata().shard_key())));
      replays.try_emplace(incarnation, std::move(pattern), rekey_time);
    }
    RETURN_IF_ERROR(
        partitions_->visit_partition(index, options_.replay_bytes / options_.thread_count,
                                     [&](Change change, ChangeLoader load) {
                                       DocumentReplay& replay = replays.at(change.incarnation());
                                       replay.add_change(std::move(change), std::move(load));
                                     }));
    std::map<std::uint64_t, Part> parts;
    for (auto& [incarnation, replay] : replays) {
      ASSIGN_OR_RETURN(const auto documents, replay.finish());
      if (documents.empty()) continue;
      ASSIGN_OR_RETURN(parts[incarnation], write_part(documents, incarnation, index));
    }
    if (!options_.is_resumable) RETURN_IF_ERROR(partitions_->remove_partition(index));
    return parts;
  }

  Result<Part> write_part(const std::map<std::string, std::string>& documents,
                          std::uint64_t incarnation, std::size_t index) const {
    const std::set<std::string>& bounds = catalog_.get_collections().at(incarnation).bounds;
    auto next_bound = std::next(bounds.begin());
    Part part;
    std::vector<std::string_view> values;
    int range_index = 0;
    for (const auto& [key, document] : documents) {
      for (; next_bound != bounds.end() && *next_bound <= key; ++next_bound) ++range_index;
      part.bytes_by_range_index[range_index] += values.emplace_back(document).size();
    }
    part.file.set_name(
        make_file_name(base_, fmt::format("collection{}-part{}", incarnation, index)));
    ASSIGN_OR_RETURN(DocumentWriter writer,
                     DocumentWriter::open(file_system_, options_.output_directory, part.file));
    RETURN_IF_ERROR(writer.append_documents(values));
    part.file = writer.get_summary();
    RETURN_IF_ERROR(visit_documents(options_.output_directory, part.file,
                                    [](std::string&) { return Status(); }));
    return part;
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const Manifest base_;
  const RollForwardOptions options_;
  CatalogReplay catalog_;
  std::unique_ptr<ChangePartitions> partitions_;
  // Only the loop's thread uses these two. write_progress gets the latest partition_bytes.
  Manifest manifest_;
  RollForwardRecord progress_;
  // The collections of manifest_, by incarnation.
  std::map<std::uint64_t, CollectionBackup*> outputs_;
};

}  // namespace

Result<ArchiveSummary> summarize_archive(FileSystem& file_system, const Manifest& manifest,
                                         const std::string& archive) {
  const std::string config_directory = get_config_directory(archive, manifest);
  const HybridTime backup_time{manifest.time()};
  RETURN_IF_ERROR(check_same_cluster(file_system, manifest, archive));
  ArchiveSummary summary{.limiting_set_name = "config"};
  const ArchiveEnd config_end = find_archive_end(file_system, config_directory);
  RETURN_IF_ERROR(config_end.status);
  summary.end_time = config_end.time;
  CatalogReplay catalog(manifest);
  RETURN_IF_ERROR(read_archive(
      file_system, config_directory, get_last_entry_time(manifest, manifest.config_set_id()),
      backup_time, summary.end_time, [&](const Change& change) {
        if (change.kind() == Change::DROP)
          summary.drops.push_back({change.name(), HybridTime{change.time()}});
        return catalog.apply_change(change);
      }));
  for (const CatalogReplay::Shard& shard : catalog.get_shards()) {
    const ArchiveEnd shard_end = find_archive_end(file_system, get_shard_directory(archive, shard));
    RETURN_IF_ERROR(shard_end.status);
    HybridTime end_time = std::max(shard_end.time, shard.start_time);
    if (shard.reset_time)
      end_time = std::min(end_time, HybridTime{to_underlying(*shard.reset_time) - 1});
    if (end_time >= summary.end_time || (shard.end_time && end_time >= *shard.end_time)) continue;
    summary.end_time = end_time;
    summary.limiting_set_name = shard.record.name();
  }
  summary.end_time = std::max(summary.end_time, backup_time);
  return summary;
}

Result<std::optional<HybridTime>> find_interrupted_end_time(FileSystem& file_system,
                                                            const std::string& output_directory) {
  ASSIGN_OR_RETURN(const std::optional<RollForwardRecord> record,
                   read_progress(file_system, output_directory));
  if (!record) return std::nullopt;
  return HybridTime{record->manifest().time()};
}

Task<Result<Manifest>> roll_forward(Runtime& runtime, Manifest manifest,
                                    RollForwardOptions options) {
  CO_RETURN_IF_ERROR(check_same_cluster(runtime.get_file_system(), manifest, options.archive));
  if (options.end_time < HybridTime{manifest.time()}) {
    co_return make_error(ErrorCode::invalid_options, "the backup is of {}, which is later than {}",
                         format_time(HybridTime{manifest.time()}), format_time(options.end_time));
  }
  const auto job = std::make_shared<RollForward>(runtime, std::move(manifest), std::move(options));
  co_return co_await job->run_steps();
}

Status check_no_unfinished_drop(const Manifest& manifest) {
  if (manifest.unfinished_drops().empty()) return {};
  std::set<std::string_view> names;
  for (const auto& [incarnation, name] : manifest.unfinished_drops()) names.insert(name);
  return make_error(ErrorCode::invalid_options,
                    "the backup lacks {}, whose drop began before it and had not ended at {}; "
                    "start from an earlier backup, or choose another --collection",
                    fmt::join(names, ", "), format_time(HybridTime{manifest.time()}));
}

Result<std::size_t> prune_archive(FileSystem& file_system, const Manifest& manifest,
                                  const std::string& archive) {
  RETURN_IF_ERROR(check_same_cluster(file_system, manifest, archive));
  // A later frame may say that the set gave up its last entry in the backup, and must remain.
  const auto prune_set = [&](std::string_view name, std::uint64_t set_id) {
    return remove_files_before(file_system, get_set_directory(archive, name, set_id),
                               get_last_entry_time(manifest, set_id));
  };
  ASSIGN_OR_RETURN(std::size_t file_count, prune_set("config", manifest.config_set_id()));
  for (const messages::ShardRecord& shard : manifest.shards()) {
    ASSIGN_OR_RETURN(const std::size_t count, prune_set(shard.name(), shard.set_id()));
    file_count += count;
  }
  return file_count;
}

}  // namespace waybill::backup
