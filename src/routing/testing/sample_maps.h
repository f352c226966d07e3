#pragma once

#include <cstdint>

#include "routing/routing_delta.h"

namespace waybill::routing {

inline void add_sample_shard_version(RoutingDelta& delta, std::uint32_t shard_id) {
  ShardVersionRecord& record = *delta.add_shard_versions();
  record.set_shard_id(shard_id);
  record.set_shard_version(delta.to_version());
}

// Three ranges, divided at "g" and "p". Shard 2 owns the middle one and shard 1 the others.
inline RoutingDelta make_sample_full_map(std::uint64_t incarnation, std::uint64_t version) {
  RoutingDelta map;
  map.set_incarnation(incarnation);
  map.set_to_version(version);
  map.mutable_metadata()->set_incarnation(incarnation);
  append_range(map, {document::key_space_min, "g", ShardId{1}, RoutingVersion{version}});
  append_range(map, {"g", "p", ShardId{2}, RoutingVersion{version}});
  append_range(map, {"p", document::key_space_max, ShardId{1}, RoutingVersion{version}});
  add_sample_shard_version(map, 1);
  add_sample_shard_version(map, 2);
  return map;
}

// Moves the middle range of the sample map to shard 3.
inline RoutingDelta make_sample_move(std::uint64_t incarnation, std::uint64_t from_version,
                                     std::uint64_t to_version) {
  RoutingDelta delta;
  delta.set_incarnation(incarnation);
  delta.set_from_version(from_version);
  delta.set_to_version(to_version);
  append_range(delta, {"g", "p", ShardId{3}, RoutingVersion{to_version}});
  add_sample_shard_version(delta, 2);
  add_sample_shard_version(delta, 3);
  return delta;
}

}  // namespace waybill::routing
