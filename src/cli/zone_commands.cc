// waybill cluster can-stop|force-members|add-member|remove-member

#include <fmt/chrono.h>

#include "base/hybrid_clock.h"
#include "cli/cluster_commands.h"
#include "cluster/stop_check.h"
#include "node/setting_parser.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using cluster::LocalCluster;

// The nodes that belong to no set.
Result<std::set<std::string>> list_other_nodes(const ClusterArguments& arguments,
                                               Administrator& administrator,
                                               const std::vector<node::MemberReport>& reports) {
  std::set<std::string> names;
  if (!arguments.target.directory.empty()) {
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(arguments.target.directory));
    for (const cluster::NodeLayout& node : cluster.get_layout().nodes) names.insert(node.name);
    return names;
  }
  RealRuntime& runtime = administrator.get_runtime();
  node::ClusterObserver& observer = administrator.get_observer();
  const messages::ListSparesReply spares = runtime.run_task(observer.list_spares(reports));
  for (const messages::ShardMember& spare : spares.spares()) names.insert(spare.name());
  ASSIGN_OR_RETURN(const auto routers, runtime.run_task(observer.list_routers()));
  for (const auto& [name, has_answered] : routers) names.insert(name);
  return names;
}

// A name that is misspelled must not pass as one that is safe to stop.
Result<std::set<std::string>> select_nodes(const ClusterArguments& arguments,
                                           Administrator& administrator,
                                           const std::vector<node::MemberReport>& reports) {
  std::set<std::string> names;
  std::set<std::string> unknown_names(arguments.names.begin(), arguments.names.end());
  for (const node::MemberReport& report : reports) {
    if (unknown_names.erase(report.peer.name) > 0) names.insert(report.peer.name);
  }
  if (!unknown_names.empty()) {
    ASSIGN_OR_RETURN(const auto other_names, list_other_nodes(arguments, administrator, reports));
    std::erase_if(unknown_names,
                  [&](const std::string& name) { return other_names.contains(name); });
  }
  if (!unknown_names.empty()) {
    return make_error(ErrorCode::node_not_found, "the cluster has no node '{}'",
                      fmt::join(unknown_names, "', '"));
  }
  for (const std::string& domain : arguments.failure_domains) {
    bool has_member = false;
    for (const node::MemberReport& report : reports) {
      if (report.get_failure_domain() != domain) continue;
      names.insert(report.peer.name);
      has_member = true;
    }
    if (!has_member)
      return make_error(ErrorCode::node_not_found, "no member is in the failure domain '{}'",
                        domain);
  }
  return names;
}

Status check_stop(const ClusterArguments& arguments) {
  if (arguments.names.empty() && arguments.failure_domains.empty())
    return make_error(ErrorCode::invalid_options, "name the nodes, or pass --failure-domain");
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    ASSIGN_OR_RETURN(const std::vector<node::MemberReport> reports, administrator.query_cluster());
    ASSIGN_OR_RETURN(const auto names, select_nodes(arguments, administrator, reports));
    const std::vector<std::string> risks = cluster::find_stop_risks(reports, names);
    if (!risks.empty())
      return make_error(ErrorCode::operation_failed, "{}", fmt::join(risks, "; "));
    fmt::print("Every replica set keeps its majority.\n");
    return {};
  });
}

Status confirm_forced_members(const ClusterArguments& arguments,
                              const replication::MemberStatus& survivor) {
  const std::time_t last_time = get_seconds(HybridTime{survivor.last_time()});
  return confirm_action(
      arguments,
      fmt::format("The log of {0} ends with entry {1} of {2:%F %T} UTC. Every write that {3} "
                  "acknowledged after that entry is given up. Its other members must have stopped "
                  "for good: together they could still acknowledge the writes of a router that "
                  "reaches only them.",
                  survivor.name(), survivor.last_index(), fmt::gmtime(last_time),
                  survivor.replica_set().name()));
}

Status force_members(const ClusterArguments& arguments) {
  if (arguments.target.directory.empty() && arguments.replacement.empty())
    return make_error(ErrorCode::invalid_options, "--with is required");
  return run_on_replica_set(
      arguments,
      [&](Administrator& administrator, const replication::ReplicaSet& replica_set) -> Status {
        ASSIGN_OR_RETURN(const replication::MemberStatus survivor,
                         administrator.query_sole_survivor(replica_set, arguments.kept_name));
        RETURN_IF_ERROR(confirm_forced_members(arguments, survivor));
        if (arguments.replacement.empty()) {
          ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.target.directory));
          RETURN_IF_ERROR(cluster.force_members(replica_set, arguments.kept_name));
        } else {
          ASSIGN_OR_RETURN(const auto added, node::parse_members(arguments.replacement));
          RETURN_IF_ERROR(administrator.force_members(replica_set, arguments.kept_name, added));
        }
        fmt::print("{} continues from the log of {}.\n", replica_set.name(), survivor.name());
        return {};
      },
      /*may_use_settings=*/true);
}

Status add_member(const ClusterArguments& arguments) {
  const auto added = node::parse_members(arguments.replacement);
  if (!added.ok() || added->members_size() != 1) {
    return make_error(ErrorCode::invalid_options, "--with must be name=host:port, got '{}'",
                      arguments.replacement);
  }
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    ASSIGN_OR_RETURN(const auto replica_set, administrator.find_replica_set(arguments.name));
    return administrator.add_non_voting_member(replica_set, added->members(0));
  });
}

Status remove_member(const ClusterArguments& arguments) {
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    ASSIGN_OR_RETURN(const auto replica_set, administrator.find_replica_set(arguments.name));
    return administrator.remove_non_voting_member(replica_set, arguments.name);
  });
}

void register_member_commands(ClusterCommands& commands) {
  ClusterArguments& arguments = commands.get_arguments();
  CLI::App& add = commands.add_command(
      "add-member", "Add a copy that serves follower reads and never votes", add_member);
  add_target_options(add, arguments.target);
  commands.add_name(add, "A shard, or 'config'");
  add.add_option("--with", arguments.replacement, "The running, empty member")
      ->type_name("NAME=HOST:PORT")
      ->required();
  add.add_flag("--non-voting")
      ->description("A set has three voters, so this is the only kind")
      ->required();

  CLI::App& remove =
      commands.add_command("remove-member", "Remove a non-voting member", remove_member);
  add_target_options(remove, arguments.target);
  commands.add_name(remove, "The member");
}

}  // namespace

void register_zone_commands(ClusterCommands& commands) {
  register_member_commands(commands);
  ClusterArguments& arguments = commands.get_arguments();
  CLI::App& check = commands.add_command(
      "can-stop", "Exit with 1 if stopping these nodes could stop a replica set", check_stop);
  add_target_options(check, arguments.target);
  check.add_option("names", arguments.names, "The nodes");
  check.add_option("--failure-domain", arguments.failure_domains, "Every member in this domain")
      ->type_name("DOMAIN")
      ->allow_extra_args(false);

  CLI::App& force = commands.add_command(
      "force-members", "Rebuild a replica set from its only surviving member", force_members);
  CLI::App& target = add_target_options(force, arguments.target);
  commands.add_name(force, "A shard, or 'config'");
  force.add_option("--keep", arguments.kept_name, "The survivor")->type_name("NAME")->required();
  force
      .add_option("--with", arguments.replacement,
                  "Two running, empty members; with --directory, they are started instead")
      ->type_name("NAME=HOST:PORT,...")
      ->excludes(target.get_option("--directory"));
  commands.add_yes_flag(force);
}

}  // namespace waybill::cli
