#include "replication/membership.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace waybill::replication {
namespace {

Status check_non_voting_addition(const ReplicaSet& members, const ChangeMembersRequest& request) {
  if (get_cluster_version(members) < ClusterVersion::release_0_3) {
    return make_error(ErrorCode::illegal_operation,
                      "a non-voting member requires 'waybill cluster finalize-upgrade'");
  }
  if (find_member(members, request.added().name()) != nullptr) return {};
  if (count_voters(members) != expected_voter_count) {
    return make_error(ErrorCode::invalid_replica_set_config, "{} has {} voters; first {}",
                      members.name(), count_voters(members), describe_voter_repair(members));
  }
  if (!request.removed_name().empty() ||
      count_non_voting_members(members) >= max_non_voting_count) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "{} can have {} non-voting member; remove the other with 'remove-member'",
                      members.name(), max_non_voting_count);
  }
  return {};
}

}  // namespace

const Member* find_member(const ReplicaSet& replica_set, const std::string& name) {
  for (const Member& member : replica_set.members()) {
    if (member.name() == name) return &member;
  }
  return nullptr;
}

bool is_voter(const ReplicaSet& replica_set, const std::string& name) {
  const Member* member = find_member(replica_set, name);
  return member != nullptr && !member->is_learner();
}

std::uint64_t get_disk_epoch(const ReplicaSet& replica_set, const std::string& name) {
  const Member* member = find_member(replica_set, name);
  return member == nullptr ? 0 : member->disk_epoch();
}

void set_disk_epoch(ReplicaSet& replica_set, const std::string& name, std::uint64_t disk_epoch) {
  for (Member& member : *replica_set.mutable_members()) {
    if (member.name() == name) member.set_disk_epoch(disk_epoch);
  }
}

std::size_t count_voters(const ReplicaSet& replica_set) {
  return std::count_if(replica_set.members().begin(), replica_set.members().end(),
                       [](const Member& member) { return !member.is_learner(); });
}

int count_non_voting_members(const ReplicaSet& replica_set) {
  return static_cast<int>(std::ranges::count_if(replica_set.members(), &Member::is_non_voting));
}

bool is_removed(const ReplicaSet& replica_set, const std::string& name) {
  return std::ranges::count(replica_set.removed_names(), name) > 0;
}

bool is_retained(const ReplicaSet& replica_set, const std::string& name) {
  return std::ranges::count(replica_set.retained_names(), name) > 0;
}

bool is_quorum(const ReplicaSet& replica_set,
               absl::FunctionRef<bool(const std::string& name)> is_included) {
  const std::size_t count = std::ranges::count_if(replica_set.members(), [&](const Member& member) {
    return !member.is_learner() && is_included(member.name());
  });
  return count > count_voters(replica_set) / 2 ||
         (!replica_set.retained_names().empty() &&
          std::ranges::all_of(replica_set.retained_names(), is_included));
}

bool has_current_log(const MemberStatus& member, const MemberStatus& other) {
  if (!member.has_last_term() || !other.has_last_term())
    return member.last_time() >= other.last_time();
  return std::pair(member.last_term(), member.last_index()) >=
         std::pair(other.last_term(), other.last_index());
}

std::string describe_voter_repair(const ReplicaSet& replica_set) {
  if (count_voters(replica_set) < expected_voter_count) {
    return fmt::format("add one with 'replace-member {} --with NAME=HOST:PORT'",
                       replica_set.name());
  }
  const Member& successor = *std::ranges::find(replica_set.members() | std::views::reverse, false,
                                               &Member::is_non_voting);
  return fmt::format("finish the replacement with 'replace-member NAME --with {}={}'",
                     successor.name(), successor.address());
}

ReplicaSet merge_members(const ReplicaSet& logged, const ReplicaSet& newer) {
  ReplicaSet merged = logged;
  merged.set_version(newer.version());
  merged.clear_retained_names();
  *merged.mutable_members() = newer.members();
  for (Member& member : *merged.mutable_members()) {
    const Member* known = find_member(logged, member.name());
    if (known != nullptr) member.set_address(known->address());
    member.set_disk_epoch(get_disk_epoch(logged, member.name()));
  }
  for (const Member& member : logged.members()) {
    if (find_member(newer, member.name()) == nullptr) merged.add_removed_names(member.name());
  }
  return merged;
}

std::string encode_first_membership(Runtime& runtime, ReplicaSet members) {
  while (members.id() == 0) members.set_id(runtime.generate_random());
  return members.SerializeAsString();
}

Status check_member_change(const ReplicaSet& members, const ChangeMembersRequest& request) {
  const std::string& added_name = request.added().name();
  const std::string& removed_name = request.removed_name();
  const Member* existing = find_member(members, added_name);
  if (existing != nullptr && existing->address() != request.added().address()) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "{} is already a member at {}; a member at a new address needs a new name",
                      existing->name(), existing->address());
  }
  if (existing != nullptr && existing->is_non_voting() != request.added().is_non_voting()) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "{} is already a {} member; the new member needs a new name",
                      existing->name(), existing->is_non_voting() ? "non-voting" : "voting");
  }
  if (request.added().is_non_voting()) return check_non_voting_addition(members, request);
  if (!removed_name.empty() && find_member(members, removed_name) == nullptr &&
      members.recorded_version() == members.version() && !is_removed(members, removed_name)) {
    return make_error(ErrorCode::node_not_found, "'{}' is not a member of {}", removed_name,
                      members.name());
  }
  const bool adds_voter = request.has_added() && !is_voter(members, added_name);
  const bool removes_voter = is_voter(members, removed_name);
  const std::size_t voter_count = count_voters(members);
  const std::size_t final_count = voter_count + (adds_voter ? 1 : 0) - (removes_voter ? 1 : 0);
  if (!(adds_voter && final_count > expected_voter_count) &&
      !(removes_voter && final_count < expected_voter_count)) {
    return {};
  }
  std::string advice =
      adds_voter ? "name a voter to replace" : "the successor must be a new member";
  if (voter_count != expected_voter_count) advice = "first " + describe_voter_repair(members);
  return make_error(ErrorCode::invalid_replica_set_config,
                    "{} would have {} voters, but needs {}; {}", members.name(), final_count,
                    expected_voter_count, advice);
}

Status validate_replica_set(const ReplicaSet& replica_set) {
  const int non_voting_count = count_non_voting_members(replica_set);
  if (count_voters(replica_set) == 0 || non_voting_count > max_non_voting_count ||
      replica_set.members_size() - non_voting_count > max_member_count) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "replica set {} would have {} members, {} of them voters; it needs at least "
                      "1 voter and at most {} members",
                      replica_set.name(), replica_set.members_size(), count_voters(replica_set),
                      max_member_count);
  }
  std::set<std::string_view> names;
  std::set<std::string_view> addresses;
  for (const Member& member : replica_set.members()) {
    if (member.name().empty() || member.address().empty() || !names.insert(member.name()).second ||
        !addresses.insert(member.address()).second) {
      return make_error(ErrorCode::invalid_replica_set_config,
                        "member '{}' at '{}' of replica set {} needs its own name and address",
                        member.name(), member.address(), replica_set.name());
    }
  }
  return {};
}

}  // namespace waybill::replication
