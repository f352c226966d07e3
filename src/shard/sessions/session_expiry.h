#pragma once

#include "shard/state/contexts.h"

namespace waybill::shard {

// The primary's task that advances logged time, seals and removes old marks, and removes the retry
// records that no mark refers to. It never returns.
Task<> run_session_expiry(LogContext& context);

}  // namespace waybill::shard
