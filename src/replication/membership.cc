#include "replication/membership.h"

#include <algorithm>
#include <set>

namespace waybill::replication {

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

bool is_removed(const ReplicaSet& replica_set, const std::string& name) {
  return std::ranges::count(replica_set.removed_names(), name) > 0;
}

ReplicaSet merge_members(const ReplicaSet& logged, const ReplicaSet& newer) {
  ReplicaSet merged = logged;
  merged.set_version(newer.version());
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

Status validate_replica_set(const ReplicaSet& replica_set) {
  if (count_voters(replica_set) == 0 || replica_set.members_size() > max_member_count) {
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
