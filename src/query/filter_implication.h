#pragma once

#include <cstddef>

namespace waybill::query {

struct MatchNode;

// The time to find the bounds of a predicate, in match steps.
std::size_t count_bounds_steps(const MatchNode& predicate);

// True if every document that matches `premise` certainly matches `conclusion`. The search is
// exponential in the depth of both, so it returns false once the budget is exhausted.
bool implies(const MatchNode& premise, const MatchNode& conclusion);

}  // namespace waybill::query
