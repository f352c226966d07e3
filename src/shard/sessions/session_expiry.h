#pragma once

#include "shard/shard_context.h"

namespace waybill::shard {

// The primary's task that advances logged time, seals and removes old marks, and removes the retry
// records that no mark refers to. It never returns.
Task<> run_session_expiry(ShardContext& context);

}  // namespace waybill::shard
