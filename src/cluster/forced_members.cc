// The methods of Administrator that rebuild a replica set from one member.

#include <algorithm>

#include "cluster/administrator.h"
#include "messages/spare_methods.h"
#include "replication/membership.h"
#include "replication/methods.h"

namespace waybill::cluster {
namespace {

using replication::Member;
using replication::ReplicaSet;

constexpr Duration call_timeout = 30s;

// force-members has run, and may have been interrupted.
bool is_forced(const ReplicaSet& members) { return replication::get_generation(members) > 0; }

}  // namespace

Result<replication::MemberStatus> Administrator::query_sole_survivor(const ReplicaSet& replica_set,
                                                                     const std::string& name) {
  const std::vector<node::MemberReport> reports = query_started_members(replica_set);
  const auto survivor =
      std::ranges::find(reports, name, [](const auto& report) { return report.peer.name; });
  if (survivor == reports.end())
    return make_error(ErrorCode::node_not_found, "'{}' is not a member of {}", name,
                      replica_set.name());
  RETURN_IF_ERROR(survivor->status);
  if (survivor->status->last_index() == 0)
    return make_error(ErrorCode::illegal_operation,
                      "{} has no data; see 'A lost replica set' in operations.md", name);
  for (const node::MemberReport& other : reports) {
    if (other.peer.name == name || !other.status.ok()) continue;
    const bool is_covered = !other.status->is_starting() &&
                            replication::has_current_log(*survivor->status, *other.status);
    if (other.is_non_voting && is_covered) continue;
    // The new members of an earlier run answer too.
    if (is_forced(survivor->status->replica_set()) &&
        (!survivor->status->primary_name().empty() || is_covered)) {
      continue;
    }
    return make_error(
        ErrorCode::illegal_operation,
        "{} runs too, and may hold later writes; see 'Recover from a lost majority' in "
        "operations.md, or stop it",
        other.peer.name);
  }
  return *survivor->status;
}

Status Administrator::force_members(const ReplicaSet& replica_set, const std::string& kept_name,
                                    const ReplicaSet& added) {
  ASSIGN_OR_RETURN(const replication::MemberStatus survivor,
                   query_sole_survivor(replica_set, kept_name));
  const Member& kept = *replication::find_member(replica_set, kept_name);
  ReplicaSet members;
  members.set_name(replica_set.name());
  members.add_members()->set_name(kept.name());
  members.mutable_members(0)->set_address(kept.address());
  for (const Member& member : added.members()) {
    RETURN_IF_ERROR(query_successor(survivor.replica_set(), member));
    *members.add_members() = member;
  }
  RETURN_IF_ERROR(
      runtime_.run_task(client_.call(replication::force_members_method, replication::to_peer(kept),
                                     members, runtime_.get_deadline_after(call_timeout))));
  replication::ReplicaSetClient client(runtime_, client_, members);
  // The new members may have to copy all data before the set commits an entry.
  Result<replication::LogTimeReply> log = make_error(ErrorCode::timeout, "no attempt");
  while (!log.ok()) {
    log = runtime_.run_task(client.call_primary_idempotent(
        replication::get_log_time_method, {}, runtime_.get_deadline_after(call_timeout / 6)));
    if (!log.ok()) RETURN_IF_ERROR(print_forced_progress(members));
  }
  const ReplicaSet& committed = log->replica_set();
  if (committed.name() == node::config_set_name) {
    observer_.get_config_client().update_replica_set(committed);
  } else {
    RETURN_IF_ERROR(update_registration(committed));
  }
  return retire_removed_members(committed);
}

Status Administrator::retire_removed_members(const ReplicaSet& committed) {
  messages::RetireMembersRequest request;
  for (const std::string& name : committed.removed_names()) {
    messages::RetiredMember& retired = *request.add_members();
    retired.set_name(name);
    retired.set_set_name(committed.name());
    retired.set_set_id(committed.id());
  }
  RETURN_IF_ERROR(runtime_.run_task(observer_.get_config_client().call_primary_idempotent(
      messages::spare_methods::retire_members, request,
      runtime_.get_deadline_after(call_timeout))));
  return {};
}

Status Administrator::print_forced_progress(const ReplicaSet& members) {
  for (const node::MemberReport& report : query_members({members})) {
    if (!report.status.ok()) {
      return make_error(ErrorCode::unavailable,
                        "{} does not answer; start it, and repeat the command: {}",
                        report.peer.name, report.status.error().message);
    }
    if (report.peer.name == members.members(0).name() && !is_forced(report.status->replica_set())) {
      return make_error(ErrorCode::operation_failed, "{} has restarted; repeat the command",
                        report.peer.name);
    }
    if (!report.status->waiting_for().empty())
      fmt::print(stderr, "{} is waiting for {}\n", report.peer.name, report.status->waiting_for());
  }
  return {};
}

}  // namespace waybill::cluster
