#include "replication/election.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// The delays of an election double after every few failed attempts, up to a limit.
constexpr int attempts_per_backoff = 4;
constexpr int max_backoff_exponent = 4;
// In configured election timeouts. A longer wait for a lost reply would delay the recovery from a
// partition.
constexpr int max_reply_timeouts = 4;
constexpr int vote_sync_timeouts = 3;
constexpr int max_sync_exponent = 3;

struct Voter {
  rpc::Peer peer;
  std::optional<Result<VoteReply>> reply;
};

struct VoteCount {
  ElectionResult result;
  bool has_refusal = false;
  bool is_complete = true;
};

// Returns an index beyond this member's log that the markers of all voters show to have been
// committed, or acknowledged by a quorum. Returns zero if there is none or an operator accepts the
// loss. One marker's last entry proves nothing: no other member may have received it.
LogIndex find_lost_index(const ReplicaState& state, const UnanimousVotes& votes) {
  if (state.ballot.is_trusted_by_operator()) return 0;
  std::vector<MarkerEvidence> markers{state.ballot.get_marker_evidence()};
  for (const auto& [name, vote] : votes) {
    if (vote.is_trusted_by_operator()) return 0;
    markers.push_back(vote.marker());
  }
  const LogPosition& last = state.log->get_last_position();
  std::size_t ahead_count = 0;
  for (const MarkerEvidence& marker : markers) {
    if (marker.commit_index() > last.index) return marker.commit_index();
    if (std::pair(Term{marker.entry_term()}, marker.entry_index()) >
            std::pair(last.term, last.index) &&
        ++ahead_count > markers.size() / 2) {
      return marker.entry_index();
    }
  }
  return 0;
}

VoteCount count_votes(const ReplicaState& state, const std::vector<Voter>& voters) {
  VoteCount count;
  std::size_t trusted_count = state.ballot.is_recovering() ? 0 : 1;
  for (const Voter& voter : voters) {
    if (!voter.reply) count.is_complete = false;
    if (!voter.reply || !voter.reply->ok()) {
      count.result.unreachable_names.push_back(voter.peer.name);
      continue;
    }
    const VoteReply& reply = **voter.reply;
    count.result.highest_term = std::max(count.result.highest_term, Term{reply.term()});
    if (!reply.is_granted()) {
      count.has_refusal = true;
      continue;
    }
    if (!reply.is_recovering()) ++trusted_count;
    // A repeated grant could be for a term that this member won and then forgot.
    if (reply.is_new_term()) count.result.unanimous_votes.emplace(voter.peer.name, reply);
  }
  bool is_unanimous = count.result.unanimous_votes.size() == voters.size();
  if (is_unanimous) count.result.lost_index = find_lost_index(state, count.result.unanimous_votes);
  is_unanimous &= count.result.lost_index == 0;
  if (!is_unanimous) count.result.unanimous_votes.clear();
  const bool has_quorum = !state.ballot.is_recovering() && trusted_count > (voters.size() + 1) / 2;
  count.result.is_won = is_unanimous || has_quorum;
  return count;
}

Task<> request_vote(ReplicaState& state, const VoteRequest& request, MonotonicTime deadline,
                    Voter& voter, Condition& reply_arrived) {
  voter.reply = co_await state.client.call(vote_method, voter.peer, request, deadline);
  if (voter.reply->ok()) {
    VoteReply& reply = **voter.reply;
    state.observe_disk_epoch(reply.candidate_disk_epoch());
    if (reply.disk_epoch() < get_disk_epoch(state.members, voter.peer.name)) {
      reply.set_is_recovering(true);
    }
  }
  reply_arrived.notify_all();
}

}  // namespace

ElectionTiming choose_election_timing(ReplicaState& state, int failure_count, int lost_vote_count) {
  const int exponent = std::min(failure_count / attempts_per_backoff, max_backoff_exponent);
  const Duration scaled_timeout = (1 << exponent) * state.options.election_timeout;
  const int sync_exponent = std::min(lost_vote_count, max_sync_exponent);
  return {std::min(std::max(state.election_timeout.get_duration(), scaled_timeout),
                   max_reply_timeouts * state.options.election_timeout),
          (vote_sync_timeouts << sync_exponent) * state.options.election_timeout,
          state.runtime.generate_random_duration(scaled_timeout / 12, scaled_timeout / 6)};
}

Task<ElectionResult> collect_votes(ReplicaState& state, VoteRequest request,
                                   ElectionTiming timing) {
  Runtime& runtime = state.runtime;
  std::vector<Voter> voters;
  for (const Member& member : state.members.members()) {
    if (member.name() != state.name && !member.is_learner()) voters.push_back({to_peer(member)});
  }
  MonotonicTime deadline = runtime.get_deadline_after(timing.reply_timeout);
  if (!request.is_pre_vote()) deadline += timing.sync_timeout;
  Condition reply_arrived(runtime);
  TaskGroup calls(runtime);
  for (Voter& voter : voters) {
    calls.spawn_inline(request_vote(state, request, deadline, voter, reply_arrived));
  }
  while (true) {
    VoteCount count = count_votes(state, voters);
    const MonotonicTime now = runtime.get_monotonic_time();
    if (count.result.is_won || count.is_complete || now >= deadline)
      co_return std::move(count.result);
    if (count.has_refusal) deadline = std::min(deadline, now + timing.retry_delay);
    co_await reply_arrived.wait(deadline);
  }
}

VoteRequest make_vote_request(const ReplicaState& state) {
  VoteRequest request;
  request.set_candidate_name(state.name);
  request.set_term(to_underlying(state.get_term()) + 1);
  request.set_last_index(state.log->get_last_index());
  request.set_last_term(to_underlying(state.log->get_last_position().term));
  return request;
}

bool is_log_current(const ReplicaState& state, const VoteRequest& request) {
  const LogPosition& last = state.log->get_last_position();
  return std::pair(Term{request.last_term()}, request.last_index()) >=
         std::pair(last.term, last.index);
}

}  // namespace waybill::replication
