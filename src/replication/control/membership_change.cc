#include "replication/control/membership_change.h"

#include <algorithm>
#include <optional>

#include "replication/control/leadership_transfer.h"
#include "replication/membership.h"

namespace waybill::replication {
namespace {

ReplicaSet remove_member(ReplicaSet members, const std::string& name) {
  auto& list = *members.mutable_members();
  list.erase(std::remove_if(list.begin(), list.end(),
                            [&](const Member& member) { return member.name() == name; }),
             list.end());
  return members;
}

// Returns a learner that an earlier request has left, if `request` needs room for its own.
const Member* find_other_learner(const ReplicaSet& members, const ChangeMembersRequest& request) {
  const auto learner = std::ranges::find_if(members.members(), is_joining);
  const bool is_needed = request.has_added() && !request.added().is_non_voting() &&
                         find_member(members, request.added().name()) == nullptr;
  return is_needed && learner != members.members().end() ? &*learner : nullptr;
}

// Adds request.added as a learner, or promotes that learner.
ReplicaSet add_member(ReplicaSet members, const ChangeMembersRequest& request) {
  const std::string& name = request.added().name();
  const bool is_learner = find_member(members, name) == nullptr;
  const std::uint64_t disk_epoch = get_disk_epoch(members, name);
  members = remove_member(std::move(members), name);
  if (!is_learner && is_voter(members, request.removed_name())) {
    for (const Member& member : members.members()) {
      if (!member.is_learner() && member.name() != request.removed_name())
        members.add_retained_names(member.name());
    }
  }
  Member& added = *members.add_members() = request.added();
  added.set_is_learner(is_learner);
  added.set_disk_epoch(disk_epoch);
  return members;
}

// Returns the membership after the next step of `request`, or nullopt if none remains.
Result<std::optional<ReplicaSet>> plan_next_step(ReplicaSet members,
                                                 const ChangeMembersRequest& request, Term term) {
  RETURN_IF_ERROR(check_member_change(members, request));
  const Member* other_learner = find_other_learner(members, request);
  const std::string removed_name =
      other_learner != nullptr ? other_learner->name() : request.removed_name();
  const bool was_retained = is_retained(members, removed_name);
  members.clear_retained_names();
  const Member* existing = find_member(members, request.added().name());
  if (other_learner == nullptr && request.has_added() &&
      (existing == nullptr || is_joining(*existing))) {
    members = add_member(std::move(members), request);
  } else if (find_member(members, removed_name) == nullptr) {
    return std::optional<ReplicaSet>();
  } else if (!was_retained) {
    // A retained voter is removed one step later. The two others would be a quorum without it.
    members = remove_member(std::move(members), removed_name);
    members.add_removed_names(removed_name);
  }
  members.set_retained_term(members.retained_names().empty() ? 0 : to_underlying(term));
  if (members.recorded_version() == members.version())
    members.set_recorded_version(members.version() + 1);
  members.set_version(members.version() + 1);
  RETURN_IF_ERROR(validate_replica_set(members));
  return std::optional(std::move(members));
}

// Fails if the learner answers, because two replacements would remove each other's learners in
// turn.
Task<Status> check_learner_stopped(Leadership& leadership, std::string learner_name) {
  Consensus& consensus = leadership.get_consensus();
  const MemberContext& context = leadership.get_context();
  const FollowerProgress* progress = consensus.get_core().find_progress(learner_name);
  const std::int64_t report_time_ns = progress->report_time_ns;
  // This ends a pause of the heartbeats.
  consensus.run_step([](Core& core) { core.handle_discovery(false); });
  co_await sleep_for(context.runtime, 2 * context.options.election_timeout);
  progress = consensus.get_core().find_progress(learner_name);
  if (progress == nullptr || progress->report_time_ns == report_time_ns) co_return Status();
  co_return make_error(ErrorCode::invalid_replica_set_config,
                       "{} is still joining {}; repeat its replace-member, or stop it",
                       learner_name, consensus.get_core().get_members().name());
}

// True if a quorum of `members` is healthy and holds `index`, and so does every promoted learner.
bool can_adopt(const Core& core, const ReplicaSet& members, LogIndex index) {
  const auto is_current = [&](const std::string& name) {
    const FollowerProgress* follower = core.find_progress(name);
    return follower == nullptr ? name == core.get_name()
                               : core.is_available(*follower) && follower->durable_index >= index;
  };
  for (const FollowerProgress& follower : core.find_primary_role()->followers) {
    if (!follower.is_voter && is_voter(members, follower.name) && !is_current(follower.name))
      return false;
  }
  return is_quorum(members, is_current);
}

}  // namespace

Task<Status> change_members(std::shared_ptr<Leadership> leadership,
                            const ChangeMembersRequest& request, MonotonicTime deadline) {
  if (request.has_added() && request.added().name() == request.removed_name()) {
    co_return make_error(ErrorCode::invalid_replica_set_config,
                         "the replacement of {} needs a new name", request.removed_name());
  }
  const MemberContext& context = leadership->get_context();
  Runtime& runtime = context.runtime;
  Consensus& consensus = leadership->get_consensus();
  const Core& core = consensus.get_core();
  std::string stopped_learner_name;
  // The followers must hold what was committed when the current attempt began.
  LogIndex commit_index = 0;
  MonotonicTime attempt_deadline = MonotonicTime::min();
  while (leadership->is_serving()) {
    CO_RETURN_IF_ERROR(co_await leadership->wait_for_membership(deadline));
    if (!leadership->is_serving()) break;
    CO_ASSIGN_OR_RETURN(const std::optional<ReplicaSet> next,
                        plan_next_step(core.get_members(), request, core.get_term()));
    if (!next) co_return co_await leadership->confirm_leadership(deadline);
    const Member* learner = find_other_learner(core.get_members(), request);
    if (learner != nullptr && learner->name() != stopped_learner_name) {
      stopped_learner_name = learner->name();
      CO_RETURN_IF_ERROR(co_await check_learner_stopped(*leadership, stopped_learner_name));
      continue;
    }
    if (!is_voter(*next, context.name)) {
      // The successor removes this member when the client repeats the request.
      CO_RETURN_IF_ERROR(co_await transfer_leadership(leadership, deadline));
      break;
    }
    if (runtime.get_monotonic_time() >= attempt_deadline) {
      commit_index = core.get_commit_index();
      attempt_deadline = runtime.get_deadline_after(context.options.election_timeout);
    }
    if (can_adopt(core, *next, commit_index)) {
      WAYBILL_LOG(runtime, info, "membership_changed", "version={} members={} voters={}",
                  next->version(), next->members_size(), count_voters(*next));
      leadership->append_entry(EntryKind::membership, next->SerializeAsString(), true);
      attempt_deadline = MonotonicTime::min();
    } else if (!co_await consensus.get_progress_condition().wait(deadline)) {
      co_return make_error(ErrorCode::timeout,
                           "the next membership of {} is waiting for its members to catch up",
                           core.get_members().name());
    }
  }
  co_return leadership->make_inactive_error();
}

}  // namespace waybill::replication
