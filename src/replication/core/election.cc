#include "replication/core/election.h"

#include <algorithm>

#include "replication/membership.h"

namespace waybill::replication {
namespace {

// Returns an index beyond `last_entry` that the markers of all voters show to have been committed,
// or acknowledged by a quorum. Returns zero if there is none or an operator accepts the loss. One
// marker's last entry proves nothing: no other member may have received it.
LogIndex find_lost_index(EntryId last_entry, const Votes& votes) {
  const auto accepts_loss = [](const auto& vote) { return vote.second.is_trusted_by_operator(); };
  if (std::ranges::any_of(votes, accepts_loss)) return 0;
  std::size_t ahead_count = 0;
  for (const auto& [name, vote] : votes) {
    const MarkerEvidence& marker = vote.marker();
    if (marker.commit_index() > last_entry.index) return marker.commit_index();
    if (!is_log_current(last_entry, {marker.entry_index(), Term{marker.entry_term()}}) &&
        ++ahead_count > votes.size() / 2) {
      return marker.entry_index();
    }
  }
  return 0;
}

}  // namespace

Tally count_votes(const ReplicaSet& members, const std::string& candidate_name, EntryId last_entry,
                  const Votes& votes) {
  std::size_t trusted_count = 0;
  std::size_t intact_count = 0;
  std::size_t new_count = 0;
  for (const auto& [name, vote] : votes) {
    if (!vote.is_granted() || !is_voter(members, name)) continue;
    if (!vote.is_recovering()) ++trusted_count;
    if (!vote.is_recovering() && !vote.is_trusted_by_operator()) ++intact_count;
    // A repeated grant could be for a term that the candidate won and then forgot.
    if (vote.is_new_term()) ++new_count;
  }
  Tally tally;
  tally.may_lose_entries = intact_count < get_quorum_size(members);
  if (new_count == count_voters(members)) {
    tally.lost_index = find_lost_index(last_entry, votes);
    tally.is_unanimous = tally.lost_index == 0;
  }
  tally.is_won = tally.is_unanimous || (!votes.at(candidate_name).is_recovering() &&
                                        trusted_count >= get_quorum_size(members));
  return tally;
}

bool is_log_current(EntryId last_entry, EntryId other_entry) {
  return std::pair(last_entry.term, last_entry.index) >=
         std::pair(other_entry.term, other_entry.index);
}

}  // namespace waybill::replication
