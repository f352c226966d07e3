// The subcommands of `waybill cluster` that change or recover a replica set on any hosts.

#include <absl/strings/str_split.h>

#include "backup/backup_files.h"
#include "backup/config_recovery.h"
#include "cli/cluster_commands.h"
#include "messages/shard_record.h"
#include "node/setting_parser.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using cluster::LocalCluster;

Status trust_disk(const ClusterArguments& arguments) {
  return run_on_replica_set(
      arguments,
      [&](Administrator& administrator, const auto& replica_set) -> Status {
        RETURN_IF_ERROR(confirm_action(
            arguments,
            fmt::format(
                "{} will vote and serve with the data that its disk holds now. The risk: if "
                "that disk is old or empty, writes that {} acknowledged may be lost for good.",
                arguments.name, replica_set.name())));
        return administrator.trust_disk(replica_set, arguments.name);
      },
      /*may_use_settings=*/true);
}

Status reset_shard(const ClusterArguments& arguments) {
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
                        "they take over its ranges as lost ranges, and the balancer "
                        "stops. The former disks of {0} can never be used again.",
                        shard.name())));
        RETURN_IF_ERROR(administrator.reset_shard(shard, arguments.are_former_members_stopped));
        fmt::print(
            "{0} refuses requests for its lost ranges. Next, run 'waybill restore --shard {0}' or "
            "'waybill cluster accept-loss {0} --ranges', then balancerStart.\n",
            shard.name());
        return {};
      });
}

// Returns the shards of --shard, or else those of the local cluster, or else those of the backup.
Result<messages::RecoverCatalogRequest> make_recovery_request(const ClusterArguments& arguments,
                                                              const backup::Manifest& manifest) {
  messages::RecoverCatalogRequest request;
  request.mutable_discarded_names()->Assign(arguments.discarded_collections.begin(),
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
    ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
    sets = cluster.list_current_sets();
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

Status recover_config(const ClusterArguments& arguments) {
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    RealRuntime& runtime = administrator.get_runtime();
    RETURN_IF_ERROR(administrator.require_no_later_copy(
        administrator.get_observer().get_config_client().get_replica_set()));
    backup::Manifest manifest;
    if (!arguments.backup_directory.empty()) {
      ASSIGN_OR_RETURN(
          manifest, backup::read_manifest(runtime.get_file_system(), arguments.backup_directory));
    }
    ASSIGN_OR_RETURN(const auto request, make_recovery_request(arguments, manifest));
    std::vector<std::string> names;
    for (const auto& shard : request.shards()) {
      if (std::ranges::count(request.discarded_names(), shard.name()) == 0)
        names.push_back(shard.name());
    }
    RETURN_IF_ERROR(confirm_action(
        arguments,
        fmt::format(
            "The empty config service takes over these shards, which must be all: {}. "
            "The former config disks can never be used again, and every router must restart.",
            fmt::join(names, ", "))));
    backup::Progress progress;
    const backup::ClusterAccess cluster = get_cluster_access(administrator);
    const Status status =
        runtime.run_task(backup::recover_config_service(cluster, request, manifest, progress));
    for (const std::string& notice : progress.notices) fmt::print("{}\n", notice);
    if (status.ok())
      fmt::print(
          "Next, restart every router and archiver, run balancerStart, and take a backup.\n");
    return status;
  });
}

Status step_down(const ClusterArguments& arguments) {
  return run_on_replica_set(arguments, [&](Administrator& administrator, const auto& replica_set) {
    return administrator.step_down(replica_set, arguments.successor_name);
  });
}

Status replace_member(const ClusterArguments& arguments) {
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

void register_recovery_command(ClusterCommands& commands) {
  CLI::App& recover = commands.add_command(
      "recover-config", "Rebuild a lost config service from its shards", recover_config);
  add_target_options(recover, commands.get_arguments().target);
  recover
      .add_option("--backup", commands.get_arguments().backup_directory,
                  "A backup, for its list of shards, and its users if no shard has a copy")
      ->type_name("DIRECTORY");
  recover
      .add_option("--shard", commands.get_arguments().shards, "Every shard, in place of that list")
      ->type_name("NAME/HOST:PORT,...");
  recover
      .add_option("--discard", commands.get_arguments().discarded_collections,
                  "A shard whose data is lost, or a collection to drop if its ranges have a gap")
      ->type_name("SHARD|DATABASE.NAME");
  commands.add_yes_flag(recover);
}

}  // namespace

void register_repair_commands(ClusterCommands& commands) {
  CLI::App& trust = commands.add_command(
      "trust-disk", "Let a recovering member vote, at the risk of losing writes", trust_disk);
  add_target_options(trust, commands.get_arguments().target);
  commands.add_name(trust, "The member");
  commands.add_yes_flag(trust);

  CLI::App& reset = commands.add_command(
      "reset-shard", "Replace a shard whose disks are all lost with empty members", reset_shard);
  add_target_options(reset, commands.get_arguments().target);
  commands.add_name(reset, "The shard");
  reset
      .add_option("--with", commands.get_arguments().replacement,
                  "The new members, if their addresses differ")
      ->type_name("NAME=HOST:PORT,...");
  reset.add_flag("--former-members-stopped", commands.get_arguments().are_former_members_stopped,
                 "State that the former members that do not answer will never run again");
  commands.add_yes_flag(reset);

  CLI::App& transfer = commands.add_command(
      "step-down", "Make a primary hand its leadership to a follower", step_down);
  add_target_options(transfer, commands.get_arguments().target);
  commands.add_name(transfer, "A shard, or 'config'");
  transfer.add_option("--to", commands.get_arguments().successor_name, "The next primary")
      ->type_name("NAME");

  CLI::App& replace = commands.add_command(
      "replace-member", "Replace a member with a new one at a new address", replace_member);
  CLI::App& target = add_target_options(replace, commands.get_arguments().target);
  commands.add_name(replace, "The member to remove");
  replace
      .add_flag("--allow-shared-domain", commands.get_arguments().allows_shared_domain,
                "Accept a new member in the failure domain of another")
      ->excludes(target.get_option("--directory"));
  replace
      .add_option("--with", commands.get_arguments().replacement,
                  "The running new member; with --directory, one is started instead")
      ->type_name("NAME=HOST:PORT")
      ->excludes(target.get_option("--directory"));
  register_recovery_command(commands);
}

}  // namespace waybill::cli
