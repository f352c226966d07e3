#include "cli/cluster_commands.h"

#include <iostream>

#include "cli/commands.h"

namespace waybill::cli {

Status confirm_action(const ClusterArguments& arguments, std::string_view warning) {
  fmt::print(stderr, "{}\n", warning);
  if (arguments.is_confirmed) return {};
  fmt::print(stderr, "Continue? [y/N] ");
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "y" || answer == "Y" || answer == "yes") return {};
  return make_error(ErrorCode::cancelled, "cancelled; --yes skips the question");
}

Status run_on_replica_set(
    const ClusterArguments& arguments,
    const std::function<Status(cluster::Administrator&, const replication::ReplicaSet&)>& action,
    bool may_use_settings) {
  if (arguments.target.directory.empty()) {
    return run_on_cluster(arguments.target, [&](cluster::Administrator& administrator) -> Status {
      ASSIGN_OR_RETURN(const auto replica_set,
                       administrator.find_replica_set(arguments.name, may_use_settings));
      return action(administrator, replica_set);
    });
  }
  ASSIGN_OR_RETURN(auto cluster, cluster::LocalCluster::open(arguments.target.directory));
  const auto node = cluster.get_layout().find_node(arguments.name);
  const std::string set_name = node.ok() ? node->set_name : arguments.name;
  const std::vector<replication::ReplicaSet> sets = cluster.list_current_sets();
  const auto replica_set = std::ranges::find(sets, set_name, &replication::ReplicaSet::name);
  if (replica_set == sets.end()) {
    return make_error(ErrorCode::node_not_found, "the cluster has no replica set or member '{}'",
                      arguments.name);
  }
  return action(cluster.get_administrator(), *replica_set);
}

CLI::App& ClusterCommands::add_command(const std::string& name, const std::string& description,
                                       Action action) {
  CLI::App& command = *parent_.add_subcommand(name, description);
  set_action(command, exit_code_, [arguments = arguments_, action] { return action(*arguments); });
  return command;
}

CLI::App& ClusterCommands::add_local_command(const std::string& name,
                                             const std::string& description, Action action) {
  CLI::App& command = add_command(name, description, action);
  add_directory_option(command, arguments_->target)->required();
  return command;
}

void ClusterCommands::add_name(CLI::App& command, const std::string& description) {
  command.add_option("name", arguments_->name, description)->required();
}

void ClusterCommands::add_yes_flag(CLI::App& command) {
  command.add_flag("--yes", arguments_->is_confirmed, "Do not ask for confirmation");
}

void register_cluster_commands(CLI::App& app, int& exit_code) {
  CLI::App& parent = *app.add_subcommand("cluster", "Start, inspect and operate a cluster");
  parent.require_subcommand(1);
  ClusterCommands commands(parent, exit_code);
  register_local_commands(commands);
  register_lifecycle_commands(commands);
  register_status_command(commands);
  register_repair_commands(commands);
  register_accept_loss_command(commands);
  register_zone_commands(commands);
  register_set_command(commands);
}

}  // namespace waybill::cli
