// waybill backup, waybill restore, waybill compare-members

#include <fmt/chrono.h>

#include <memory>

#include "backup/backup.h"
#include "backup/backup_files.h"
#include "backup/member_comparison.h"
#include "backup/restore.h"
#include "backup/shard_restore.h"
#include "cli/cluster_target.h"
#include "cli/commands.h"
#include "cli/output_lock.h"
#include "document/value.h"
#include "router/protocol/namespace_name.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using cluster::LocalCluster;

struct Arguments {
  ClusterTarget target;
  std::string backup_directory;
  std::string collection;
  std::string new_name;
  std::string shard_name;
  std::string progress_path;
  bool is_resumable = false;
  bool is_verification = false;
  bool keeps_ttl = false;
  backup::ShardRestoreOptions shard_options;
  cluster::StartOptions start;
};

Task<> print_progress(Runtime& runtime, const backup::Progress& progress) {
  while (true) {
    co_await sleep_for(runtime, 1s);
    const std::string total = progress.total_byte_count == 0
                                  ? ""
                                  : fmt::format(" of {}", progress.total_byte_count / mebibyte);
    fmt::print(stderr, "{}: {} documents, {}{} MiB\n", progress.step, progress.document_count,
               progress.byte_count / mebibyte, total);
  }
}

template <typename T>
T run_with_progress(RealRuntime& runtime, const backup::Progress& progress, Task<T> task) {
  TaskGroup printer(runtime);
  printer.spawn(print_progress(runtime, progress));
  return runtime.run_task(std::move(task));
}

void print_summary(std::string_view verb, const backup::Manifest& manifest) {
  fmt::print("{} {} collections, {} documents ({} MiB) and {} users as of {:%F %T} UTC.\n", verb,
             manifest.collections_size(), backup::count_documents(manifest),
             backup::count_bytes(manifest) / mebibyte, manifest.users_size(),
             fmt::gmtime(static_cast<std::time_t>(get_seconds(HybridTime{manifest.time()}))));
}

Status run_backup(const Arguments& arguments) {
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    backup::Progress progress;
    RealRuntime& runtime = administrator.get_runtime();
    const std::string& directory = arguments.backup_directory;
    ASSIGN_OR_RETURN(const backup::Manifest manifest,
                     run_with_output_lock(runtime.get_file_system(), directory, [&] {
                       return run_with_progress(
                           runtime, progress,
                           backup::create_backup(get_cluster_access(administrator), directory,
                                                 progress, arguments.is_resumable));
                     }));
    for (const std::string& notice : progress.notices) fmt::print("{}\n", notice);
    print_summary("Backed up", manifest);
    return {};
  });
}

Status compare_members(Administrator& administrator) {
  ASSIGN_OR_RETURN(const auto digests,
                   administrator.get_runtime().run_task(
                       backup::compute_member_digests(get_cluster_access(administrator))));
  for (const auto& [set_name, member_name, reply] : digests) {
    fmt::print("{:<16} {}\n", member_name,
               reply.ok()
                   ? fmt::format("index {} digest {:016x}", reply->applied_index(), reply->digest())
                   : reply.error().message);
  }
  return backup::check_member_digests(digests);
}

Status run_comparison(const Arguments& arguments) {
  return run_on_cluster(arguments.target, compare_members);
}

// Returns the part of the backup that the arguments select, with its checksums verified.
Result<backup::Manifest> open_backup(RealRuntime& runtime, const Arguments& arguments) {
  ASSIGN_OR_RETURN(backup::Manifest manifest,
                   backup::read_manifest(runtime.get_file_system(), arguments.backup_directory));
  if (!arguments.new_name.empty()) {
    RETURN_IF_ERROR(
        router::parse_collection_name(document::Value::make_string(arguments.new_name)));
    RETURN_IF_ERROR(router::check_collection_is_writable(arguments.new_name));
  }
  if (!arguments.collection.empty()) {
    ASSIGN_OR_RETURN(manifest,
                     backup::select_collection(manifest, arguments.collection, arguments.new_name));
  }
  backup::Progress progress;
  RETURN_IF_ERROR(run_with_progress(
      runtime, progress,
      backup::verify_backup(runtime, arguments.backup_directory, manifest, progress)));
  return manifest;
}

backup::ExpiryPolicy choose_expiry_policy(const Arguments& arguments) {
  if (arguments.keeps_ttl) return backup::ExpiryPolicy::always;
  return arguments.new_name.empty() ? backup::ExpiryPolicy::unless_documents_expired
                                    : backup::ExpiryPolicy::never;
}

Status load_backup(Administrator& administrator, const Arguments& arguments,
                   const backup::Manifest& manifest) {
  backup::Progress progress;
  const backup::ClusterAccess cluster = get_cluster_access(administrator);
  const std::string& directory = arguments.backup_directory;
  const bool is_whole = arguments.shard_name.empty();
  backup::ShardRestoreOptions shard_options = arguments.shard_options;
  shard_options.matches_by_name = !arguments.new_name.empty();
  const backup::RestoreOptions options{directory, choose_expiry_policy(arguments),
                                       arguments.progress_path};
  const Status status = run_with_progress(
      administrator.get_runtime(), progress,
      is_whole ? backup::restore_backup(cluster, manifest, options, progress)
               : backup::restore_shard(cluster, directory, manifest, arguments.shard_name,
                                       shard_options, progress));
  for (const std::string& notice : progress.notices) fmt::print("{}\n", notice);
  RETURN_IF_ERROR(status);
  print_summary(is_whole ? "Restored" : "Read", manifest);
  if (!is_whole) {
    fmt::print("Lost: the writes to the ranges of {} between that time and its loss.\n",
               arguments.shard_name);
  }
  return {};
}

Status run_restore(const Arguments& arguments) {
  RealRuntime runtime({.log_level = LogLevel::off});
  ASSIGN_OR_RETURN(const backup::Manifest manifest, open_backup(runtime, arguments));
  if (arguments.is_verification) {
    for (const backup::CollectionBackup& collection : manifest.collections()) {
      fmt::print("{}\n", collection.metadata().name());
    }
    print_summary("Verified", manifest);
    return {};
  }
  const auto restore = [&](Administrator& administrator) {
    return load_backup(administrator, arguments, manifest);
  };
  cluster::StartOptions start = arguments.start;
  const bool has_start_options =
      start.shard_count || start.router_count || start.base_port || !start.assignments.empty();
  if (!arguments.target.directory.empty() && arguments.shard_name.empty()) {
    const auto layout = cluster::load_layout(runtime.get_file_system(), arguments.target.directory);
    const bool is_new = !layout.ok() && layout.error().code == ErrorCode::not_found;
    if (is_new)
      start.shard_count = start.shard_count.value_or(std::max(manifest.shard_count(), 1U));
    // The same command may have created the cluster, and been interrupted at any later step.
    if (layout.ok() && has_start_options)
      RETURN_IF_ERROR(cluster::check_start_options(*layout, start));
    if (is_new || has_start_options) {
      ASSIGN_OR_RETURN(LocalCluster cluster,
                       LocalCluster::start(arguments.target.directory, start));
      RETURN_IF_ERROR(restore(cluster.get_administrator()));
      fmt::print("{}\n", cluster.get_layout().get_uri());
      return {};
    }
  }
  if (has_start_options) {
    return make_error(
        ErrorCode::invalid_options,
        "--shards, --routers, --base-port and --set need a --directory, and no --shard");
  }
  return run_on_cluster(arguments.target, restore);
}

CLI::App& add_command(CLI::App& app, int& exit_code, const std::shared_ptr<Arguments>& arguments,
                      const std::string& name, const std::string& description,
                      Status (*action)(const Arguments&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  set_action(command, exit_code, [arguments, action] { return action(*arguments); });
  add_target_options(command, arguments->target);
  return command;
}

}  // namespace

void register_backup_commands(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& backup = add_command(app, exit_code, arguments, "backup",
                                 "Copy one consistent cut of a running cluster", run_backup);
  backup.add_flag("--resume", arguments->is_resumable,
                  "Continue an interrupted backup in --output if there is one, and have the "
                  "members keep the cut for 10 minutes after an interruption");
  backup
      .add_option("--output", arguments->backup_directory,
                  "An empty or missing directory for the backup")
      ->type_name("DIRECTORY")
      ->required();

  CLI::App& restore = add_command(app, exit_code, arguments, "restore",
                                  "Load a backup into a new or running cluster", run_restore);
  restore.footer("If --directory holds no cluster, a new one is started there.");
  restore.add_option("--input", arguments->backup_directory, "The backup")
      ->type_name("DIRECTORY")
      ->required();
  CLI::Option* collection =
      restore.add_option("--collection", arguments->collection, "Restore only this collection")
          ->type_name("DATABASE.NAME");
  restore
      .add_option("--as", arguments->new_name,
                  "Give that collection another name; with --shard, the collection to load")
      ->type_name("DATABASE.NAME")
      ->needs(collection);
  restore.add_flag("--keep-ttl", arguments->keeps_ttl,
                   "Let TTL indexes delete restored documents that have expired");
  CLI::Option* shard =
      restore.add_option("--shard", arguments->shard_name, "Load only this shard's lost ranges")
          ->type_name("NAME")
          ->excludes("--keep-ttl");
  restore
      .add_option("--progress-file", arguments->progress_path,
                  "Record the progress here, and continue from it after an interruption")
      ->type_name("FILE")
      ->excludes(shard);
  restore
      .add_flag("--assume-same-cluster", arguments->shard_options.assumes_same_cluster,
                "Accept a backup that has no cluster identifier")
      ->needs(shard);
  restore
      .add_flag(
          "--replace-outdated", arguments->shard_options.replaces_outdated,
          "Also load the ranges of which the shard has an outdated copy, and delete that copy")
      ->needs(shard);
  restore.add_flag("--verify-only", arguments->is_verification,
                   "Check the checksums and list the collections; needs no cluster");
  add_start_options(restore, arguments->start);
  restore.get_option("--shards")->default_str("as in the backup");

  add_command(app, exit_code, arguments, "compare-members",
              "Check that the members of each replica set hold identical data", run_comparison);
}

}  // namespace waybill::cli
