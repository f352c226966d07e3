#include "backup/archive/roll_forward.h"

#include "backup/archive/archive_files.h"
#include "backup/archive/catalog_replay.h"
#include "backup/archive/change_partitions.h"
#include "backup/archive/document_replay.h"
#include "backup/backup.h"
#include "backup/backup_files.h"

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

class RollForward {
 public:
  RollForward(FileSystem& file_system, const Manifest& base, const RollForwardOptions& options)
      : file_system_(file_system), base_(base), options_(options), catalog_(base) {}

  Result<Manifest> run() {
    RETURN_IF_ERROR(read_set(base_.config_set_id(), get_config_directory(options_.archive, base_),
                             HybridTime{base_.time()}, options_.end_time,
                             [&](const Change& change) { return catalog_.apply_change(change); }));
    manifest_ = catalog_.make_manifest(options_.end_time);
    RETURN_IF_ERROR(select_collections());
    ASSIGN_OR_RETURN(
        const auto claim,
        DirectoryClaim::acquire(file_system_, options_.output_directory, options_.nonce));
    ASSIGN_OR_RETURN(const std::size_t partition_count, count_partitions());
    ChangePartitions partitions(file_system_, options_.output_directory, partition_count);
    RETURN_IF_ERROR(
        visit_changes([&](const Change& change) { return partitions.add_change(change); }));
    RETURN_IF_ERROR(add_base_documents(partitions));
    for (std::size_t index = 0; index < partition_count; ++index) {
      RETURN_IF_ERROR(replay_partition(partitions, index));
    }
    manifest_.mutable_last_entry_times()->insert(last_entry_times_.begin(),
                                                 last_entry_times_.end());
    RETURN_IF_ERROR(write_manifest(file_system_, options_.output_directory, manifest_));
    return std::move(manifest_);
  }

 private:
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
      for (RangeSummary& range : *output.mutable_ranges()) range.clear_document_bytes();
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

  Result<std::size_t> count_partitions() {
    std::uint64_t total_bytes = count_bytes(base_) + count_documents(base_) * replay_overhead_bytes;
    RETURN_IF_ERROR(visit_changes([&](const Change& change) {
      total_bytes += change.ByteSizeLong() + replay_overhead_bytes;
      return Status();
    }));
    return total_bytes / options_.partition_bytes + 1;
  }

  // As read_archive, and updates last_entry_times_.
  Status read_set(std::uint64_t set_id, const std::string& directory, HybridTime after_time,
                  HybridTime end_time, absl::FunctionRef<Status(const Change& change)> visitor) {
    // The backup depends on no entry of a shard that was added later.
    const HybridTime base_time =
        after_time == HybridTime{base_.time()} ? get_last_entry_time(base_, set_id) : HybridTime{};
    std::uint64_t& last_time = last_entry_times_[set_id];
    last_time = std::max(last_time, to_underlying(base_time));
    return read_archive(file_system_, directory, base_time, after_time, end_time,
                        [&](const Change& change) {
                          last_time = std::max(last_time, change.time());
                          return visitor(change);
                        });
  }

  Status visit_changes(absl::FunctionRef<Status(const Change& change)> visitor) {
    for (const CatalogReplay::Shard& shard : catalog_.get_shards()) {
      if (shard.reset_time) {
        return make_error(ErrorCode::corruption, "the archive has a gap: {} was reset at {}",
                          shard.record.name(), format_time(*shard.reset_time));
      }
      RETURN_IF_ERROR(read_set(
          shard.record.set_id(), get_shard_directory(options_.archive, shard), shard.start_time,
          shard.end_time.value_or(options_.end_time), [&](const Change& change) {
            return outputs_.contains(change.incarnation()) ? visitor(change) : Status();
          }));
    }
    return {};
  }

  Status add_base_documents(ChangePartitions& partitions) const {
    Change change;
    const auto add_document = [&](std::string& document) {
      change.set_document(std::move(document));
      return partitions.add_change(change);
    };
    for (const CollectionBackup& backup : base_.collections()) {
      change.set_incarnation(backup.metadata().incarnation());
      if (!outputs_.contains(change.incarnation())) continue;
      for (const DocumentFile& file : backup.files())
        RETURN_IF_ERROR(visit_documents(options_.backup_directory, file, add_document));
    }
    return {};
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

  Status replay_partition(ChangePartitions& partitions, std::size_t index) {
    std::map<std::uint64_t, DocumentReplay> replays;
    for (const auto& [incarnation, output] : outputs_) {
      ASSIGN_OR_RETURN(auto pattern, document::ShardKeyPattern::parse(
                                         document::DocumentView(output->metadata().shard_key())));
      replays.try_emplace(incarnation, std::move(pattern),
                          catalog_.get_collections().at(incarnation).rekey_time);
    }
    RETURN_IF_ERROR(partitions.drain_partition(index, [&](Change change) {
      DocumentReplay& replay = replays.at(change.incarnation());
      replay.add_change(std::move(change));
    }));
    for (auto& [incarnation, replay] : replays) {
      ASSIGN_OR_RETURN(const auto documents, replay.finish());
      if (!documents.empty())
        RETURN_IF_ERROR(write_documents(documents, index, *outputs_.at(incarnation)));
    }
    return {};
  }

  Status write_documents(const std::map<std::string, std::string>& documents, std::size_t index,
                         CollectionBackup& output) const {
    std::vector<std::string_view> values;
    int range_index = 0;
    for (const auto& [key, document] : documents) {
      while (range_index + 1 < output.ranges_size() && output.ranges(range_index + 1).min() <= key)
        ++range_index;
      RangeSummary& range = *output.mutable_ranges(range_index);
      range.set_document_bytes(range.document_bytes() + values.emplace_back(document).size());
    }
    DocumentFile file;
    file.set_name(fmt::format("collection{}-part{}.bson", output.metadata().incarnation(), index));
    ASSIGN_OR_RETURN(DocumentWriter writer,
                     DocumentWriter::create(file_system_, options_.output_directory, file));
    RETURN_IF_ERROR(writer.append_documents(values));
    RETURN_IF_ERROR(writer.sync());
    file = *output.add_files() = writer.get_summary();
    return visit_documents(options_.output_directory, file, [](std::string&) { return Status(); });
  }

  FileSystem& file_system_;
  const Manifest& base_;
  const RollForwardOptions& options_;
  CatalogReplay catalog_;
  Manifest manifest_;
  // The collections of manifest_, by incarnation.
  std::map<std::uint64_t, CollectionBackup*> outputs_;
  // Manifest::last_entry_times of the output.
  std::map<std::uint64_t, std::uint64_t> last_entry_times_;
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

Result<Manifest> roll_forward(FileSystem& file_system, const Manifest& manifest,
                              const RollForwardOptions& options) {
  RETURN_IF_ERROR(check_same_cluster(file_system, manifest, options.archive));
  if (options.end_time < HybridTime{manifest.time()}) {
    return make_error(ErrorCode::invalid_options, "the backup is of {}, which is later than {}",
                      format_time(HybridTime{manifest.time()}), format_time(options.end_time));
  }
  return RollForward(file_system, manifest, options).run();
}

}  // namespace waybill::backup
