#include "replication/handlers.h"

#include <algorithm>

#include "replication/control/leadership_transfer.h"
#include "replication/control/membership_change.h"
#include "replication/control/time_reservation.h"
#include "replication/methods.h"
#include "replication/snapshot_handlers.h"

namespace waybill::replication {
namespace {

constexpr Duration max_discovery_wait = 1s;

Status check_started(LocalMember& member) {
  if (member.get_context().is_started) return {};
  return member.get_consensus().make_refusal(ErrorCode::recovering, "is starting");
}

Task<Result<MemberStatus>> serve_status(Replica& replica, const Empty& /*request*/) {
  co_return replica.get_status();
}

Task<Result<Empty>> serve_trust_disk(Replica& replica, const Empty& /*request*/) {
  CO_RETURN_IF_ERROR(co_await replica.trust_disk());
  co_return Empty();
}

Task<Result<Empty>> serve_forced_members(Replica& replica, const ReplicaSet& members) {
  CO_RETURN_IF_ERROR(co_await replica.force_members(members));
  co_return Empty();
}

Task<Result<Empty>> serve_retirement(Consensus& consensus, const RetireRequest& request) {
  CO_RETURN_IF_ERROR(co_await consensus.retire(request.set_id()));
  co_return Empty();
}

Task<Result<Empty>> serve_step_down(Replica& replica, const Empty& /*request*/) {
  CO_RETURN_IF_ERROR(replica.check_primary());
  CO_RETURN_IF_ERROR(co_await replica.transfer_leadership(no_deadline));
  co_return Empty();
}

Task<Result<Empty>> serve_transfer(LocalMember& member, const TransferRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto leadership, member.find_active_leadership());
  if (request.successor_name() == member.get_context().name) co_return Empty();
  if (leadership->get_term() != Term{request.term()}) {
    co_return make_error(ErrorCode::operation_failed,
                         "the transfer names term={}, but the term is {}", request.term(),
                         leadership->get_term());
  }
  CO_RETURN_IF_ERROR(co_await transfer_to_follower(leadership, request.successor_name()));
  co_return Empty();
}

Task<Result<Empty>> serve_set_successor(LocalMember& member, const TransferRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto leadership, member.find_active_leadership());
  if (leadership->get_term() != Term{request.term()}) co_return Empty();
  member.get_consensus().run_step(
      [&](Core& core) { core.set_successor(request.successor_name()); });
  co_return Empty();
}

Task<Result<FindPrimaryReply>> wait_for_members(LocalMember& member,
                                                const FindPrimaryRequest& request) {
  Consensus& consensus = member.get_consensus();
  // The client soon returns with its known_members.
  CO_RETURN_IF_ERROR(check_started(member));
  if (request.has_known_members() && consensus.get_core().is_recovering()) {
    consensus.run_step([&](Core& core) { core.learn_members(request.known_members()); });
  }
  const MonotonicTime deadline = member.get_context().runtime.get_deadline_after(
      std::min<Duration>(request.wait_ms() * 1ms, membership_poll_duration));
  bool is_notified = true;
  while (is_notified &&
         consensus.describe_primary().replica_set().version() <= request.known_version()) {
    is_notified = co_await consensus.get_members_condition().wait(deadline);
  }
  co_return consensus.describe_primary();
}

Task<Result<FindPrimaryReply>> serve_find_primary(LocalMember& member,
                                                  const FindPrimaryRequest& request) {
  const MemberContext& context = member.get_context();
  Consensus& consensus = member.get_consensus();
  if (request.has_known_version()) co_return co_await wait_for_members(member, request);
  if (const auto& leadership = member.get_leadership()) leadership->record_request();
  if (context.is_started) {
    const bool is_primary_silent =
        std::ranges::count(request.silent_names(), consensus.get_primary_name()) > 0;
    consensus.run_step([&](Core& core) {
      // A client of a former set must not displace the evidence of this one.
      if (core.is_recovering() && request.commit_evidence().set_id() == consensus.get_set_id())
        core.observe_commit_evidence(request.commit_evidence());
      core.handle_discovery(is_primary_silent);
    });
  }
  const MonotonicTime deadline = context.runtime.get_deadline_after(
      std::min<Duration>(request.wait_ms() * 1ms, max_discovery_wait));
  const auto is_answered = [&] {
    if (consensus.is_serving_primary() && request.accepts_self()) return true;
    // Until its first entry is applied, a new primary would refuse every request of the backlog.
    // So a follower usually answers at the deadline, after the new primary has named itself.
    const Term term = consensus.get_core().get_term();
    return !consensus.get_primary_name().empty() && term >= Term{request.minimum_term()} &&
           context.applied_position.term == term;
  };
  bool is_notified = true;
  while (is_notified && !is_answered()) {
    is_notified = co_await consensus.get_role_condition().wait(deadline);
  }
  // The client then sends the reads that wait here to another member.
  CO_RETURN_IF_ERROR(member.check_follower_disk());
  co_return member.describe_health();
}

Task<Result<ReplicaSet>> serve_change_members(LocalMember& member,
                                              const ChangeMembersRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto leadership, member.find_active_leadership());
  const MonotonicTime deadline =
      member.get_context().runtime.get_deadline_after(request.timeout_ms() * 1ms);
  CO_RETURN_IF_ERROR(co_await change_members(leadership, request, deadline));
  co_return member.get_consensus().get_committed_members();
}

Task<Result<LogTimeReply>> serve_log_time(LocalMember& member, const Empty& /*request*/) {
  CO_ASSIGN_OR_RETURN(const auto leadership, member.find_active_leadership());
  // Losing the quorum ends the role, and with it this wait.
  CO_RETURN_IF_ERROR(co_await leadership->commit_through_time(HybridTime{}, no_deadline));
  LogTimeReply reply;
  reply.set_time(to_underlying(member.get_context().applied_position.time));
  *reply.mutable_replica_set() = member.get_consensus().get_committed_members();
  co_return reply;
}

Task<Result<rpc::SharedReply<PullReply>>> serve_pull(LocalMember& member,
                                                     const PullRequest& request) {
  CO_RETURN_IF_ERROR(member.get_consensus().handle_report(request.report()));
  const auto sender = member.get_leadership()->get_sender(request.report().member_name());
  co_return co_await sender->serve_pull(request);
}

Task<Result<VoteReply>> serve_vote(LocalMember& member, const VoteRequest& request) {
  if (!member.get_context().is_started) member.get_repair().observe_members(request.members());
  CO_RETURN_IF_ERROR(check_started(member));
  co_return co_await member.get_consensus().handle_vote_request(request);
}

Task<Result<Empty>> serve_time_reservation(LocalMember& member, const ReserveTimeRequest& request) {
  CO_RETURN_IF_ERROR(check_started(member));
  CO_RETURN_IF_ERROR(co_await member.get_consensus().store_reserved_time(
      Term{request.term()}, HybridTime{request.time()}));
  co_return Empty();
}

Task<Result<FollowerReport>> serve_heartbeat(LocalMember& member, const Heartbeat& heartbeat) {
  if (!member.get_context().is_started) {
    member.get_repair().observe_primary({heartbeat.primary_name(), heartbeat.primary_address()});
  }
  CO_RETURN_IF_ERROR(check_started(member));
  if (MarkerDeposits& deposits = member.get_marker_deposits();
      deposits.is_first_withdrawal_pending())
    co_await deposits.wait_for_first_withdrawal();
  const Core& core = member.get_consensus().get_core();
  // Without its members, the heartbeat is of a term that this member knows.
  if ((heartbeat.has_members() || Term{heartbeat.term()} < core.get_term()) &&
      core.is_expelled(heartbeat.primary_name(), heartbeat.members())) {
    Error refusal = make_error(ErrorCode::node_not_found, "force-members has removed {}",
                               heartbeat.primary_name());
    refusal.detail = core.get_members().SerializeAsString();
    co_return refusal;
  }
  co_return member.get_consensus().handle_heartbeat(heartbeat);
}

Task<Result<Heartbeat>> serve_report(Consensus& consensus, const FollowerReport& report) {
  CO_RETURN_IF_ERROR(consensus.handle_report(report));
  co_return consensus.get_core().make_heartbeat(report.member_name());
}

Task<Result<Empty>> serve_take_over(LocalMember& member, const TakeOverRequest& request) {
  CO_RETURN_IF_ERROR(check_started(member));
  member.get_consensus().run_step([&](Core& core) { core.handle_take_over(Term{request.term()}); });
  co_return Empty();
}

Task<Result<Empty>> serve_commit_announcement(LocalMember& member, const TermEnd& entry) {
  CO_RETURN_IF_ERROR(check_started(member));
  const TermIndex& term_index = member.get_logs().get_active_log()->get_term_index();
  if (term_index.contains({entry.index(), Term{entry.term()}})) {
    member.get_consensus().run_step(
        [&](Core& core) { core.handle_committed_entry(entry.index()); });
  }
  co_return Empty();
}

Task<Result<IndexReply>> serve_commit_index(LocalMember& member, const CommitRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto leadership, member.find_active_leadership());
  if (leadership->get_term() != Term{request.term()}) co_return leadership->make_inactive_error();
  const MemberContext& context = member.get_context();
  const MonotonicTime deadline =
      context.runtime.get_deadline_after(context.options.election_timeout);
  leadership->suspend_deferral();
  IndexReply reply;
  reply.set_hybrid_time(to_underlying(context.runtime.get_hybrid_clock().get_time()));
  CO_ASSIGN_OR_RETURN(const LogIndex index, co_await leadership->commit_through_time(
                                                HybridTime{request.time()}, deadline));
  reply.set_index(index);
  co_return reply;
}

Task<Result<CheckpointManifest>> serve_checkpoint(LocalMember& member,
                                                  const CheckpointRequest& request) {
  const bool may_have_diverged = member.get_consensus().get_core().may_have_diverged();
  if (may_have_diverged && !request.accepts_diverged_source()) {
    CO_RETURN_IF_ERROR(member.get_consensus().check_serving());
  }
  CO_ASSIGN_OR_RETURN(CheckpointManifest manifest,
                      co_await member.get_checkpoint_server().create_checkpoint(request));
  manifest.set_may_have_diverged(may_have_diverged);
  co_return manifest;
}

Task<Result<ChunkReply>> serve_chunk(LocalMember& member, const ChunkRequest& request) {
  if (const auto leadership = member.find_active_leadership(); leadership.ok()) {
    MaintenancePacer& pacer = (*leadership)->get_maintenance_pacer();
    co_await pacer.wait_for_turn(/*is_rebuild=*/true);
    if ((*leadership)->is_active()) pacer.record_bytes(request.size());
  }
  co_return co_await member.get_checkpoint_server().read_chunk(request);
}

Task<Result<CheckpointUpdateReply>> serve_update(CheckpointServer& checkpoints,
                                                 const CheckpointUpdate& request) {
  co_return checkpoints.update_checkpoint(request);
}

template <typename Request, typename Reply, typename Target, typename HandlerReply>
void bind_handler(rpc::Server& server, rpc::Method<Request, Reply> method, Target& target,
                  Task<Result<HandlerReply>> (*handler)(Target&, const Request&)) {
  server.register_handler(
      method, [&target, handler](const Request& request) { return handler(target, request); });
}

}  // namespace

void register_handlers(rpc::Server& server, Replica& replica, LocalMember& member) {
  bind_handler(server, get_status_method, replica, serve_status);
  bind_handler(server, trust_disk_method, replica, serve_trust_disk);
  bind_handler(server, force_members_method, replica, serve_forced_members);
  bind_handler(server, retire_method, member.get_consensus(), serve_retirement);
  bind_handler(server, step_down_method, replica, serve_step_down);
  bind_handler(server, transfer_leadership_method, member, serve_transfer);
  bind_handler(server, set_successor_method, member, serve_set_successor);
  bind_handler(server, find_primary_method, member, serve_find_primary);
  bind_handler(server, change_members_method, member, serve_change_members);
  bind_handler(server, get_log_time_method, member, serve_log_time);
  server.register_handler(measure_cpu_speed_method, [&member](const Empty& /*request*/) {
    return measure_cpu_speed(member.get_context().runtime);
  });
  register_snapshot_handlers(server, member);
  bind_handler(server, pull_method, member, serve_pull);
  bind_handler(server, vote_method, member, serve_vote);
  bind_handler(server, reserve_time_method, member, serve_time_reservation);
  bind_handler(server, heartbeat_method, member, serve_heartbeat);
  bind_handler(server, take_over_method, member, serve_take_over);
  bind_handler(server, report_method, member.get_consensus(), serve_report);
  bind_handler(server, get_commit_index_method, member, serve_commit_index);
  bind_handler(server, announce_commit_method, member, serve_commit_announcement);
  CheckpointServer& checkpoints = member.get_checkpoint_server();
  bind_handler(server, create_checkpoint_method, member, serve_checkpoint);
  bind_handler(server, read_chunk_method, member, serve_chunk);
  bind_handler(server, update_checkpoint_method, checkpoints, serve_update);
}

}  // namespace waybill::replication
