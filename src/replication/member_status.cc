// The methods of LocalMember that describe the member to operators.

#include <fmt/format.h>

#include "replication/local_member.h"
#include "replication/membership.h"

namespace waybill::replication {
namespace {

std::string describe_lost_disk(const Tally& tally) {
  if (tally.lost_index > 0)
    return fmt::format("a disk with acknowledged entry {}", tally.lost_index);
  if (tally.lost_member_names.empty())
    return "a disk with the entries that other nodes have seen committed";
  return fmt::format("the lost disk of {}", fmt::join(tally.lost_member_names, " or "));
}

CommitEvidence describe_commits(const Consensus& consensus, const Log& log) {
  const Core& core = consensus.get_core();
  const Member* own_member = find_member(core.get_members(), core.get_name());
  CommitEvidence evidence;
  evidence.set_set_id(consensus.get_set_id());
  LogIndex index = std::max(core.get_commit_index(), core.get_disk_state().inherited_commit_index);
  // Primaries before release 0.4 also sent a non-voting member uncommitted entries.
  if (own_member != nullptr && own_member->is_non_voting() &&
      get_cluster_version(core.get_members()) >= ClusterVersion::release_0_4) {
    index = log.get_last_index();
    evidence.set_time(to_underlying(log.get_last_position().time));
  }
  index = std::min(index, log.get_last_index());
  if (const std::optional<Term> term = log.get_term_index().find_term(index)) {
    evidence.set_term(to_underlying(*term));
    evidence.set_index(index);
  }
  return evidence;
}

}  // namespace

const char* LocalMember::get_state_name() const {
  if (consensus_.get_core().is_retired()) return "retired";
  if (context_.is_rebuilding) return "rebuilding";
  if (context_.damage && !consensus_.is_primary()) return "damaged";
  if (!context_.is_started || consensus_.get_core().is_recovering() ||
      consensus_.get_core().may_have_diverged()) {
    return "recovering";
  }
  if (consensus_.get_primary_name().empty()) return "candidate";
  return consensus_.is_primary() ? "primary" : "follower";
}

std::string LocalMember::describe_wait() const {
  if (context_.is_rebuilding) return "a checkpoint to be copied and installed";
  if (context_.damage) return "a member with undamaged data";
  if (!context_.is_started) return "its log to be read";
  const Core& core = consensus_.get_core();
  const std::string cause =
      core.is_recovering() ? " because " + core.get_disk_state().recovery_reason : "";
  if (!consensus_.get_primary_name().empty()) {
    if (!core.is_recovering() && !core.may_have_diverged()) return {};
    return fmt::format("the log of {}, confirmed by a quorum{}", consensus_.get_primary_name(),
                       cause);
  }
  if (consensus_.is_primary()) return "a quorum to store the first entry of its term";
  if (core.has_been_removed()) {
    return fmt::format("nothing, because it has been {}; stop it{}",
                       core.is_retired() ? "replaced and is retired" : "removed from its set",
                       removal_check_.holds_given_up_entries()
                           ? ", and keep its data, which has writes that were given up"
                           : "");
  }
  if (context_.awaits_registry && core.is_recovering()) {
    return (read_registry_ ? "the config service to list the members of its set, or trust-disk"
                           : "other nodes to list the members of its set") +
           cause;
  }
  const Member* own_member = find_member(core.get_members(), context_.name);
  if (own_member != nullptr && own_member->is_non_voting()) return "a primary, or force-members";
  if (!is_voter(core.get_members(), context_.name)) return "a primary that lists it as a member";
  if (const Tally tally = core.get_tally(); tally.awaits_consent()) {
    return fmt::format(
        "{}: the longest log of the set ends at {}; put a data directory back, or run 'waybill "
        "cluster accept-loss {}'",
        describe_lost_disk(tally), logs_.get_active_log()->get_last_index(),
        core.get_members().name());
  }
  const std::vector<std::string> silent_names = core.list_silent_voters();
  const std::string silence =
      silent_names.empty() ? "" : fmt::format("; no answer from {}", fmt::join(silent_names, ", "));
  if (!core.is_recovering()) {
    return "an election by a majority that is not recovering, or by every member" + silence;
  }
  return fmt::format("a primary, an election by every member, or trust-disk{}{}", cause, silence);
}

Status LocalMember::check_follower_disk() const {
  const Duration stall = context_.store.get_disk_stall();
  const Duration timeout = 2 * context_.options.election_timeout;
  if (stall < timeout || consensus_.is_primary() ||
      loop_delay_filter_.subtract_loop_delay(stall) < timeout) {
    return {};
  }
  return consensus_.make_refusal(
      ErrorCode::follower_lagging,
      fmt::format("has waited {} ms for its disk", to_milliseconds(stall)));
}

FindPrimaryReply LocalMember::describe_health() {
  FindPrimaryReply reply = consensus_.describe_primary();
  ServiceDelays& delays = *reply.mutable_delays();
  if (!context_.is_started) return reply;
  const auto encode_delay = [](Duration delay) {
    return to_milliseconds(std::min<Duration>(delay, 1min));
  };
  const Duration queue_delay =
      context_.server.get_admission().get_least_delay(context_.runtime.get_monotonic_time());
  const Core& core = consensus_.get_core();
  const Primary* primary = core.find_primary_role();
  if (primary == nullptr) {
    if (consensus_.check_serving().ok() && !lag_tracker_.is_behind()) {
      delays.set_follower_read_ms(encode_delay(queue_delay));
    }
    return reply;
  }
  if (!consensus_.is_serving_primary()) return reply;
  delays.set_write_ms(
      encode_delay(std::max({queue_delay, measure_uncommitted_age(), applier_.measure_stall()})));
  int surplus_vote_count = 1;
  for (const FollowerProgress& follower : primary->followers) {
    if (follower.is_voter) surplus_vote_count += core.is_available(follower) ? 1 : -1;
  }
  if (surplus_vote_count <= 0) {
    delays.clear_write_ms();
    return reply;
  }
  delays.set_read_ms(encode_delay(queue_delay));
  reply.set_is_healthy_primary(core.get_stall() < context_.options.election_timeout / 2);
  return reply;
}

MemberStatus LocalMember::describe_status() {
  const Core& core = consensus_.get_core();
  MemberStatus status;
  status.set_name(context_.name);
  status.set_state(get_state_name());
  status.set_waiting_for(describe_wait());
  *status.mutable_replica_set() = core.get_members();
  status.set_is_recovering(!context_.is_started || core.is_recovering());
  if (context_.damage) status.set_damage(context_.damage->message);
  if (const CheckpointCopy* copy = rebuild_.get_copy()) {
    status.set_rebuild_copied_bytes(copy->get_copied_bytes());
    status.set_rebuild_total_bytes(copy->get_total_bytes());
  }
  status.set_is_starting(!context_.is_started);
  if (!context_.is_started) return status;

  const Log& log = *logs_.get_active_log();
  status.set_term(to_underlying(core.get_term()));
  status.set_primary_name(consensus_.get_primary_name());
  const Tally tally = core.get_tally();
  status.set_lost_index(tally.lost_index);
  status.mutable_lost_member_names()->Assign(tally.lost_member_names.begin(),
                                             tally.lost_member_names.end());
  status.mutable_damaged_tail_member_names()->Assign(tally.damaged_tail_member_names.begin(),
                                                     tally.damaged_tail_member_names.end());
  status.set_lacks_witnessed_entry(tally.lacks_witnessed_entry);
  const std::vector<std::string>& discarded_paths = discarded_entries_.get_paths();
  status.mutable_discarded_entry_paths()->Assign(discarded_paths.begin(), discarded_paths.end());
  status.set_is_trusted_by_operator(core.get_disk_state().is_trusted_by_operator);
  status.set_is_behind(!consensus_.is_primary() && lag_tracker_.is_behind());
  if (const Primary* primary = core.find_primary_role()) {
    status.set_successor_name(primary->successor_name);
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    for (const FollowerProgress& follower : primary->followers) {
      if (follower.silent_since < now - context_.options.election_timeout)
        status.add_silent_member_names(follower.name);
    }
  }
  status.set_first_index(log.get_term_index().get_base_index() + 1);
  status.set_last_index(log.get_last_index());
  status.set_last_term(to_underlying(log.get_last_position().term));
  *status.mutable_commit_evidence() = describe_commits(consensus_, log);
  status.set_last_time(to_underlying(log.get_last_position().time));
  status.set_durable_index(log.get_durable_index());
  status.set_commit_index(core.get_commit_index());
  status.set_applied_index(context_.applied_position.index);
  status.set_applied_time(to_underlying(context_.applied_position.time));
  status.set_is_halted(applier_.find_failure() != nullptr);
  status.set_log_bytes(log.get_file_bytes_after(0));
  if (!consensus_.is_primary()) status.set_lag_ms(to_milliseconds(lag_tracker_.estimate_lag()));
  const rpc::AdmissionController& admission = context_.server.get_admission();
  if (admission.get_shedding_duration(context_.runtime.get_monotonic_time()) > Duration()) {
    status.set_shed_percent(rpc::all_percent - admission.get_admitted_percent());
  }
  const Duration client_cut = consensus_.is_primary() ? core.get_stall() : Duration::zero();
  status.set_is_late(std::max({measure_stall(), measure_uncommitted_age(), client_cut}) >=
                     context_.options.election_timeout);
  return status;
}

}  // namespace waybill::replication
