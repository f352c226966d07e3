#pragma once

#include "messages/shard_administration.pb.h"
#include "shard/shard_context.h"

namespace waybill::shard {

Task<Result<replication::ReplicaSet>> claim_shard(ShardContext& context,
                                                  const messages::ClaimShardRequest& request);

}  // namespace waybill::shard
