// The subcommands of `waybill cluster` that start and stop processes on this host.

#include "cli/cluster_commands.h"
#include "cli/commands.h"

namespace waybill::cli {
namespace {

using cluster::LocalCluster;

Status start_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster,
                   LocalCluster::start(arguments.target.directory, arguments.start));
  const cluster::Layout& layout = cluster.get_layout();
  fmt::print("{} nodes are running; their logs are in {}/logs.\n{}\n",
             layout.list_active_nodes().size(), layout.directory, layout.get_uri());
  return {};
}

Status stop_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.stop();
}

Status restart_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.restart_nodes(arguments.start.assignments);
}

Status destroy_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  RETURN_IF_ERROR(confirm_action(
      arguments,
      fmt::format("This deletes all data of the cluster in {}.", cluster.get_layout().directory)));
  return cluster.destroy();
}

Status start_node(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.start_node(arguments.name);
}

Status stop_node(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.stop_node(arguments.name);
}

Status add_shard(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  ASSIGN_OR_RETURN(const auto shard, cluster.add_shard(!arguments.skips_registration));
  std::vector<std::string> addresses;
  for (const auto& member : shard.members()) addresses.push_back(member.address());
  fmt::print("{}/{}\n", shard.name(), fmt::join(addresses, ","));
  return {};
}

}  // namespace

void register_local_commands(ClusterCommands& commands) {
  CLI::App& start = commands.add_local_command(
      "start", "Create or restart a cluster on this host, and print its URI", start_cluster);
  add_start_options(start, commands.get_arguments().start);
  start
      .add_option("--spares", commands.get_arguments().start.spare_count,
                  "Nodes that wait to replace dead members")
      ->check(CLI::Range(0, 1000));

  commands.add_local_command("stop", "Stop every node and keep the data", stop_cluster);
  add_set_option(
      commands.add_local_command("restart", "Restart the nodes one at a time, without downtime",
                                 restart_cluster),
      commands.get_arguments().start.assignments);
  commands.add_yes_flag(commands.add_local_command("destroy", "Stop every node and delete the data",
                                                   destroy_cluster));
  commands.add_name(
      commands.add_local_command("start-node", "Start one node that is not running", start_node),
      "The node");
  commands.add_name(commands.add_local_command("stop-node", "Stop one node gracefully", stop_node),
                    "The node");
  commands
      .add_local_command("add-shard", "Start one more shard, and print its addresses", add_shard)
      .add_flag("--no-register", commands.get_arguments().skips_registration,
                "Leave the addShard command to the caller");
}

}  // namespace waybill::cli
