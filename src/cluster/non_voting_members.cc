// The methods of Administrator for non-voting members.

#include <algorithm>

#include "cluster/administrator.h"
#include "messages/shard_record.h"
#include "node/settings.h"
#include "replication/membership.h"
#include "replication/methods.h"

namespace waybill::cluster {
namespace {

using replication::ReplicaSet;

constexpr Duration change_timeout = 30s;
constexpr Duration poll_interval = 100ms;
constexpr Duration progress_interval = 5s;

Task<> pause_polling(Runtime& runtime) { co_await sleep_for(runtime, poll_interval); }

bool is_non_voting(const replication::MemberStatus& status) {
  const replication::Member* member = replication::find_member(status.replica_set(), status.name());
  return member != nullptr && member->is_non_voting() && status.state() != "retired";
}

}  // namespace

std::vector<node::MemberReport> Administrator::query_started_members(const ReplicaSet& members) {
  const MonotonicTime deadline = runtime_.get_deadline_after(change_timeout);
  const auto is_reading_log = [](const node::MemberReport& report) {
    return report.status.ok() && report.status->is_starting() && report.status->damage().empty();
  };
  while (true) {
    std::vector<node::MemberReport> reports = query_members({members});
    if (std::ranges::none_of(reports, is_reading_log) || runtime_.get_monotonic_time() >= deadline)
      return reports;
    runtime_.run_task(pause_polling(runtime_));
  }
}

Status Administrator::require_no_later_copy(const ReplicaSet& voters) {
  // Empty voters do not know the copy, but the catalog does, and config_members lists the config
  // service's.
  ReplicaSet candidates = voters;
  const auto add_candidates = [&candidates](const ReplicaSet& known) {
    for (const replication::Member& member : known.members()) {
      if (replication::find_member(candidates, member.name()) == nullptr)
        *candidates.add_members() = member;
    }
  };
  if (voters.name() == node::config_set_name) {
    add_candidates(settings_.config_members);
  } else if (const auto list = runtime_.run_task(observer_.list_shards()); list.ok()) {
    for (const messages::ShardRecord& shard : list->shards()) {
      if (shard.name() == voters.name()) add_candidates(messages::make_replica_set(shard));
    }
  }
  const std::vector<node::MemberReport> reports = query_started_members(candidates);
  for (const node::MemberReport& copy : reports) {
    if (!copy.status.ok()) continue;
    if (copy.status->is_starting() && copy.is_non_voting) {
      return make_error(
          ErrorCode::illegal_operation,
          "the non-voting member {} may hold writes that the voters lack, and is "
          "waiting for {}. Repeat the command once it has started, or stop it to give "
          "those writes up",
          copy.peer.name, copy.status->waiting_for());
    }
    if (!is_non_voting(*copy.status)) continue;
    const auto holds_entries = [&](const node::MemberReport& voter) {
      return &voter != &copy && voter.status.ok() &&
             voter.status->replica_set().id() == copy.status->replica_set().id() &&
             (voter.status->state() == "primary" ||
              replication::has_current_log(*voter.status, *copy.status));
    };
    if (std::ranges::any_of(reports, holds_entries)) continue;
    return make_error(ErrorCode::illegal_operation,
                      "the non-voting member {0} holds writes that the voters lack. Stop them, and "
                      "run 'waybill cluster force-members {1} --keep {0}'; or stop {0} to give "
                      "those writes up",
                      copy.peer.name, voters.name());
  }
  return {};
}

Result<ReplicaSet> Administrator::change_non_voting_member(
    const ReplicaSet& replica_set, replication::ChangeMembersRequest request) {
  replication::ReplicaSetClient members(runtime_, client_, replica_set);
  const MonotonicTime deadline = runtime_.get_deadline_after(2 * change_timeout);
  ASSIGN_OR_RETURN(const replication::LogTimeReply log,
                   runtime_.run_task(members.call_primary_idempotent(
                       replication::get_log_time_method, {}, deadline)));
  if (replication::is_voter(log.replica_set(), request.removed_name())) {
    return make_error(ErrorCode::invalid_replica_set_config, "{} is a voter; use replace-member",
                      request.removed_name());
  }
  // A primary of release 0.2.0 would take the added member for a voter.
  RETURN_IF_ERROR(replication::check_member_change(log.replica_set(), request));
  if (request.has_added()) RETURN_IF_ERROR(query_successor(log.replica_set(), request.added()));
  request.set_timeout_ms(to_milliseconds(change_timeout));
  ASSIGN_OR_RETURN(ReplicaSet changed, runtime_.run_task(members.call_primary_idempotent(
                                           replication::change_members_method, request, deadline)));
  if (changed.name() != node::config_set_name) RETURN_IF_ERROR(update_registration(changed));
  return changed;
}

Status Administrator::add_non_voting_member(const ReplicaSet& replica_set,
                                            replication::Member added) {
  added.set_is_non_voting(true);
  replication::ChangeMembersRequest request;
  *request.mutable_added() = added;
  ASSIGN_OR_RETURN(const ReplicaSet changed,
                   change_non_voting_member(replica_set, std::move(request)));
  MonotonicTime report_time = runtime_.get_deadline_after(progress_interval);
  while (true) {
    ASSIGN_OR_RETURN(const node::MemberReport report, query_successor(changed, added));
    const replication::MemberStatus& status = *report.status;
    if (status.state() == "follower" && !status.is_behind()) return {};
    if (runtime_.get_monotonic_time() >= report_time) {
      report_time = runtime_.get_deadline_after(progress_interval);
      fmt::print(stderr, "{} is {}, and has copied {} of {} MiB\n", added.name(), status.state(),
                 status.rebuild_copied_bytes() / mebibyte, status.rebuild_total_bytes() / mebibyte);
    }
    runtime_.run_task(pause_polling(runtime_));
  }
}

Status Administrator::remove_non_voting_member(const ReplicaSet& replica_set,
                                               const std::string& name) {
  replication::ChangeMembersRequest request;
  request.set_removed_name(name);
  ASSIGN_OR_RETURN(const ReplicaSet changed,
                   change_non_voting_member(replica_set, std::move(request)));
  return retire_removed_members(changed);
}

}  // namespace waybill::cluster
