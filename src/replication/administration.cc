#include "replication/administration.h"

#include <algorithm>
#include <optional>

namespace waybill::replication {
namespace {

// A named successor must sync this many entries in turn, each within half an election timeout.
constexpr int successor_sync_count = 3;

bool is_healthy(const FollowerProgress& follower, MonotonicTime now) {
  return !follower.is_recovering && follower.sent_index && now < follower.pull_deadline;
}

// Returns the healthy voter with the longest durable log, or null.
FollowerPointer choose_successor(ReplicaState& state, const Primary& primary) {
  const MonotonicTime now = state.runtime.get_monotonic_time();
  FollowerPointer successor;
  for (const FollowerPointer& follower : primary.get_followers()) {
    if (!follower->is_voter || !is_healthy(*follower, now) || follower->durable_index == 0)
      continue;
    if (!successor || follower->durable_index > successor->durable_index) successor = follower;
  }
  return successor;
}

// Returns false at `deadline`, or if the role ends first.
Task<bool> wait_for_follower_sync(Primary& primary, FollowerPointer follower, LogIndex index,
                                  MonotonicTime deadline) {
  primary.suspend_deferral();
  bool is_notified = true;
  while (is_notified && primary.is_active() && follower->durable_index < index) {
    is_notified = co_await primary.get_progress_condition().wait(deadline);
  }
  co_return primary.is_active() && follower->durable_index >= index;
}

ReplicaSet remove_member(ReplicaSet members, const std::string& name) {
  auto& list = *members.mutable_members();
  list.erase(std::remove_if(list.begin(), list.end(),
                            [&](const Member& member) { return member.name() == name; }),
             list.end());
  return members;
}

// Returns the membership after the next step of `request`, or nullopt if none remains.
Result<std::optional<ReplicaSet>> plan_next_step(ReplicaSet members,
                                                 const ChangeMembersRequest& request) {
  const Member* existing = find_member(members, request.added().name());
  if (existing != nullptr && existing->address() != request.added().address()) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "{} is already a member at {}; a member at a new address needs a new name",
                      existing->name(), existing->address());
  }
  const Member* removed = find_member(members, request.removed_name());
  if (request.has_added() && (existing == nullptr || existing->is_learner()) &&
      (removed == nullptr || !removed->is_learner())) {
    const bool is_learner = existing == nullptr;
    const std::uint64_t disk_epoch = get_disk_epoch(members, request.added().name());
    members = remove_member(std::move(members), request.added().name());
    Member& added = *members.add_members() = request.added();
    added.set_is_learner(is_learner);
    added.set_disk_epoch(disk_epoch);
  } else if (removed != nullptr) {
    members = remove_member(std::move(members), request.removed_name());
  } else {
    return std::optional<ReplicaSet>();
  }
  members.set_version(members.version() + 1);
  RETURN_IF_ERROR(validate_replica_set(members));
  return std::optional(std::move(members));
}

// True if a quorum of `members` is healthy and holds `index`, and so does every promoted learner.
bool can_adopt(ReplicaState& state, const Primary& primary, const ReplicaSet& members,
               LogIndex index) {
  const MonotonicTime now = state.runtime.get_monotonic_time();
  std::size_t current_count = 1;
  for (const FollowerPointer& follower : primary.get_followers()) {
    if (!is_voter(members, follower->peer.name)) continue;
    const bool is_current = is_healthy(*follower, now) && follower->durable_index >= index;
    if (!is_current && !follower->is_voter) return false;
    if (is_current) ++current_count;
  }
  return current_count >= get_quorum_size(members);
}

}  // namespace

Task<Status> transfer_leadership(ReplicaState& state, std::shared_ptr<Primary> primary,
                                 MonotonicTime deadline, FollowerPointer preferred) {
  Runtime& runtime = state.runtime;
  FollowerPointer successor = choose_successor(state, *primary);
  if (!successor) {
    co_return make_error(ErrorCode::operation_failed, "no follower of {} can take over from {}",
                         state.members.name(), state.name);
  }
  primary->set_serving(false);
  state.forget_primary();
  const LogIndex last_index = state.log->get_last_index();
  const MonotonicTime drain_deadline =
      std::min(deadline, runtime.get_deadline_after(state.options.election_timeout));
  primary->release_entries();
  const Status drained = co_await primary->wait_for_commit(last_index, drain_deadline);
  bool is_preferred_current = false;
  if (preferred && primary->is_active()) {
    is_preferred_current =
        co_await wait_for_follower_sync(*primary, preferred, last_index, drain_deadline);
  }
  // The writes that have just committed reply before the role ends.
  co_await wait_for_end_of_turn(runtime);
  if (!primary->is_active()) co_return Status();
  if (FollowerPointer current = choose_successor(state, *primary)) successor = std::move(current);
  if (is_preferred_current && preferred->durable_index >= successor->durable_index)
    successor = preferred;

  WAYBILL_LOG(runtime, info, "leadership_transfer", "term={} successor={} is_drained={}",
              primary->get_term(), successor->peer.name, drained.ok());
  TermMessage request;
  request.set_term(to_underlying(primary->get_term()));
  deadline = std::min(deadline, runtime.get_deadline_after(3 * state.options.election_timeout));
  Empty reply;
  rpc::Client::PendingCall call(runtime, reply);
  state.client.start_call(call, take_over_method, successor->peer, request, deadline);
  // The request must leave first: the role's end cancels the primary's tasks, which blocks the loop
  // until their running disk jobs return.
  co_await yield(runtime);
  if (primary->is_active()) primary->deactivate();
  if (!call.is_finished) co_await call.finished.wait(deadline);
  const Status sent = call.take_status();
  if (!sent.ok()) WAYBILL_LOG(runtime, warning, "take_over_failed", "{}", sent.error().message);

  // A caller that is shutting down stays long enough to vote.
  bool is_notified = true;
  while (is_notified && (state.primary_name.empty() || state.get_term() == primary->get_term())) {
    is_notified = co_await state.role_changed.wait(deadline);
  }
  co_return Status();
}

Task<Status> transfer_to_follower(ReplicaState& state, std::shared_ptr<Primary> primary,
                                  std::string successor_name) {
  const FollowerPointer successor = primary->find_follower(successor_name);
  const Duration sync_timeout = state.options.election_timeout / 2;
  bool is_prompt = successor && successor->is_voter;
  for (int count = 0; count < successor_sync_count && is_prompt && primary->is_serving(); ++count) {
    const LogIndex index = primary->append_entry(EntryKind::no_op, {}, true).index;
    is_prompt = co_await wait_for_follower_sync(*primary, successor, index,
                                                state.runtime.get_deadline_after(sync_timeout));
  }
  if (!primary->is_serving()) co_return primary->make_inactive_error();
  if (!is_prompt) {
    co_return make_error(ErrorCode::operation_failed,
                         "{} is not a voting follower that syncs within {} ms", successor_name,
                         to_milliseconds(sync_timeout));
  }
  CO_RETURN_IF_ERROR(co_await transfer_leadership(state, primary, no_deadline, successor));
  if (state.primary_name == successor_name) co_return Status();
  co_return make_error(ErrorCode::operation_failed, "{} did not take over", successor_name);
}

Task<Status> change_members(ReplicaState& state, std::shared_ptr<Primary> primary,
                            const ChangeMembersRequest& request, MonotonicTime deadline) {
  if (request.has_added() && request.added().name() == request.removed_name()) {
    co_return make_error(ErrorCode::invalid_replica_set_config,
                         "the replacement of {} needs a new name", request.removed_name());
  }
  while (primary->is_serving()) {
    const Entry* last_change = state.log->get_outline().find_last_membership();
    if (last_change != nullptr && last_change->position.index > state.applied_position.index) {
      CO_RETURN_IF_ERROR(co_await primary->wait_for_commit(last_change->position.index, deadline));
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::optional<ReplicaSet> next,
                        plan_next_step(state.members, request));
    if (!next) co_return co_await primary->confirm_leadership(deadline);
    if (!is_voter(*next, state.name)) {
      // The successor removes this member when the client repeats the request.
      CO_RETURN_IF_ERROR(co_await transfer_leadership(state, primary, deadline));
      break;
    }

    const std::string planned_members = state.members.SerializeAsString();
    const LogIndex commit_index = state.commit_index;
    const MonotonicTime attempt_deadline =
        std::min(deadline, state.runtime.get_deadline_after(state.options.election_timeout));
    bool is_notified = true;
    while (is_notified && primary->is_serving() &&
           !can_adopt(state, *primary, *next, commit_index)) {
      is_notified = co_await primary->get_progress_condition().wait(attempt_deadline);
    }
    if (is_notified && primary->is_serving() &&
        state.members.SerializeAsString() == planned_members) {
      WAYBILL_LOG(state.runtime, info, "membership_changed", "version={} members={} voters={}",
                  next->version(), next->members_size(), count_voters(*next));
      primary->append_entry(EntryKind::membership, next->SerializeAsString(), true);
    } else if (state.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "the next membership of {} is waiting for its members to catch up",
                           state.members.name());
    }
  }
  co_return primary->make_inactive_error();
}

}  // namespace waybill::replication
