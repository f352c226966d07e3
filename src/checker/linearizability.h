#pragma once

#include <span>

#include "checker/history.h"

namespace waybill::checker {

// Searches for a sequential order of one document's operations that explains every result and
// respects real time (Wing and Gong's algorithm with memoization). The document starts absent.
// A follower read may take effect up to `max_follower_lag` before its start, but not before its
// session's previous operation.
//
// Returns null if an order exists, otherwise the first operation that no order can include.
const Operation* find_unlinearizable_operation(std::span<const Operation* const> operations,
                                               Duration max_follower_lag);

}  // namespace waybill::checker
