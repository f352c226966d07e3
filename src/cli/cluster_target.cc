#include "cli/cluster_target.h"

#include "cli/commands.h"

namespace waybill::cli {

CLI::Option* add_directory_option(CLI::App& command, ClusterTarget& target) {
  return command.add_option("--directory", target.directory, "A cluster on this host")
      ->type_name("DIRECTORY");
}

CLI::App& add_target_options(CLI::App& command, ClusterTarget& target) {
  CLI::App& group = *command.add_option_group("cluster", "Which cluster");
  add_directory_option(group, target);
  group
      .add_option("--settings", target.settings_files,
                  "A cluster on any hosts: a file with its cluster_id, config_members and "
                  "credentials_directory")
      ->type_name("FILE")
      ->allow_extra_args(false);
  return *group.require_option(0, 1);
}

void add_start_options(CLI::App& command, cluster::StartOptions& options) {
  using Defaults = cluster::StartOptions;
  command.add_option("--shards", options.shard_count, "Shards, of three members each")
      ->check(CLI::Range(1, 10'000))
      ->default_str(std::to_string(Defaults::default_shard_count));
  command.add_option("--routers", options.router_count, "Routers")
      ->check(CLI::Range(1, 30'000))
      ->default_str(std::to_string(Defaults::default_router_count));
  command
      .add_option("--base-port", options.base_port,
                  "First of two consecutive ports per node; routers come first")
      ->check(CLI::Range(1, 65'535))
      ->default_str(std::to_string(Defaults::default_base_port));
  add_set_option(command, options.assignments);
}

Status run_on_cluster(const ClusterTarget& target,
                      const std::function<Status(cluster::Administrator&)>& action) {
  if (!target.directory.empty()) {
    ASSIGN_OR_RETURN(auto cluster, cluster::LocalCluster::open(target.directory));
    return action(cluster.get_administrator());
  }
  if (target.settings_files.empty()) {
    return make_error(ErrorCode::invalid_options, "--directory or --settings is required");
  }
  ASSIGN_OR_RETURN(const node::Settings settings,
                   load_settings(node::Role::router, target.settings_files));
  ASSIGN_OR_RETURN(const auto administrator, cluster::Administrator::connect(settings));
  return action(*administrator);
}

}  // namespace waybill::cli
