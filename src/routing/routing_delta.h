#pragma once

#include <string>

#include "base/identifiers.h"
#include "base/result.h"
#include "routing/routing.pb.h"
#include "routing/routing_table.h"

namespace waybill::routing {

// Appends `range` to `delta`. Ranges must be appended in key order.
void append_range(RoutingDelta& delta, const RangeView& range);

// Returns range `index` of a valid run.
RangeView get_range(const RangeRun& run, int index);

// Returns protocol_error unless the runs of `delta` are well-formed, ordered and disjoint.
Status validate_delta(const RoutingDelta& delta);

// Returns the part of the valid `delta` that a table at `version` lacks.
// Requires version >= delta.from_version().
RoutingDelta trim_delta(const RoutingDelta& delta, RoutingVersion version);

// Returns Error::detail for a request refused because its shard version is below `shard_version`.
// It carries the part of `recent_changes` (committed; may be empty) that follows
// `request_version`, the request's routing version, if that part has no gap.
std::string encode_stale_routing_detail(ShardVersion shard_version, RoutingVersion request_version,
                                        const RoutingDelta& recent_changes);

// Returns Error::detail for a request refused because its incarnation has a tombstone.
std::string encode_dropped_detail();

}  // namespace waybill::routing
