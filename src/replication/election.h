#pragma once

#include <functional>
#include <optional>

#include "replication/primary.h"

namespace waybill::replication {

struct ElectionResult {
  // Either a quorum of members that are not recovering granted their votes, or every voter did.
  bool is_won = false;
  // Empty unless every voter granted its vote in a term above its own.
  UnanimousVotes unanimous_votes;
  Term highest_term{};
  // The voters that did not answer.
  std::vector<std::string> unreachable_names;
  // If only restart markers prevented a unanimous win: an index that the set has acknowledged and
  // this member lacks. Otherwise zero.
  LogIndex lost_index = 0;
};

struct ElectionTiming {
  // The longest wait for a pre-vote.
  Duration reply_timeout;
  // A real vote includes a sync on the voter's disk, and gets this much longer.
  Duration sync_timeout;
  // The longest wait after the first refusal, so that a silent voter does not postpone the next
  // attempt. Also the pause before that attempt.
  Duration retry_delay;
};

// Returns a random timing for the attempt that follows `failure_count` failed ones, of which
// `lost_vote_count` got beyond the pre-vote.
ElectionTiming choose_election_timing(ReplicaState& state, int failure_count, int lost_vote_count);

// Asks the other voters for their votes in `request`, counting this member's own vote as granted.
Task<ElectionResult> collect_votes(ReplicaState& state, VoteRequest request, ElectionTiming timing);

// Returns this member's request for the term after its current one.
VoteRequest make_vote_request(const ReplicaState& state);

// True if the candidate's log holds every entry that this member's log may have committed.
bool is_log_current(const ReplicaState& state, const VoteRequest& request);

}  // namespace waybill::replication
