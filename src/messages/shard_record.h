#pragma once

#include <string_view>

#include "messages/config.pb.h"
#include "replication/replica_set.pb.h"

namespace waybill::messages {

// In place of its config service's identifier, marks a set that reset-shard has replaced.
inline constexpr std::uint64_t retired_config_set_id = UINT64_MAX;

inline ShardMember make_member_record(const replication::Member& member) {
  ShardMember record;
  record.set_name(member.name());
  record.set_address(member.address());
  record.set_failure_domain(member.failure_domain());
  record.set_is_non_voting(member.is_non_voting());
  return record;
}

// Returns a record without an identifier.
inline ShardRecord make_shard_record(const replication::ReplicaSet& replica_set) {
  ShardRecord shard;
  shard.set_name(replica_set.name());
  shard.set_set_id(replica_set.id());
  shard.set_membership_version(replica_set.version());
  for (const replication::Member& member : replica_set.members())
    *shard.add_members() = make_member_record(member);
  return shard;
}

inline replication::ReplicaSet make_replica_set(const ShardRecord& shard) {
  replication::ReplicaSet replica_set;
  replica_set.set_name(shard.name());
  replica_set.set_id(shard.set_id());
  replica_set.set_version(shard.membership_version());
  for (const ShardMember& member : shard.members()) {
    replication::Member& added = *replica_set.add_members();
    added.set_name(member.name());
    added.set_address(member.address());
    added.set_failure_domain(member.failure_domain());
    added.set_is_non_voting(member.is_non_voting());
    added.set_is_learner(member.is_non_voting());
  }
  return replica_set;
}

// Returns AddShardRequest.min_shard_id. `list` is from a linearizable read.
inline std::uint32_t get_min_shard_id(const ListShardsReply& list, std::string_view name) {
  for (const ShardRecord& shard : list.shards()) {
    if (shard.name() == name) return shard.id();
  }
  return list.last_shard_id() + 1;
}

}  // namespace waybill::messages
