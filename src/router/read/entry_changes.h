#pragma once

#include "router/dispatch/shard_partitioner.h"
#include "runtime/task.h"

namespace waybill::router {

struct Context;

// Sets position.entry_changes for the keys in `intervals`, from the log of every shard that can
// have owned one of them between `shard_version`, at which the last batch was read, and `table` as
// it is when the task starts. Fails with query_plan_killed if a log lacks the changes or they are
// too many.
Task<Status> fetch_entry_changes(Context& context, const routing::RoutingTable& table,
                                 ShardVersion shard_version, const IntervalSet& intervals,
                                 messages::ScanPosition& position);

}  // namespace waybill::router
