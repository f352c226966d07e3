#pragma once

#include "config/context.h"

namespace waybill::config {

// Serves an AddShardRequest: the shard records this config service's identifier, and then the
// catalog records the shard's.
Task<Result<messages::ShardRecord>> register_shard(const Context& context,
                                                   const messages::AddShardRequest& request);

// The same exchange for a registered shard whose record has no identifier. Returns its membership.
Task<Result<replication::ReplicaSet>> claim_registered_shard(const Context& context, ShardId shard);

}  // namespace waybill::config
