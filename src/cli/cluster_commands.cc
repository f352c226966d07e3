// waybill cluster ...

#include <absl/strings/str_split.h>

#include <iostream>
#include <memory>

#include "backup/backup_files.h"
#include "backup/config_recovery.h"
#include "cli/cluster_target.h"
#include "cli/commands.h"
#include "cli/router_status.h"
#include "cluster/status_table.h"
#include "document/json.h"
#include "messages/shard_record.h"
#include "node/setting_parser.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using cluster::LocalCluster;

// The options of all cluster subcommands; only one subcommand runs.
struct Arguments {
  ClusterTarget target;
  std::string uri;
  cluster::StartOptions start;
  std::string name;
  std::string replacement;
  std::string backup_directory;
  std::vector<std::string> shards;
  std::vector<std::string> discarded_collections;
  bool is_json = false;
  bool is_confirmed = false;
  bool skips_registration = false;
  bool allows_shared_domain = false;
};

Status confirm_action(const Arguments& arguments, std::string_view warning) {
  fmt::print(stderr, "{}\n", warning);
  if (arguments.is_confirmed) return {};
  fmt::print(stderr, "Continue? [y/N] ");
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "y" || answer == "Y" || answer == "yes") return {};
  return make_error(ErrorCode::cancelled, "cancelled; --yes skips the question");
}

// Runs `action` on the replica set that is named arguments.name or has a member of that name.
Status run_on_replica_set(
    const Arguments& arguments,
    const std::function<Status(Administrator&, const replication::ReplicaSet&)>& action) {
  if (arguments.target.directory.empty()) {
    return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
      ASSIGN_OR_RETURN(const auto replica_set, administrator.find_replica_set(arguments.name));
      return action(administrator, replica_set);
    });
  }
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  const auto node = cluster.get_layout().find_node(arguments.name);
  const std::string set_name = node.ok() ? node->set_name : arguments.name;
  const replication::ReplicaSet replica_set = cluster.get_layout().get_replica_set(set_name);
  if (set_name.empty() || replica_set.members().empty()) {
    return make_error(ErrorCode::node_not_found, "the cluster has no replica set or member '{}'",
                      arguments.name);
  }
  return action(cluster.get_administrator(), replica_set);
}

Status start_cluster(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster,
                   LocalCluster::start(arguments.target.directory, arguments.start));
  const cluster::Layout& layout = cluster.get_layout();
  fmt::print("{} nodes are running; their logs are in {}/logs.\n{}\n", layout.nodes.size(),
             layout.directory, layout.get_uri());
  return {};
}

Status stop_cluster(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.stop();
}

Status restart_cluster(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.restart_nodes(arguments.start.assignments);
}

Status destroy_cluster(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  RETURN_IF_ERROR(confirm_action(
      arguments,
      fmt::format("This deletes all data of the cluster in {}.", cluster.get_layout().directory)));
  return cluster.destroy();
}

Status start_node(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.start_node(arguments.name);
}

Status stop_node(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  return cluster.stop_node(arguments.name);
}

Status add_shard(const Arguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
  ASSIGN_OR_RETURN(const auto shard, cluster.add_shard(!arguments.skips_registration));
  std::vector<std::string> addresses;
  for (const auto& member : shard.members()) addresses.push_back(member.address());
  fmt::print("{}/{}\n", shard.name(), fmt::join(addresses, ","));
  return {};
}

Result<std::string> fetch_status(const Arguments& arguments) {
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

Status print_status(const Arguments& arguments) {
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

Status trust_disk(const Arguments& arguments) {
  return run_on_replica_set(
      arguments, [&](Administrator& administrator, const auto& replica_set) -> Status {
        RETURN_IF_ERROR(confirm_action(
            arguments,
            fmt::format(
                "{} will vote and serve with the data that its disk holds now. The risk: if "
                "that disk is old or empty, writes that {} acknowledged may be lost for good.",
                arguments.name, replica_set.name())));
        return administrator.trust_disk(replica_set, arguments.name);
      });
}

Status reset_shard(const Arguments& arguments) {
  return run_on_replica_set(
      arguments, [&](Administrator& administrator, replication::ReplicaSet shard) -> Status {
        if (!arguments.replacement.empty()) {
          ASSIGN_OR_RETURN(replication::ReplicaSet successor,
                           node::parse_members(arguments.replacement));
          shard.mutable_members()->Swap(successor.mutable_members());
        }
        RETURN_IF_ERROR(confirm_action(
            arguments,
            fmt::format("If the members of {0} were started with empty data directories, "
                        "they take over its ranges without documents, and the balancer "
                        "stops. The former disks of {0} can never be used again.",
                        shard.name())));
        RETURN_IF_ERROR(administrator.register_shard(shard, true));
        fmt::print("{0} is serving. Next, run 'waybill restore --shard {0}', then balancerStart.\n",
                   shard.name());
        return {};
      });
}

// Returns the shards of --shard, or else those of the local cluster, or else those of the backup.
Result<messages::RecoverCatalogRequest> make_recovery_request(const Arguments& arguments,
                                                              const backup::Manifest& manifest) {
  messages::RecoverCatalogRequest request;
  request.mutable_discarded_collections()->Assign(arguments.discarded_collections.begin(),
                                                  arguments.discarded_collections.end());
  for (const std::string& text : arguments.shards) {
    const std::size_t slash = text.find('/');
    if (slash == std::string::npos) {
      return make_error(ErrorCode::invalid_options, "--shard must be NAME/HOST:PORT,..., got '{}'",
                        text);
    }
    messages::AddShardRequest& shard = *request.add_shards();
    shard.set_name(text.substr(0, slash));
    const std::vector<std::string> addresses = absl::StrSplit(text.substr(slash + 1), ',');
    shard.mutable_addresses()->Assign(addresses.begin(), addresses.end());
  }
  if (!request.shards().empty()) return request;
  std::vector<replication::ReplicaSet> sets;
  if (arguments.target.directory.empty()) {
    std::ranges::transform(manifest.shards(), std::back_inserter(sets), messages::make_replica_set);
  } else {
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(arguments.target.directory));
    sets = cluster.get_layout().get_replica_sets();
  }
  for (const replication::ReplicaSet& set : sets) {
    if (set.name() == node::config_set_name) continue;
    messages::AddShardRequest& shard = *request.add_shards();
    shard.set_name(set.name());
    for (const replication::Member& member : set.members()) shard.add_addresses(member.address());
  }
  if (!request.shards().empty()) return request;
  return make_error(ErrorCode::invalid_options, "name every shard with --shard");
}

Status recover_config(const Arguments& arguments) {
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    RealRuntime& runtime = administrator.get_runtime();
    backup::Manifest manifest;
    if (!arguments.backup_directory.empty()) {
      ASSIGN_OR_RETURN(
          manifest, backup::read_manifest(runtime.get_file_system(), arguments.backup_directory));
    }
    ASSIGN_OR_RETURN(const auto request, make_recovery_request(arguments, manifest));
    std::vector<std::string> names;
    for (const auto& shard : request.shards()) names.push_back(shard.name());
    RETURN_IF_ERROR(confirm_action(
        arguments,
        fmt::format(
            "The empty config service takes over these shards, which must be all: {}. "
            "The former config disks can never be used again, and every router must restart.",
            fmt::join(names, ", "))));
    backup::Progress progress;
    const backup::ClusterAccess cluster{runtime, administrator.get_client(),
                                        administrator.get_observer().get_config_client()};
    const Status status =
        runtime.run_task(backup::recover_config_service(cluster, request, manifest, progress));
    for (const std::string& notice : progress.notices) fmt::print("{}\n", notice);
    if (status.ok())
      fmt::print(
          "Next, restart every router and archiver, run balancerStart, and take a backup.\n");
    return status;
  });
}

Status step_down(const Arguments& arguments) {
  return run_on_replica_set(arguments, &Administrator::step_down);
}

Status replace_member(const Arguments& arguments) {
  if (!arguments.target.directory.empty()) {
    ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
    ASSIGN_OR_RETURN(const cluster::NodeLayout added, cluster.replace_member(arguments.name));
    fmt::print("{}\n", added.name);
    return {};
  }
  const auto added = node::parse_members(arguments.replacement);
  if (!added.ok() || added->members_size() != 1) {
    return make_error(ErrorCode::invalid_options, "--with must be name=host:port, got '{}'",
                      arguments.replacement);
  }
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    auto replica_set = administrator.find_replica_set(arguments.name);
    if (!replica_set.ok()) {
      // An interrupted run may have removed the member already.
      auto changed_set = administrator.find_replica_set(added->members(0).name());
      if (changed_set.ok()) replica_set = std::move(changed_set);
    }
    RETURN_IF_ERROR(replica_set);
    return administrator.replace_member(*replica_set, arguments.name, added->members(0),
                                        arguments.allows_shared_domain);
  });
}

class ClusterCommands {
 public:
  ClusterCommands(CLI::App& parent, int& exit_code) : parent_(parent), exit_code_(exit_code) {}

  void register_local_commands() {
    CLI::App& start = add_local_command(
        "start", "Create or restart a cluster on this host, and print its URI", start_cluster);
    add_start_options(start, arguments_->start);

    add_local_command("stop", "Stop every node and keep the data", stop_cluster);
    add_set_option(add_local_command("restart", "Restart the nodes one at a time, without downtime",
                                     restart_cluster),
                   arguments_->start.assignments);
    add_yes_flag(
        add_local_command("destroy", "Stop every node and delete the data", destroy_cluster));
    add_name(add_local_command("start-node", "Start one node that is not running", start_node),
             "The node");
    add_name(add_local_command("stop-node", "Stop one node gracefully", stop_node), "The node");
    add_local_command("add-shard", "Start one more shard, and print its addresses", add_shard)
        .add_flag("--no-register", arguments_->skips_registration,
                  "Leave the addShard command to the caller");
  }

  void register_remote_commands() {
    CLI::App& status = add_command(
        "status", "Show the state of every node; exit with 1 on a critical problem", print_status);
    add_target_options(status, arguments_->target)
        .add_option("--uri", arguments_->uri,
                    "A cluster on any hosts: its mongodb:// URI; the default is $WAYBILL_URI");

    status.add_flag("--json", arguments_->is_json,
                    "Print one JSON object, with `problems`, and exit with 0");

    CLI::App& trust = add_command(
        "trust-disk", "Let a recovering member vote, at the risk of losing writes", trust_disk);
    add_target_options(trust, arguments_->target);
    add_name(trust, "The member");
    add_yes_flag(trust);

    CLI::App& reset =
        add_command("reset-shard", "Accept that a shard's data is lost, and serve its ranges empty",
                    reset_shard);
    add_target_options(reset, arguments_->target);
    add_name(reset, "The shard");
    reset
        .add_option("--with", arguments_->replacement, "The new members, if their addresses differ")
        ->type_name("NAME=HOST:PORT,...");
    add_yes_flag(reset);

    CLI::App& transfer =
        add_command("step-down", "Make a primary hand its leadership to a follower", step_down);
    add_target_options(transfer, arguments_->target);
    add_name(transfer, "A shard, or 'config'");

    CLI::App& replace = add_command(
        "replace-member", "Replace a member with a new one at a new address", replace_member);
    CLI::App& target = add_target_options(replace, arguments_->target);
    add_name(replace, "The member to remove");
    replace
        .add_flag("--allow-shared-domain", arguments_->allows_shared_domain,
                  "Accept a new member in the failure domain of another")
        ->excludes(target.get_option("--directory"));
    replace
        .add_option("--with", arguments_->replacement,
                    "The running new member; with --directory, one is started instead")
        ->type_name("NAME=HOST:PORT")
        ->excludes(target.get_option("--directory"));
  }

  void register_recovery_command() {
    CLI::App& recover = add_command(
        "recover-config", "Rebuild a lost config service from its shards", recover_config);
    add_target_options(recover, arguments_->target);
    recover
        .add_option("--backup", arguments_->backup_directory,
                    "A backup, for its users and its list of shards")
        ->type_name("DIRECTORY");
    recover.add_option("--shard", arguments_->shards, "Every shard, in place of that list")
        ->type_name("NAME/HOST:PORT,...");
    recover.add_option("--discard", arguments_->discarded_collections, "Drop this collection")
        ->type_name("DATABASE.NAME");
    add_yes_flag(recover);
  }

 private:
  using Action = Status (*)(const Arguments&);

  CLI::App& add_command(const std::string& name, const std::string& description, Action action) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    set_action(command, exit_code_,
               [arguments = arguments_, action] { return action(*arguments); });
    return command;
  }

  CLI::App& add_local_command(const std::string& name, const std::string& description,
                              Action action) {
    CLI::App& command = add_command(name, description, action);
    add_directory_option(command, arguments_->target)->required();
    return command;
  }

  void add_name(CLI::App& command, const std::string& description) {
    command.add_option("name", arguments_->name, description)->required();
  }

  void add_yes_flag(CLI::App& command) {
    command.add_flag("--yes", arguments_->is_confirmed, "Do not ask for confirmation");
  }

  CLI::App& parent_;
  int& exit_code_;
  std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
};

}  // namespace

void register_cluster_commands(CLI::App& app, int& exit_code) {
  CLI::App& parent = *app.add_subcommand("cluster", "Start, inspect and operate a cluster");
  parent.require_subcommand(1);
  ClusterCommands commands(parent, exit_code);
  commands.register_local_commands();
  commands.register_remote_commands();
  commands.register_recovery_command();
}

}  // namespace waybill::cli
