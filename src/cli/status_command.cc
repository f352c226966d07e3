// waybill cluster status

#include "cli/cluster_commands.h"
#include "cli/router_status.h"
#include "cluster/status_table.h"
#include "document/json.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using cluster::LocalCluster;

Result<std::string> fetch_status(const ClusterArguments& arguments) {
  if (!arguments.target.directory.empty()) {
    ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
    return cluster.describe_nodes();
  }
  if (!arguments.uri.empty()) return fetch_router_status(arguments.uri);
  if (arguments.target.settings_files.empty()) {
    const char* uri = std::getenv("WAYBILL_URI");  // NOLINT(concurrency-mt-unsafe)
    if (uri != nullptr) return fetch_router_status(uri);
    return make_error(ErrorCode::invalid_options, "--directory, --settings or --uri is required");
  }
  std::string status;
  RETURN_IF_ERROR(run_on_cluster(arguments.target, [&](Administrator& administrator) {
    status = administrator.get_runtime().run_task(administrator.get_observer().describe_members());
    return Status();
  }));
  return status;
}

Status print_status(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string bson, fetch_status(arguments));
  const document::DocumentView status(bson);
  fmt::print("{}", arguments.is_json ? document::to_json(status) + "\n"
                                     : cluster::format_status_table(status));
  // Scripts poll the JSON form during faults, and read its `problems`.
  const std::vector<std::string> problems = cluster::list_problems(status, "critical");
  if (arguments.is_json || problems.empty()) return {};
  std::fflush(stdout);
  return make_error(ErrorCode::operation_failed, "critical: {}", fmt::join(problems, "; "));
}

}  // namespace

void register_status_command(ClusterCommands& commands) {
  CLI::App& status = commands.add_command(
      "status", "Show the state of every node; exit with 1 on a critical problem", print_status);
  add_target_options(status, commands.get_arguments().target)
      .add_option("--uri", commands.get_arguments().uri,
                  "A cluster on any hosts: its mongodb:// URI; the default is $WAYBILL_URI");

  status.add_flag("--json", commands.get_arguments().is_json,
                  "Print one JSON object, with `problems`, and exit with 0");
}

}  // namespace waybill::cli
