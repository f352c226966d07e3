#pragma once

#include "messages/shard_administration.pb.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

Task<Result<replication::ReplicaSet>> claim_shard(LogContext& context,
                                                  const messages::ClaimShardRequest& request);

}  // namespace waybill::shard
