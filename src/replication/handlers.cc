#include "replication/handlers.h"

#include <algorithm>

#include "replication/administration.h"
#include "replication/methods.h"

namespace waybill::replication {
namespace {

constexpr Duration max_discovery_wait = 1s;
constexpr Duration snapshot_timeout = 5s;
constexpr std::size_t max_scan_entries = 16384;

Status check_started(const ReplicaState& state) {
  if (state.is_started) return {};
  return state.make_refusal(ErrorCode::recovering, "is starting");
}

Task<Result<MemberStatus>> serve_status(Replica& replica, const Empty& /*request*/) {
  co_return replica.get_status();
}

Task<Result<Empty>> serve_trust_disk(Replica& replica, const Empty& /*request*/) {
  CO_RETURN_IF_ERROR(co_await replica.trust_disk());
  co_return Empty();
}

Task<Result<Empty>> serve_step_down(Replica& replica, const Empty& /*request*/) {
  CO_RETURN_IF_ERROR(replica.check_primary());
  CO_RETURN_IF_ERROR(co_await replica.transfer_leadership(no_deadline));
  co_return Empty();
}

Task<Result<Empty>> serve_transfer(Consensus& consensus, const TransferRequest& request) {
  ReplicaState& state = consensus.get_state();
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(state.get_term()));
  if (request.successor_name() == state.name) co_return Empty();
  if (primary->get_term() != Term{request.term()}) {
    co_return make_error(ErrorCode::operation_failed,
                         "the transfer names term={}, but the term is {}", request.term(),
                         primary->get_term());
  }
  CO_RETURN_IF_ERROR(co_await transfer_to_follower(state, primary, request.successor_name()));
  co_return Empty();
}

Task<Result<FindPrimaryReply>> serve_find_primary(Consensus& consensus,
                                                  const FindPrimaryRequest& request) {
  ReplicaState& state = consensus.get_state();
  // A client asks only when the primary does not answer it.
  state.suspect_primary();
  const MonotonicTime deadline = state.runtime.get_deadline_after(
      std::min<Duration>(request.wait_ms() * 1ms, max_discovery_wait));
  const auto is_answered = [&] {
    if (state.primary_name == state.name && request.accepts_self()) return true;
    // Until its first entry is applied, a new primary would refuse every request of the backlog.
    // So a follower usually answers at the deadline, after the new primary has named itself.
    return !state.primary_name.empty() && state.get_term() >= Term{request.minimum_term()} &&
           state.applied_position.term == state.get_term();
  };
  bool is_notified = true;
  while (is_notified && !is_answered()) is_notified = co_await state.role_changed.wait(deadline);
  co_return state.describe_primary();
}

Task<Result<ReplicaSet>> serve_change_members(Consensus& consensus,
                                              const ChangeMembersRequest& request) {
  ReplicaState& state = consensus.get_state();
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(state.get_term()));
  const MonotonicTime deadline = state.runtime.get_deadline_after(request.timeout_ms() * 1ms);
  CO_RETURN_IF_ERROR(co_await change_members(state, primary, request, deadline));
  co_return state.committed_members;
}

Task<Result<LogTimeReply>> serve_log_time(Consensus& consensus, const Empty& /*request*/) {
  const ReplicaState& state = consensus.get_state();
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(state.get_term()));
  // Losing the quorum ends the role, and with it this wait.
  CO_RETURN_IF_ERROR(co_await primary->commit_through_time(HybridTime{}, no_deadline));
  LogTimeReply reply;
  reply.set_time(to_underlying(state.applied_position.time));
  *reply.mutable_replica_set() = state.committed_members;
  co_return reply;
}

Task<Result<Empty>> serve_hold(SnapshotHolder& holder, const HoldSnapshotRequest& request) {
  CO_RETURN_IF_ERROR(holder.hold_snapshot(HybridTime{request.time()}, request.duration_ms() * 1ms));
  co_return Empty();
}

Task<Result<storage::Snapshot>> wait_for_snapshot(Consensus& consensus, HybridTime time) {
  const ReplicaState& state = consensus.get_state();
  const SnapshotHolder& holder = consensus.get_applier().get_snapshot_holder();
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<storage::Snapshot> snapshot,
                        holder.find_snapshot(time));
    if (snapshot) co_return *snapshot;
    const MonotonicTime deadline = state.runtime.get_deadline_after(snapshot_timeout);
    CO_RETURN_IF_ERROR(co_await consensus.catch_up(get_successor(time), deadline));
  }
}

Task<Result<DigestReply>> serve_digest(Consensus& consensus, const DigestRequest& request) {
  CO_ASSIGN_OR_RETURN(const storage::Snapshot snapshot,
                      co_await wait_for_snapshot(consensus, HybridTime{request.time()}));
  const storage::KeyRange all_keys;
  CO_ASSIGN_OR_RETURN(const std::uint64_t digest,
                      co_await consensus.get_state().store.compute_digest(snapshot, all_keys));
  DigestReply reply;
  reply.set_applied_index(snapshot.get_position().index);
  reply.set_digest(digest);
  co_return reply;
}

Task<Result<ScanSnapshotReply>> serve_scan(Consensus& consensus,
                                           const ScanSnapshotRequest& request) {
  CO_ASSIGN_OR_RETURN(const storage::Snapshot snapshot,
                      co_await wait_for_snapshot(consensus, HybridTime{request.time()}));
  storage::ScanRequest scan;
  scan.range = {request.begin(), request.end()};
  scan.max_entries = max_scan_entries;
  CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                      co_await consensus.get_state().store.scan(snapshot, scan));
  ScanSnapshotReply reply;
  for (storage::KeyValue& entry : result.entries) {
    reply.add_keys(std::move(entry.key));
    reply.add_values(std::move(entry.value));
  }
  if (!result.is_complete && !result.remaining_range.is_empty()) {
    reply.set_resume_key(std::move(result.remaining_range.begin));
  }
  co_return reply;
}

Task<Result<rpc::SharedReply<PullReply>>> serve_pull(Consensus& consensus,
                                                     const PullRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(Term{request.term()}));
  co_return co_await primary->serve_pull(request);
}

Task<Result<VoteReply>> serve_vote(Consensus& consensus, const VoteRequest& request) {
  CO_RETURN_IF_ERROR(check_started(consensus.get_state()));
  co_return co_await consensus.handle_vote_request(request);
}

Task<Result<TermMessage>> serve_announcement(Consensus& consensus, const Announcement& request) {
  CO_RETURN_IF_ERROR(check_started(consensus.get_state()));
  consensus.handle_announcement(request);
  TermMessage reply;
  reply.set_term(to_underlying(consensus.get_state().get_term()));
  co_return reply;
}

Task<Result<Empty>> serve_take_over(Consensus& consensus, const TermMessage& request) {
  CO_RETURN_IF_ERROR(check_started(consensus.get_state()));
  consensus.handle_take_over(Term{request.term()});
  co_return Empty();
}

Task<Result<RecoveryReply>> serve_recovery_index(Consensus& consensus,
                                                 const RecoveryRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(Term{request.term()}));
  const ReplicaState& state = consensus.get_state();
  const MonotonicTime deadline =
      state.runtime.get_deadline_after(2 * state.election_timeout.get_duration());
  co_return co_await primary->admit_member(request, deadline);
}

Task<Result<IndexReply>> serve_commit_index(Consensus& consensus, const CommitRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto primary, consensus.find_primary_of(Term{request.term()}));
  const ReplicaState& state = consensus.get_state();
  const MonotonicTime deadline =
      state.runtime.get_deadline_after(state.election_timeout.get_duration());
  primary->suspend_deferral();
  IndexReply reply;
  reply.set_hybrid_time(to_underlying(state.runtime.get_hybrid_clock().get_time()));
  CO_ASSIGN_OR_RETURN(const LogIndex index,
                      co_await primary->commit_through_time(HybridTime{request.time()}, deadline));
  reply.set_index(index);
  co_return reply;
}

Task<Result<CheckpointManifest>> serve_checkpoint(CheckpointServer& checkpoints,
                                                  const CheckpointRequest& request) {
  return checkpoints.create_checkpoint(request);
}

Task<Result<ChunkReply>> serve_chunk(CheckpointServer& checkpoints, const ChunkRequest& request) {
  return checkpoints.read_chunk(request);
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

void register_handlers(rpc::Server& server, Replica& replica, Consensus& consensus) {
  bind_handler(server, get_status_method, replica, serve_status);
  bind_handler(server, trust_disk_method, replica, serve_trust_disk);
  bind_handler(server, step_down_method, replica, serve_step_down);
  bind_handler(server, transfer_leadership_method, consensus, serve_transfer);
  bind_handler(server, find_primary_method, consensus, serve_find_primary);
  bind_handler(server, change_members_method, consensus, serve_change_members);
  bind_handler(server, get_log_time_method, consensus, serve_log_time);
  bind_handler(server, hold_snapshot_method, consensus.get_applier().get_snapshot_holder(),
               serve_hold);
  bind_handler(server, scan_snapshot_method, consensus, serve_scan);
  bind_handler(server, compute_digest_method, consensus, serve_digest);
  bind_handler(server, pull_method, consensus, serve_pull);
  bind_handler(server, vote_method, consensus, serve_vote);
  bind_handler(server, announce_method, consensus, serve_announcement);
  bind_handler(server, take_over_method, consensus, serve_take_over);
  bind_handler(server, get_recovery_index_method, consensus, serve_recovery_index);
  bind_handler(server, get_commit_index_method, consensus, serve_commit_index);
  CheckpointServer& checkpoints = consensus.get_checkpoint_server();
  bind_handler(server, create_checkpoint_method, checkpoints, serve_checkpoint);
  bind_handler(server, read_chunk_method, checkpoints, serve_chunk);
  bind_handler(server, update_checkpoint_method, checkpoints, serve_update);
}

}  // namespace waybill::replication
