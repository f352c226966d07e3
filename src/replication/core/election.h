#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/core/types.h"

namespace waybill::replication {

// The replies to one request for votes, by voter, with the candidate's own.
using Votes = std::map<std::string, VoteReply>;

struct Tally {
  // Either a quorum of members that are not recovering granted their votes, or is_unanimous.
  bool is_won = false;
  // Every voter granted its vote in a term above its own, and no loss awaits an operator's consent.
  bool is_unanimous = false;
  // No quorum of the granted votes is from disks that are known to hold what they acknowledged.
  bool may_lose_entries = false;
  // In addition, this is no plain power cut: a quorum's disks lack a committed entry, or trust-disk
  // was used.
  bool is_lossy = false;
  // If only restart markers prevent a unanimous win: an index that the set has acknowledged and the
  // candidate lacks. Otherwise zero.
  LogIndex lost_index = 0;
  // If only they prevent a unanimous win: a quorum of voters whose disks are lost, and that may
  // have acknowledged entries that the candidate lacks.
  std::vector<std::string> lost_member_names;
  // Those of them whose only sign of a loss is damage at the end of their logs.
  std::vector<std::string> damaged_tail_member_names;
  // A unanimous win is prevented, because a voter has CommitEvidence of an entry that the candidate
  // lacks.
  bool lacks_witnessed_entry = false;

  bool awaits_consent() const {
    return lost_index > 0 || !lost_member_names.empty() || lacks_witnessed_entry;
  }
};

// members.id() is zero unless the candidate knows that the set has committed an entry.
Tally count_votes(const ReplicaSet& members, const std::string& candidate_name,
                  const LogPosition& last_position, const Votes& votes);

// True if a log that ends with `last_entry` holds every entry that one with `other_entry` may have
// committed.
bool is_log_current(EntryId last_entry, EntryId other_entry);

}  // namespace waybill::replication
