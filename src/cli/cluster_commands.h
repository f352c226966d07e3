#pragma once

// What the subcommands of `waybill cluster` share.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cli/cluster_target.h"

namespace waybill::cli {

// The options of all cluster subcommands; only one subcommand runs.
struct ClusterArguments {
  ClusterTarget target;
  std::string uri;
  cluster::StartOptions start;
  std::string name;
  std::vector<std::string> names;
  std::vector<std::string> unset_names;
  std::vector<std::string> failure_domains;
  std::string replacement;
  std::string successor_name;
  std::string kept_name;
  std::string backup_directory;
  std::vector<std::string> shards;
  std::vector<std::string> discarded_collections;
  bool is_json = false;
  bool is_confirmed = false;
  bool accepts_lost_ranges = false;
  bool skips_registration = false;
  bool allows_shared_domain = false;
  bool are_former_members_stopped = false;
};

// Prints `warning`. Fails with `cancelled` unless the command has --yes or the operator agrees.
Status confirm_action(const ClusterArguments& arguments, std::string_view warning);

// Runs `action` on the replica set that is named arguments.name or has a member of that name.
// `may_use_settings` is for an action that needs no config service.
Status run_on_replica_set(
    const ClusterArguments& arguments,
    const std::function<Status(cluster::Administrator&, const replication::ReplicaSet&)>& action,
    bool may_use_settings = false);

// Adds subcommands to `parent`, whose callbacks keep the arguments alive.
class ClusterCommands {
 public:
  using Action = Status (*)(const ClusterArguments&);

  ClusterCommands(CLI::App& parent, int& exit_code) : parent_(parent), exit_code_(exit_code) {}

  ClusterArguments& get_arguments() { return *arguments_; }

  CLI::App& add_command(const std::string& name, const std::string& description, Action action);
  // The subcommand requires --directory.
  CLI::App& add_local_command(const std::string& name, const std::string& description,
                              Action action);
  void add_name(CLI::App& command, const std::string& description);
  void add_yes_flag(CLI::App& command);

 private:
  CLI::App& parent_;
  int& exit_code_;
  std::shared_ptr<ClusterArguments> arguments_ = std::make_shared<ClusterArguments>();
};

void register_local_commands(ClusterCommands& commands);
void register_lifecycle_commands(ClusterCommands& commands);
void register_status_command(ClusterCommands& commands);
void register_repair_commands(ClusterCommands& commands);
void register_accept_loss_command(ClusterCommands& commands);
void register_zone_commands(ClusterCommands& commands);
void register_set_command(ClusterCommands& commands);

}  // namespace waybill::cli
