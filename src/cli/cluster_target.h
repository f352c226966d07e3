#pragma once

// The options that name or shape the cluster of an operator's command.

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "backup/job.h"
#include "cluster/local_cluster.h"

namespace waybill::cli {

// A cluster on this host if `directory` is set, and otherwise the one that the files describe.
struct ClusterTarget {
  std::string directory;
  std::vector<std::string> settings_files;
};

CLI::Option* add_directory_option(CLI::App& command, ClusterTarget& target);
// Adds --directory and --settings, of which at most one may be given, and returns their group.
CLI::App& add_target_options(CLI::App& command, ClusterTarget& target);
// Adds --shards, --routers, --base-port and --set.
void add_start_options(CLI::App& command, cluster::StartOptions& options);

inline backup::ClusterAccess get_cluster_access(cluster::Administrator& administrator) {
  return {administrator.get_runtime(), administrator.get_client(),
          administrator.get_observer().get_config_client()};
}

// Connects to the cluster and runs `action`. Fails if `target` names none.
Status run_on_cluster(const ClusterTarget& target,
                      const std::function<Status(cluster::Administrator&)>& action);

}  // namespace waybill::cli
