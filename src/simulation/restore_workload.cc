#include "simulation/restore_workload.h"

#include <regex>

#include "backup/archive/archive_files.h"
#include "backup/archive/archiver.h"
#include "backup/archive/roll_forward.h"
#include "backup/backup.h"
#include "backup/backup_files.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

const std::string archive_directory = "/archive";
const std::string backup_directory = "/backup";
constexpr int restore_count = 3;

Status read_documents(FileSystem& file_system, const std::string& directory,
                      const backup::CollectionBackup& collection, checker::CollectionState& state) {
  for (const backup::DocumentFile& file : collection.files()) {
    ASSIGN_OR_RETURN(auto reader, backup::DocumentReader::open(file_system, directory, file));
    while (true) {
      ASSIGN_OR_RETURN(const std::vector<std::string> documents, reader.read_documents());
      if (documents.empty()) break;
      for (const std::string& bytes : documents) {
        const document::DocumentView document(bytes);
        state.emplace(parse_key(document), parse_document_state(document).events);
      }
    }
  }
  return {};
}

}  // namespace

RestoreWorkload::RestoreWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                                 const StreamWorkload& stream)
    : cluster_(cluster),
      runtime_(cluster.get_client_runtime()),
      recorder_(recorder),
      stream_(stream),
      random_(cluster.get_world().get_random().fork()),
      is_enabled_(source.draw_switch("archive", 0.5) && stream.is_enabled()),
      config_(runtime_, cluster.get_rpc_client(),
              cluster.get_set_client(config_set_name).get_replica_set()),
      tasks_(runtime_) {}

Task<> RestoreWorkload::start() {
  if (!is_enabled_) co_return;
  tasks_.spawn(run_archivers());
  backup::Progress progress;
  Result<backup::Manifest> manifest =
      co_await backup::create_backup(get_access(), backup_directory, progress);
  if (manifest.ok()) {
    backup_ = *std::move(manifest);
  } else {
    recorder_.add_violation("restore", "the backup failed: " + manifest.error().to_string());
  }
}

Task<> RestoreWorkload::run_archivers() {
  while (true) {
    const MonotonicTime end_time = runtime_.get_deadline_after(random_.draw_duration(1s, 10s));
    co_await run_with_deadline(runtime_, backup::run_archiver(get_access(), archive_directory),
                               end_time);
    co_await sleep_until(runtime_, end_time);
  }
}

Task<> RestoreWorkload::finish(Observer observe_result) {
  observe_result_ = std::move(observe_result);
  const std::vector<checker::StreamedChange>& changes = stream_.get_changes();
  if (!backup_) co_return;
  const HybridTime end_time = runtime_.get_hybrid_clock().get_time();
  co_await run_archiver_briefly();
  for (int index = 0; index < restore_count && !changes.empty(); ++index) {
    // Later changes of the same time may not have been streamed.
    const HybridTime time{to_underlying(random_.choose_element(changes).time) - 1};
    const Status status = co_await check_time(time, fmt::format("/restore{}", index));
    if (status.ok()) continue;
    const std::string& message = status.error().message;
    if (reports_lost_history(message)) {
      WAYBILL_PROBE(runtime_, "restore_refused_gap");
    } else {
      recorder_.add_violation("restore", message + stream_.get_log_monitor().describe_logs());
    }
  }
  co_await complete_archive(end_time);
}

Task<> RestoreWorkload::run_archiver_briefly() {
  co_await run_with_deadline(runtime_, backup::run_archiver(get_access(), archive_directory),
                             runtime_.get_deadline_after(2s));
}

// A gap must not keep the archiver from continuing.
Task<> RestoreWorkload::complete_archive(HybridTime time) {
  // Each sync of a log takes a block, so such a window may lose an entry at every poll.
  if (cluster_.get_settings().replication.log_window_bytes <= direct_io_alignment) co_return;
  const MonotonicTime deadline = runtime_.get_deadline_after(recovery_timeout - 2s);
  std::optional<std::string> incomplete_name = find_incomplete_set(time);
  while (incomplete_name && runtime_.get_monotonic_time() < deadline) {
    co_await run_archiver_briefly();
    incomplete_name = find_incomplete_set(time);
  }
  if (!incomplete_name) co_return;
  recorder_.add_violation("restore", fmt::format("the archive of {} did not reach {}",
                                                 *incomplete_name, backup::format_time(time)));
}

std::optional<std::string> RestoreWorkload::find_incomplete_set(HybridTime time) {
  FileSystem& file_system = runtime_.get_file_system();
  const std::vector<std::string> names = file_system.list_directory(archive_directory).value();
  for (const std::string& name : names) {
    if (recorder_.get_removed_shards().contains(name.substr(0, name.find('-')))) continue;
    const std::string directory = fmt::format("{}/{}", archive_directory, name);
    if (backup::find_archive_end(file_system, directory).time < time) return name;
  }
  return std::nullopt;
}

// Many seeds have log windows that a second of writes exceeds.
bool RestoreWorkload::reports_lost_history(const std::string& message) const {
  static const std::regex gap_pattern(
      R"(/(\w+)-\w+ has a gap: it lacks the changes from [^(]*\((\d+):(\d+)\) to [^;]*$)");
  std::smatch match;
  if (!std::regex_search(message, match, gap_pattern)) return false;
  const HybridTime start_time{(std::stoull(match[2]) << 32) | std::stoull(match[3])};
  return stream_.get_log_monitor().has_lost_history(match[1], start_time);
}

Task<Status> RestoreWorkload::check_time(HybridTime time, std::string output_directory) {
  FileSystem& file_system = runtime_.get_file_system();
  const backup::RollForwardOptions options{.backup_directory = backup_directory,
                                           .archive = archive_directory,
                                           .output_directory = output_directory,
                                           .end_time = time,
                                           .thread_count = 4,
                                           .replay_bytes = 64 * kibibyte};
  CO_ASSIGN_OR_RETURN(const backup::Manifest manifest,
                      co_await backup::roll_forward(runtime_, *backup_, options));
  std::map<std::string, checker::CollectionState> restored;
  for (const backup::CollectionBackup& collection : manifest.collections()) {
    const std::string name = collection.metadata().name().substr(database_name.size() + 1);
    if (!stream_.includes_collection(name)) continue;
    CO_RETURN_IF_ERROR(read_documents(file_system, output_directory, collection, restored[name]));
  }
  WAYBILL_PROBE(runtime_, "restore_compared");
  CO_RETURN_IF_ERROR(observe_result_(output_directory, manifest));
  co_return checker::check_restore(stream_.get_changes(), time, std::move(restored));
}

}  // namespace waybill::simulation
