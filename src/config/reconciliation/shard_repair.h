#pragma once

#include "config/context.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// Compares a shard that may have lost log entries with the catalog, and sends it the next steps
// that it lacks. The shard repeats the request until there are none.
Task<Result<messages::ConfirmShardReply>> confirm_shard(
    const Context& context, const messages::ConfirmShardRequest& request);

// For a shard that is about to get lost ranges. See invalidate_global_indexes.
Task<Status> require_backfills(const Context& context, ShardId shard);

}  // namespace waybill::config
