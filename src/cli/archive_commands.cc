// waybill archive, waybill roll-forward, waybill prune-archive

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <csignal>
#include <cstdio>
#include <thread>

#include "backup/archive/archive_files.h"
#include "backup/archive/archiver.h"
#include "backup/archive/roll_forward.h"
#include "backup/backup.h"
#include "backup/backup_files.h"
#include "cli/cluster_target.h"
#include "cli/commands.h"
#include "cli/output_lock.h"
#include "node/http_server.h"
#include "runtime/real/thread_cache.h"

namespace waybill::cli {
namespace {

constexpr Duration credentials_interval = 2s;
// The size of the thread pool.
const unsigned max_thread_count = RealRuntimeOptions().read_thread_count;

struct Arguments {
  ClusterTarget target;
  std::string metrics_address;
  std::string time_text;
  backup::RollForwardOptions options;
};

Task<node::HttpResponse> serve_metrics(cluster::Administrator& administrator,
                                       const node::HttpRequest& request) {
  if (auto refusal = node::check_token(request, administrator.get_monitoring_token()))
    co_return *refusal;
  if (request.path != "/metrics") co_return node::HttpResponse{404, "not found\n"};
  co_return node::HttpResponse{200, administrator.get_runtime().get_metrics().render_text()};
}

// The archiver outlives a replacement of the credentials, which restarts only the nodes.
Task<> follow_credentials(cluster::Administrator& administrator) {
  while (true) {
    co_await sleep_for(administrator.get_runtime(), credentials_interval);
    const Status status = administrator.reload_credentials();
    if (!status.ok()) {
      WAYBILL_LOG(administrator.get_runtime(), warning, "credentials_unreadable", "{}",
                  status.error().message);
    }
  }
}

Status run_archive(const Arguments& arguments) {
  // As for a node: a closed terminal and log rotation send it, and systemd restarts nothing after
  // it.
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  return run_on_cluster(arguments.target, [&](cluster::Administrator& administrator) -> Status {
    RealRuntime& runtime = administrator.get_runtime();
    runtime.get_logger().configure(LogLevel::warning, [](LogLevel, auto event, auto message) {
      // fmt::print would throw once the terminal or the pipe is closed.
      std::ignore = std::fputs(fmt::format("{}: {}\n", event, message).c_str(), stderr);
    });
    node::HttpServer server(
        runtime, [&](const auto& request) { return serve_metrics(administrator, request); });
    if (!arguments.metrics_address.empty()) {
      RETURN_IF_ERROR(server.listen(arguments.metrics_address));
      // Refusing to start would leave a gap in the archive.
      if (!administrator.can_serve_clients()) {
        WAYBILL_LOG(runtime, error, "metrics_certificate_missing",
                    "no client can verify --metrics-address, because the read-only credential has "
                    "no client.pem; issue it again with --read-only --host NAME");
      }
    }
    TaskGroup reloads(runtime);
    reloads.spawn(follow_credentials(administrator));
    return runtime.run_task(
        backup::run_archiver(get_cluster_access(administrator), arguments.options.archive));
  });
}

Result<HybridTime> parse_time(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
  std::uint32_t seconds = 0;
  std::uint32_t increment = 0;
  if (absl::SimpleAtoi(parts.first, &seconds) && absl::SimpleAtoi(parts.second, &increment) &&
      seconds > 0) {
    return HybridTime{std::uint64_t{seconds} << 32 | increment};
  }
  absl::Time time;
  if (absl::ParseTime("%Y-%m-%d%ET%H:%M:%S%Ez", text, &time, nullptr) && time > absl::UnixEpoch() &&
      absl::ToUnixSeconds(time) <= std::numeric_limits<std::uint32_t>::max()) {
    return make_hybrid_time(WallTime(absl::ToUnixSeconds(time) * 1s));
  }
  return make_error(ErrorCode::invalid_options,
                    "--before is '{}', expected whole seconds with a zone, as in "
                    "2027-01-08T12:00:00Z, or a timestamp, as in 1799409600:3",
                    text);
}

Status run_roll_forward(const Arguments& arguments) {
  // The threads allocate for every document, and would otherwise wait for the one arena's locks.
  thread_cache_control.disable_cache = [] {};
  RealRuntime runtime({.log_level = LogLevel::off});
  FileSystem& file_system = runtime.get_file_system();
  backup::RollForwardOptions options = arguments.options;
  ASSIGN_OR_RETURN(const backup::Manifest base,
                   backup::read_manifest(file_system, options.backup_directory));
  std::optional<HybridTime> interrupted_time;
  if (options.is_resumable) {
    ASSIGN_OR_RETURN(interrupted_time,
                     backup::find_interrupted_end_time(file_system, options.output_directory));
  }
  if (arguments.time_text.empty() && interrupted_time) {
    options.end_time = *interrupted_time;
  } else if (arguments.time_text.empty()) {
    ASSIGN_OR_RETURN(const backup::ArchiveSummary summary,
                     backup::summarize_archive(file_system, base, options.archive));
    fmt::print("The backup is of {}.\n", backup::format_time(HybridTime{base.time()}));
    for (const auto& [name, time] : summary.drops) {
      fmt::print("{} was dropped at {}.\n", name, backup::format_time(time));
    }
    fmt::print("The archive ends at {}. It lacks any later write to {}.\n",
               backup::format_time(summary.end_time), summary.limiting_set_name);
    options.end_time = summary.end_time;
  } else {
    ASSIGN_OR_RETURN(const HybridTime time, parse_time(arguments.time_text));
    options.end_time = HybridTime{to_underlying(time) - 1};
    options.accepts_unfinished_drop = false;
  }
  if (options.output_directory.empty()) return {};
  ASSIGN_OR_RETURN(const backup::Manifest manifest,
                   run_with_output_lock(file_system, options.output_directory, [&] {
                     return runtime.run_task(backup::roll_forward(runtime, base, options));
                   }));
  if (interrupted_time) fmt::print("Continued the interrupted roll-forward.\n");
  fmt::print("Wrote {} collections and {} documents as of {}.\n", manifest.collections_size(),
             backup::count_documents(manifest), backup::format_time(options.end_time));
  return backup::check_no_unfinished_drop(manifest);
}

Status run_prune(const Arguments& arguments) {
  RealRuntime runtime({.log_level = LogLevel::off});
  FileSystem& file_system = runtime.get_file_system();
  const backup::RollForwardOptions& options = arguments.options;
  ASSIGN_OR_RETURN(const backup::Manifest manifest,
                   backup::read_manifest(file_system, options.backup_directory));
  ASSIGN_OR_RETURN(const std::size_t file_count,
                   backup::prune_archive(file_system, manifest, options.archive));
  fmt::print("Deleted {} files from before {}.\n", file_count,
             backup::format_time(HybridTime{manifest.time()}));
  return {};
}

}  // namespace

void register_archive_commands(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  backup::RollForwardOptions& options = arguments->options;

  CLI::App& archive =
      *app.add_subcommand("archive", "Copy every change to a directory, until stopped");
  set_action(archive, exit_code, [arguments] { return run_archive(*arguments); });
  add_target_options(archive, arguments->target);
  archive.add_option("--output", options.archive, "The archive, which is continued if it exists")
      ->type_name("DIRECTORY")
      ->required();
  archive.add_option("--metrics-address", arguments->metrics_address, "Serve /metrics here")
      ->type_name("HOST:PORT");

  CLI::App& roll = *app.add_subcommand(
      "roll-forward", "Make a backup of a later time from a backup and an archive");
  set_action(roll, exit_code, [arguments] { return run_roll_forward(*arguments); });
  roll.add_option("--input", options.backup_directory, "The backup")
      ->type_name("DIRECTORY")
      ->required();
  roll.add_option("--archive", options.archive, "The archive")->type_name("DIRECTORY")->required();
  CLI::Option* output = roll.add_option("--output", options.output_directory,
                                        "An empty or missing directory for the result; without it, "
                                        "only lists the drops and the archive's end")
                            ->type_name("DIRECTORY");
  roll.add_option("--before", arguments->time_text,
                  "Apply only earlier changes: 2027-01-08T12:00:00Z, or SECONDS:INCREMENT")
      ->type_name("TIME")
      ->needs(output);
  roll.add_option("--collection", options.collection, "Write only this collection")
      ->type_name("DATABASE.NAME")
      ->needs(output);
  roll.add_flag("--resume", options.is_resumable,
                "Continue an interrupted roll-forward in --output if there is one, and record the "
                "progress for another attempt")
      ->needs(output);
  options.thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, max_thread_count / 2);
  roll.add_option("--threads", options.thread_count, "How many shards or files to process at once")
      ->check(CLI::Range(1U, max_thread_count))
      ->capture_default_str();

  CLI::App& prune = *app.add_subcommand(
      "prune-archive", "Delete the archived changes that precede the oldest backup");
  set_action(prune, exit_code, [arguments] { return run_prune(*arguments); });
  prune.add_option("--archive", options.archive, "The archive")->type_name("DIRECTORY")->required();
  prune
      .add_option("--oldest-backup", options.backup_directory,
                  "Earlier backups can no longer be rolled forward")
      ->type_name("DIRECTORY")
      ->required();
}

}  // namespace waybill::cli
