#pragma once

// The accumulators that have named arguments: $firstN, $lastN, $minN, $maxN, $top, $topN, $bottom,
// $bottomN, $median and $percentile. Those without `sortBy` are also operators on an array.

#include <functional>
#include <optional>

#include "query/aggregation/accumulator.h"
#include "query/expression/expression.h"

namespace waybill::query {

struct AccumulatorCall {
  // Receives the group's `_id`.
  std::function<Result<std::unique_ptr<Accumulator>>(ValueView)> make_accumulator;
  Expression input;
};

// Returns nullopt if `name` is none of these accumulators.
Result<std::optional<AccumulatorCall>> parse_selection(std::string_view name, ValueView operand,
                                                       const QueryContext& context);

}  // namespace waybill::query
