#include "replication/core/election.h"

#include <algorithm>

#include "replication/core/commit_evidence.h"
#include "replication/membership.h"

namespace waybill::replication {
namespace {

bool is_loss_accepted(const Votes& votes) {
  return std::ranges::any_of(votes,
                             [](const auto& vote) { return vote.second.is_trusted_by_operator(); });
}

// Returns an index beyond `last_entry` that the markers of all voters show to have been committed,
// or acknowledged by a quorum. Returns zero if there is none or an operator accepts the loss. One
// marker's last entry proves nothing: no other member may have received it.
LogIndex find_lost_index(EntryId last_entry, const Votes& votes) {
  if (is_loss_accepted(votes)) return 0;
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

bool is_beyond(const TermEnd& bound, EntryId last_entry) {
  return !is_log_current(last_entry, {bound.index(), Term{bound.term()}});
}

// A marker names the last entry that its member acknowledged. Without one, a loss is known only
// from an empty log or a LossBound: an old disk looks like that of a member that was behind.
bool may_have_lost_entries(const VoteReply& vote, EntryId last_entry) {
  const MarkerEvidence& marker = vote.marker();
  if (marker.entry_index() > 0)
    return !is_log_current(last_entry, {marker.entry_index(), Term{marker.entry_term()}});
  return vote.is_recovering() &&
         (vote.last_index() == 0 || is_beyond(vote.loss_bound(), last_entry));
}

bool has_damaged_tail(const VoteReply& vote, EntryId last_entry) {
  return vote.is_recovering() && vote.marker().entry_index() == 0 &&
         is_beyond(vote.tail_bound(), last_entry);
}

// A plain power cut may tear the last write of every member, so damaged tails alone are no loss.
void find_lost_quorum(const ReplicaSet& members, EntryId last_entry, const Votes& votes,
                      Tally& tally) {
  std::vector<std::string> names;
  std::vector<std::string> tail_names;
  for (const auto& [name, vote] : votes) {
    const bool is_lost = may_have_lost_entries(vote, last_entry);
    if (!is_lost && !has_damaged_tail(vote, last_entry)) continue;
    names.push_back(name);
    if (!is_lost) tail_names.push_back(name);
  }
  const auto is_lost = [&](const std::string& name) { return std::ranges::count(names, name) > 0; };
  if (names == tail_names || !is_quorum(members, is_lost)) return;
  tally.lost_member_names = std::move(names);
  tally.damaged_tail_member_names = std::move(tail_names);
}

bool lacks_witnessed_entry(std::uint64_t set_id, const LogPosition& last_position,
                           const Votes& votes) {
  return std::ranges::any_of(votes, [&](const auto& vote) {
    const CommitEvidence& evidence = vote.second.commit_evidence();
    return evidence.set_id() == set_id && lacks_committed_entry(last_position, evidence);
  });
}

}  // namespace

Tally count_votes(const ReplicaSet& members, const std::string& candidate_name,
                  const LogPosition& last_position, const Votes& votes) {
  const EntryId last_entry = to_entry_id(last_position);
  const auto find_grant = [&](const std::string& name) -> const VoteReply* {
    const auto vote = votes.find(name);
    return vote != votes.end() && vote->second.is_granted() ? &vote->second : nullptr;
  };
  const auto is_trusted = [&](const std::string& name) {
    return find_grant(name) != nullptr && !find_grant(name)->is_recovering();
  };
  const auto is_intact = [&](const std::string& name) {
    return is_trusted(name) && !find_grant(name)->is_trusted_by_operator();
  };
  LogIndex commit_index = 1;
  for (const auto& [name, vote] : votes) commit_index = std::max(commit_index, vote.commit_index());
  const auto is_behind_commit = [&](const std::string& name) {
    const VoteReply* grant = find_grant(name);
    return grant != nullptr && grant->last_index() < commit_index;
  };
  // A repeated grant could be for a term that the candidate won and then forgot.
  const auto has_new_grant = [&](const Member& member) {
    const VoteReply* grant = find_grant(member.name());
    return member.is_learner() || (grant != nullptr && grant->is_new_term());
  };
  Tally tally;
  tally.may_lose_entries = !is_quorum(members, is_intact);
  tally.is_lossy =
      tally.may_lose_entries && (is_loss_accepted(votes) || is_quorum(members, is_behind_commit));
  if (std::ranges::all_of(members.members(), has_new_grant)) {
    tally.lost_index = find_lost_index(last_entry, votes);
    if (members.id() != 0 && !is_loss_accepted(votes)) {
      find_lost_quorum(members, last_entry, votes, tally);
      tally.lacks_witnessed_entry = lacks_witnessed_entry(members.id(), last_position, votes);
    }
    tally.is_unanimous = !tally.awaits_consent();
  }
  tally.is_won =
      tally.is_unanimous || (is_trusted(candidate_name) && is_quorum(members, is_trusted));
  return tally;
}

bool is_log_current(EntryId last_entry, EntryId other_entry) {
  return std::pair(last_entry.term, last_entry.index) >=
         std::pair(other_entry.term, other_entry.index);
}

}  // namespace waybill::replication
