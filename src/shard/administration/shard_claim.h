#pragma once

#include "messages/shard_administration.pb.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

Task<Result<replication::ReplicaSet>> claim_shard(LogContext& context,
                                                  const messages::ClaimShardRequest& request);

// Fails if `config_set_id` is not zero, and another config service has claimed the shard.
Status check_config_set_id(const LogContext& context, std::uint64_t config_set_id);

// The caller stops the running schema changes if the request names a new config service.
Task<Result<messages::ShardCatalog>> read_catalog(LogContext& context,
                                                  const messages::ReadCatalogRequest& request);

// Fails with wrong_peer if this set has a successor, so that a router asks for the shards again.
Status check_not_retired(const LogContext& context);

// Describes the applied catalog, without shard_list and former_names.
messages::ShardCatalog describe_catalog(const LogContext& context,
                                        const messages::ReadCatalogRequest& request = {});

}  // namespace waybill::shard
