#pragma once

#include "config/context.h"
#include "config/reconciliation/shard_steps.h"

namespace waybill::config {

// Fails with illegal_operation until the upgrade is finalized, because a member of release 0.2.0
// would serve a lost range.
Status check_lost_ranges_enabled(const Context& context);

// Sends `step` to a shard of the catalog, which must have accepted the catalog's history. An index
// build or a re-keying may still run when it succeeds.
Task<Status> send_step(const Context& context, ShardId shard, const ShardStep& step);

// The same for a set that the catalog does not name.
Task<Status> send_step(const Context& context, replication::ReplicaSetClient& set,
                       const ShardStep& step);

}  // namespace waybill::config
