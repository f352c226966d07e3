// The methods of Consensus that describe the member to operators.

#include <fmt/format.h>

#include "replication/consensus.h"

namespace waybill::replication {
namespace {

const char* get_state_name(const ReplicaState& state) {
  if (state.is_rebuilding) return "rebuilding";
  if (state.damage && state.role != Role::primary) return "damaged";
  if (!state.is_started || state.ballot.is_recovering()) return "recovering";
  if (state.primary_name.empty()) return "candidate";
  return state.role == Role::primary ? "primary" : "follower";
}

}  // namespace

std::string Consensus::describe_wait() const {
  if (state_.is_rebuilding) return "a checkpoint to be copied and installed";
  if (state_.damage) return "a member with undamaged data";
  if (!state_.is_started) return "its log to be read";
  const bool is_recovering = state_.ballot.is_recovering();
  const std::string cause = is_recovering ? " because " + state_.ballot.get_recovery_reason() : "";
  if (!state_.primary_name.empty()) {
    if (!is_recovering) return {};
    return fmt::format("the log of {}, confirmed by a quorum{}", state_.primary_name, cause);
  }
  if (state_.role == Role::primary) return "a quorum to store the first entry of its term";
  if (!is_voter(state_.members, state_.name)) return "a primary that lists it as a member";
  if (lost_index_ > 0) {
    return fmt::format(
        "a disk with acknowledged entry {}: the longest log of the set ends at {}; restore a "
        "member's data directory, or accept the loss with trust-disk",
        lost_index_, state_.log->get_last_index());
  }
  const std::string silence =
      unreachable_names_.empty()
          ? ""
          : fmt::format("; no answer from {}", fmt::join(unreachable_names_, ", "));
  if (!is_recovering) {
    return "an election by a majority that is not recovering, or by every member" + silence;
  }
  return fmt::format("a primary, an election by every member, or trust-disk{}{}", cause, silence);
}

MemberStatus Consensus::describe_status() {
  MemberStatus status;
  status.set_name(state_.name);
  status.set_state(get_state_name(state_));
  status.set_waiting_for(describe_wait());
  *status.mutable_replica_set() = state_.members;
  status.set_is_recovering(!state_.is_started || state_.ballot.is_recovering());
  if (state_.damage) status.set_damage(state_.damage->message);
  if (const CheckpointCopy* copy = rebuild_.get_copy()) {
    status.set_rebuild_copied_bytes(copy->get_copied_bytes());
    status.set_rebuild_total_bytes(copy->get_total_bytes());
  }
  if (!state_.is_started) return status;

  const Log& log = *state_.log;
  status.set_term(to_underlying(state_.get_term()));
  status.set_primary_name(state_.primary_name);
  status.set_first_index(log.get_outline().get_base_index() + 1);
  status.set_last_index(log.get_last_index());
  status.set_durable_index(log.get_durable_index());
  status.set_commit_index(state_.commit_index);
  status.set_applied_index(state_.applied_position.index);
  status.set_log_bytes(log.get_file_bytes_after(0));
  if (state_.role != Role::primary) {
    status.set_lag_ms(to_milliseconds(freshness_.estimate_lag()));
  }
  return status;
}

}  // namespace waybill::replication
