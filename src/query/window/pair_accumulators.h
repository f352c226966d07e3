#pragma once

// The window functions whose input is an array of two values.

#include <memory>

#include "query/aggregation/accumulator.h"

namespace waybill::query {

// Ignores any other input than two numbers.
std::unique_ptr<Accumulator> make_covariance_accumulator(bool is_sample);

// Its inputs are [x, y] in the order of x. That is a date if `unit_ms` is a number, and a number if
// `unit_ms` is missing.
std::unique_ptr<Accumulator> make_integral_accumulator(ValueView unit_ms);

// Returns a date as its milliseconds, and a number as it is.
Value convert_date_to_number(ValueView value);
// These take numbers, and return a decimal if either is one.
Value subtract_numbers(ValueView left, ValueView right);
Value divide_numbers(ValueView left, ValueView right);

}  // namespace waybill::query
