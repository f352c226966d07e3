#pragma once

// The parsed form of $setWindowFields.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/aggregation/accumulator.h"
#include "query/expression/expression.h"
#include "query/sort.h"

namespace waybill::query {

// The documents of a partition from which the result for one of them is computed.
struct WindowBounds {
  bool is_range = false;
  // Each bound is an offset from the document's position, or a value, or neither if unbounded.
  std::optional<std::int64_t> lower_offset;
  std::optional<std::int64_t> upper_offset;
  // These give a document's bounds on the sorted field.
  std::optional<Expression> lower_value;
  std::optional<Expression> upper_value;
  // The sorted field of a range holds dates, and not numbers.
  bool has_unit = false;
};

struct WindowFunction {
  enum class Kind : std::uint8_t {
    // These have bounds.
    accumulation,
    derivative,
    // These depend only on the order of the partition.
    document_number,
    rank,
    dense_rank,
    shift,
    exponential_average,
    last_value,
    linear_fill,
  };
  // How an accumulator receives the documents of a window.
  enum class Feeding : std::uint8_t {
    // Their values, and the states of parts of the window.
    values_and_states,
    // Only their values, because a state is as large as its input.
    values,
    // Only states, because it reads other fields of the documents too.
    states,
  };

  std::string output_path;
  Kind kind = Kind::accumulation;
  Expression input;
  WindowBounds bounds;
  std::function<Result<std::unique_ptr<Accumulator>>(ValueView)> make_accumulator;
  Feeding feeding = Feeding::values_and_states;
  // $shift.
  std::int64_t offset = 0;
  // The default of $shift, the weight of $expMovingAvg, or the milliseconds in the unit of
  // $derivative.
  Value parameter;
};

struct WindowSpecification {
  static Result<WindowSpecification> parse(ValueView operand, const QueryContext& context);

  Collation collation;
  Expression partition;
  Sort sort;
  // The first field of `sort`, if there is one.
  Expression sorted_field;
  std::vector<WindowFunction> functions;
};

}  // namespace waybill::query
