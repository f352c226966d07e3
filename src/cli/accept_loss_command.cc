// waybill cluster accept-loss

#include <fmt/chrono.h>

#include "backup/shard_losses.h"
#include "base/hybrid_clock.h"
#include "cli/cluster_commands.h"

namespace waybill::cli {
namespace {

using cluster::Administrator;
using replication::MemberStatus;

std::string describe_cause(const MemberStatus& survivor) {
  const std::string& set_name = survivor.replica_set().name();
  if (survivor.lost_index() > 0) {
    return fmt::format("No disk of {} holds its acknowledged entry {}.", set_name,
                       survivor.lost_index());
  }
  if (survivor.lacks_witnessed_entry() && survivor.lost_member_names().empty())
    return fmt::format("No disk of {} holds all that other nodes have seen it commit.", set_name);
  const auto& tail_names = survivor.damaged_tail_member_names();
  std::vector<std::string> disk_names;
  for (const std::string& name : survivor.lost_member_names()) {
    if (std::ranges::count(tail_names, name) == 0) disk_names.push_back(name);
  }
  if (tail_names.empty())
    return fmt::format("{} have lost their disks.", fmt::join(disk_names, " and "));
  return fmt::format(
      "The disk of {} is lost, and the log of {} ends with a damaged entry. If a power cut tore "
      "that entry, no acknowledged write is lost.",
      fmt::join(disk_names, " and "), fmt::join(tail_names, " and "));
}

std::string describe_lost_entries(const MemberStatus& survivor) {
  const std::string& set_name = survivor.replica_set().name();
  const std::string cause = describe_cause(survivor);
  if (survivor.last_index() == 0) {
    return fmt::format("{} Every member is empty, so all data of {} is given up.", cause, set_name);
  }
  const std::time_t last_time = get_seconds(HybridTime{survivor.last_time()});
  return fmt::format(
      "{} The longest remaining log, that of {}, ends with entry {} of {:%F %T} UTC. Every write "
      "that {} acknowledged after that entry is given up, and putting the former data directories "
      "back no longer restores it. A document can return to a key of a unique global index that "
      "another has taken since; verifyGlobalIndex lists such duplicates.",
      cause, survivor.name(), survivor.last_index(), fmt::gmtime(last_time), set_name);
}

Status accept_lost_entries(const ClusterArguments& arguments, Administrator& administrator,
                           const replication::ReplicaSet& replica_set,
                           const MemberStatus& survivor) {
  const std::string loss = describe_lost_entries(survivor);
  RETURN_IF_ERROR(confirm_action(arguments, loss));
  // The operator may have taken long to answer.
  ASSIGN_OR_RETURN(const std::optional<MemberStatus> current,
                   administrator.find_pending_loss(replica_set));
  if (!current || describe_lost_entries(*current) != loss) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the members of {} have changed meanwhile; nothing was given up",
                      replica_set.name());
  }
  RETURN_IF_ERROR(administrator.trust_disk(replica_set, survivor.name()));
  fmt::print("{} continues from the log of {}.\n", replica_set.name(), survivor.name());
  return {};
}

Error make_no_loss_error(const std::string& set_name) {
  return make_error(ErrorCode::illegal_operation, "{} has a primary, and no loss to accept",
                    set_name);
}

Status accept_empty_catalog(const ClusterArguments& arguments, Administrator& administrator) {
  RETURN_IF_ERROR(administrator.accept_empty_catalog(/*is_check=*/true));
  ASSIGN_OR_RETURN(
      const messages::ListShardsReply list,
      administrator.get_runtime().run_task(administrator.get_observer().list_shards()));
  const bool is_empty = list.shards().empty();
  RETURN_IF_ERROR(confirm_action(
      arguments, is_empty ? "The config service has restarted with a catalog that lists no shard. "
                            "If its disks are old, "
                            "every user and shard that was added since is given up. If they are "
                            "current, nothing is "
                            "lost."
                          : "The config service has restarted on old disks. The later changes of "
                            "users, collections, ranges and zones are given up."));
  RETURN_IF_ERROR(administrator.accept_empty_catalog(/*is_check=*/false));
  fmt::print("The config service {}.\n", is_empty ? "accepts addShard" : "serves its catalog");
  return {};
}

Status accept_lost_ranges(const ClusterArguments& arguments, Administrator& administrator,
                          const std::string& shard_name) {
  RealRuntime& runtime = administrator.get_runtime();
  const backup::ClusterAccess cluster = get_cluster_access(administrator);
  ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                   runtime.run_task(backup::list_current_shards(cluster)));
  ASSIGN_OR_RETURN(replication::ReplicaSet replica_set, backup::find_shard_set(shards, shard_name));
  replication::ReplicaSetClient shard(runtime, cluster.client, std::move(replica_set));
  ASSIGN_OR_RETURN(const messages::ListLostRangesReply listed,
                   runtime.run_task(backup::list_lost_ranges(runtime, shard)));
  if (listed.collections().empty()) return make_no_loss_error(shard_name);
  // The repetition of a command that accepted lost entries must not give up more.
  if (!arguments.accepts_lost_ranges) {
    return make_error(ErrorCode::illegal_operation,
                      "{0} has a primary, but these lost ranges:\n{1}Load them with 'waybill "
                      "restore --shard {0}', or pass --ranges to give them up",
                      shard_name, backup::describe_lost_ranges(listed));
  }
  RETURN_IF_ERROR(confirm_action(
      arguments,
      fmt::format("{} will serve these lost ranges as they are:\n{}Their other documents "
                  "are given up, and 'restore --shard' can no longer load them. An outdated copy, "
                  "or the last documents of an interrupted restore, can duplicate keys of a unique "
                  "global index; verifyGlobalIndex lists those.",
                  shard_name, backup::describe_lost_ranges(listed))));
  RETURN_IF_ERROR(runtime.run_task(backup::accept_lost_ranges(runtime, shard, listed)));
  fmt::print("{} serves these ranges.\n", shard_name);
  return {};
}

Status accept_loss(const ClusterArguments& arguments) {
  return run_on_replica_set(
      arguments,
      [&](Administrator& administrator, const replication::ReplicaSet& replica_set) -> Status {
        ASSIGN_OR_RETURN(const std::optional<MemberStatus> survivor,
                         administrator.find_pending_loss(replica_set));
        if (survivor && arguments.accepts_lost_ranges) {
          return make_error(ErrorCode::illegal_operation,
                            "{} has lost entries; accept that first, without --ranges",
                            replica_set.name());
        }
        if (survivor) return accept_lost_entries(arguments, administrator, replica_set, *survivor);
        if (replica_set.name() == node::config_set_name)
          return accept_empty_catalog(arguments, administrator);
        return accept_lost_ranges(arguments, administrator, replica_set.name());
      },
      /*may_use_settings=*/true);
}

}  // namespace

void register_accept_loss_command(ClusterCommands& commands) {
  CLI::App& accept = commands.add_command(
      "accept-loss", "Give up the entries or ranges that a replica set has lost", accept_loss);
  add_target_options(accept, commands.get_arguments().target);
  commands.add_name(accept, "A shard, or 'config'");
  accept.add_flag("--ranges", commands.get_arguments().accepts_lost_ranges,
                  "Give up a shard's lost ranges, instead of restoring them");
  commands.add_yes_flag(accept);
}

}  // namespace waybill::cli
