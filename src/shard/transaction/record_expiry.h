#pragma once

#include "shard/state/contexts.h"

namespace waybill::shard {

// The primary's task that removes the decisions that no client asks for any more, and the
// LateCommit records of trimmed entries. It logs how far it got, so a wrong clock causes errors and
// no wrong answers. It never returns.
Task<> run_transaction_record_expiry(LogContext& context);

}  // namespace waybill::shard
