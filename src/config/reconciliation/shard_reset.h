#pragma once

// The replacement of a shard's lost replica set with an empty one.

#include "config/commands/command_runner.h"
#include "config/context.h"

namespace waybill::config {

// Serves an AddShardRequest with accepts_data_loss. `set` has the request's members. Changes
// nothing if they hold data, or if the registered set has a primary. A repetition continues the
// steps.
Task<Result<messages::ShardRecord>> reset_shard(const Context& context, CommandRunner& commands,
                                                const messages::AddShardRequest& request,
                                                replication::ReplicaSetClient& set);

// For the primary: calls each of ClusterRecord.unretired_sets until it has logged its retirement.
Task<> retire_lost_sets(const Context& context);

}  // namespace waybill::config
