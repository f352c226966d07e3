#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/cluster_version.h"
#include "base/result.h"
#include "replication/administration.pb.h"
#include "rpc/method.h"
#include "runtime/runtime.h"

namespace waybill::replication {

// Three voters, and a fourth while one is replaced. With more, a quorum that confirms the primary
// to a recovering member could exclude a candidate that holds that member's forgotten vote.
inline constexpr int max_member_count = 4;
// In addition to those.
inline constexpr int max_non_voting_count = 1;

inline constexpr std::size_t expected_voter_count = 3;

// Returns null if `name` is not a member.
const Member* find_member(const ReplicaSet& replica_set, const std::string& name);
bool is_voter(const ReplicaSet& replica_set, const std::string& name);
// Returns zero if `name` is not a member.
std::uint64_t get_disk_epoch(const ReplicaSet& replica_set, const std::string& name);
void set_disk_epoch(ReplicaSet& replica_set, const std::string& name, std::uint64_t disk_epoch);
std::size_t count_voters(const ReplicaSet& replica_set);
int count_non_voting_members(const ReplicaSet& replica_set);
// True for the learner of a replacement.
inline bool is_joining(const Member& member) {
  return member.is_learner() && !member.is_non_voting();
}

inline ClusterVersion get_cluster_version(const ReplicaSet& replica_set) {
  return ClusterVersion{replica_set.cluster_version()};
}

bool is_removed(const ReplicaSet& replica_set, const std::string& name);
bool is_retained(const ReplicaSet& replica_set, const std::string& name);
// False if removed_names is empty although members have changed.
inline bool records_removals(const ReplicaSet& replica_set) {
  return replica_set.version() == 0 || !replica_set.removed_names().empty();
}

// force-members raises the version to the next multiple of this, above every change that the lost
// members may have committed.
inline constexpr std::uint64_t generation_version_step = std::uint64_t{1} << 32;
inline std::uint64_t get_generation(const ReplicaSet& replica_set) {
  return replica_set.version() / generation_version_step;
}

// Only an operator's consent to a loss is missing for the member's election.
inline bool awaits_consent(const MemberStatus& status) {
  return status.lost_index() > 0 || !status.lost_member_names().empty() ||
         status.lacks_witnessed_entry();
}

// True if the log of `member` ends no earlier than that of `other`. Times cannot show that, because
// a deposed primary appends late entries, but a member before release 0.4 reports no term.
bool has_current_log(const MemberStatus& member, const MemberStatus& other);

// Returns what an operator must do about a set that does not have expected_voter_count voters.
std::string describe_voter_repair(const ReplicaSet& replica_set);

// Returns the members and the version of `newer`, with the addresses and disk epochs of `logged`.
ReplicaSet merge_members(const ReplicaSet& logged, const ReplicaSet& newer);

// True if the members for which `is_included` holds are a majority of the voters, or include all
// retained_names.
bool is_quorum(const ReplicaSet& replica_set,
               absl::FunctionRef<bool(const std::string& name)> is_included);

inline rpc::Peer to_peer(const Member& member) { return {member.name(), member.address()}; }

// Returns `members` as the payload of a term's first entry. Assigns the set's identifier if no
// earlier entry has one.
std::string encode_first_membership(Runtime& runtime, ReplicaSet members);

// Refuses a request that would not leave three voters. Only a set with fewer may grow toward that.
Status check_member_change(const ReplicaSet& members, const ChangeMembersRequest& request);

// Requires at least one voter, no more members than the limits, and unique names and addresses.
Status validate_replica_set(const ReplicaSet& replica_set);

}  // namespace waybill::replication
