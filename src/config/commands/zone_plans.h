#pragma once

// Planners (see plan.h) for MongoDB's zones.

#include "config/commands/plan.h"

namespace waybill::config {

// Goal: the shard is in the zone, or is not.
Plan plan_shard_zone(const Catalog& catalog, const messages::ChangeShardZoneRequest& request);

// Goal: `range` is a zone range of the collection. If it has no zone: no range has its bounds.
Plan plan_zone_range(const Catalog& catalog, const Collection& collection,
                     const messages::ZoneRange& range);

// Fails with zone_still_in_use if a range of `zone` would have no shard left without `shard`.
Status require_other_zone_shard(const Catalog& catalog, const messages::ShardRecord& shard,
                                const std::string& zone);

bool is_in_zone(const messages::ShardRecord& shard, const std::string& zone);

}  // namespace waybill::config
