#pragma once

// Arithmetic on BSON numbers. A result has the wider of its operands' types, in the order int32,
// int64, double, decimal; an int32 result that overflows becomes an int64.

#include <cstdint>
#include <optional>

#include "document/decimal.h"
#include "query/query_context.h"

namespace waybill::query {

enum class ArithmeticOperation : std::uint8_t { add, subtract, multiply };

BsonType get_wider_type(BsonType left, BsonType right);

// Returns nothing if the result overflows an int64.
std::optional<Value> compute_exactly(ArithmeticOperation operation, ValueView left,
                                     ValueView right);
// Returns a double if the result overflows an int64.
Value compute_widening(ArithmeticOperation operation, ValueView left, ValueView right);

// Returns `value` with the integer type `type`, or as an int64 if it does not fit.
inline Value make_integer_of_type(BsonType type, std::int64_t value) {
  return type == BsonType::int32 ? Value::make_integer(value) : Value::make_int64(value);
}

// Returns nothing unless `value` is a number whose integer part is in the range of int64.
std::optional<std::int64_t> truncate_to_int64(ValueView value);
// Converts a number that an option or an operand uses as an integer, as MongoDB does: a double is
// truncated, and a decimal is rounded to the nearest, ties to even. Saturates; NaN gives 0.
std::int64_t coerce_to_int64(ValueView number);
// Returns nothing unless `value` is a number that equals a 32-bit integer.
std::optional<std::int32_t> to_exact_int32(ValueView value);

// Returns the type that a name or a numeric code denotes in $type and $convert.
std::optional<BsonType> parse_type_operand(ValueView operand);

// A sum that is exact for integers and compensated for doubles, so that it hardly depends on the
// order of its terms.
class NumberSum {
 public:
  // Ignores a value that is not a number.
  void add_value(ValueView value);
  Value get_sum() const;
  // Returns null if there is no term.
  Value get_average() const;

  // Serializes the state, and adds the terms of such a state, which returns false if malformed.
  Value get_state() const;
  bool merge_state(ValueView state);

 private:
  __extension__ using Int128 = __int128;

  void add_double(double value);
  double get_binary_sum() const;
  document::Decimal get_decimal_sum() const;
  // Returns a copy whose integer terms are included in the double terms.
  NumberSum fold_integers() const;

  Int128 integer_sum_ = 0;
  document::Decimal decimal_sum_;
  double double_sum_ = 0;
  double double_error_ = 0;
  // The sum of infinities and NaNs.
  double special_sum_ = 0;
  std::int64_t term_count_ = 0;
  BsonType type_ = BsonType::int32;
};

}  // namespace waybill::query
