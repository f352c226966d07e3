#pragma once

#include "checker/isolation/transaction_history.h"
#include "checker/promises.h"

namespace waybill::checker {

// Returns no violation exactly if `history` has no AnomalyType, and otherwise one per type that
// it finds; of overlapping cycles it may find only the shortest. It accepts write skew, and a
// snapshot that includes only the later of two independent commits, if both overlap it in time.
// A lost append shows only if its key is read later, so a history should end by reading every key.
// Takes O(n log n) time for n recorded events. Fails if `history` is malformed.
Result<Violations> check_isolation(const TransactionHistory& history);

}  // namespace waybill::checker
