// waybill cluster init|finalize-upgrade

#include "cli/cluster_commands.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using messages::ClusterDescription;

// Prints `notice` to standard error, and only the setting to standard output, so that a script can
// append that to a settings file.
Status run_lifecycle_command(
    const ClusterTarget& target, std::string_view notice,
    const std::function<Result<ClusterDescription>(Administrator&)>& call) {
  ClusterDescription description;
  RETURN_IF_ERROR(run_on_cluster(target, [&](Administrator& administrator) -> Status {
    ASSIGN_OR_RETURN(description, call(administrator));
    return {};
  }));
  if (!target.directory.empty()) {
    ASSIGN_OR_RETURN(auto cluster, cluster::LocalCluster::open(target.directory));
    RETURN_IF_ERROR(cluster.record_cluster(description));
  }
  fmt::print(stderr, "The cluster has cluster_version={}. {}\n",
             get_cluster_version_name(ClusterVersion{description.cluster_version()}), notice);
  fmt::print("cluster_uuid = \"{}\"\n", description.cluster_uuid());
  return {};
}

Status initialize_cluster(const ClusterArguments& arguments) {
  return run_lifecycle_command(
      arguments.target, "Add this line to every node's settings, then start routers and shards:",
      &Administrator::initialize_cluster);
}

Status finalize_upgrade(const ClusterArguments& arguments) {
  return run_lifecycle_command(
      arguments.target, "It refuses earlier releases. Every node's settings should have this line:",
      [&](Administrator& administrator) {
        return administrator.finalize_upgrade(arguments.shards);
      });
}

}  // namespace

void register_lifecycle_commands(ClusterCommands& commands) {
  ClusterArguments& arguments = commands.get_arguments();
  add_target_options(
      commands.add_command("init",
                           "Form a new cluster on empty config members, and print its cluster_uuid",
                           initialize_cluster),
      arguments.target);

  CLI::App& finalize = commands.add_command(
      "finalize-upgrade", "Enable this release's formats, after which no node can roll back",
      finalize_upgrade);
  add_target_options(finalize, arguments.target);
  finalize
      .add_option("--lost-shard", arguments.shards,
                  "A shard that has lost its data, and whose members need not answer")
      ->type_name("SHARD");
}

}  // namespace waybill::cli
