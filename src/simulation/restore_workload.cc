#include "simulation/restore_workload.h"

#include "backup/archive/archiver.h"
#include "backup/archive/roll_forward.h"
#include "backup/backup.h"
#include "backup/backup_files.h"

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

Task<> RestoreWorkload::finish() {
  const std::vector<checker::StreamedChange>& changes = stream_.get_changes();
  if (!backup_ || changes.empty()) co_return;
  co_await run_with_deadline(runtime_, backup::run_archiver(get_access(), archive_directory),
                             runtime_.get_deadline_after(2s));
  for (int index = 0; index < restore_count; ++index) {
    // Later changes of the same time may not have been streamed.
    const HybridTime time{to_underlying(random_.choose_element(changes).time) - 1};
    const Status status = check_time(time, fmt::format("/restore{}", index));
    // Many seeds have log windows that a second of writes exceeds.
    if (!status.ok() && status.error().message.find("has a gap") != std::string::npos) {
      WAYBILL_PROBE(runtime_, "restore_refused_gap");
    } else if (!status.ok()) {
      recorder_.add_violation("restore", status.error().message);
    }
  }
}

Status RestoreWorkload::check_time(HybridTime time, const std::string& output_directory) {
  FileSystem& file_system = runtime_.get_file_system();
  const backup::RollForwardOptions options{.backup_directory = backup_directory,
                                           .archive = archive_directory,
                                           .output_directory = output_directory,
                                           .end_time = time,
                                           .partition_bytes = 64 * kibibyte};
  ASSIGN_OR_RETURN(const backup::Manifest manifest,
                   backup::roll_forward(file_system, *backup_, options));
  std::map<std::string, checker::CollectionState> restored;
  for (const backup::CollectionBackup& collection : manifest.collections()) {
    const std::string name = collection.metadata().name().substr(database_name.size() + 1);
    if (!stream_.includes_collection(name)) continue;
    RETURN_IF_ERROR(read_documents(file_system, output_directory, collection, restored[name]));
  }
  WAYBILL_PROBE(runtime_, "restore_compared");
  return checker::check_restore(stream_.get_changes(), time, std::move(restored));
}

}  // namespace waybill::simulation
