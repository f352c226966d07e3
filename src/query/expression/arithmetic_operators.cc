#include <algorithm>
#include <cmath>

#include "document/compare.h"
#include "query/aggregation/accumulator.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

using document::Decimal;

bool is_decimal(ValueView value) { return value.type() == BsonType::decimal128; }
bool is_date(ValueView value) { return value.type() == BsonType::date; }

// Returns `number` rounded to whole milliseconds.
Result<std::int64_t> round_to_milliseconds(ValueView number) {
  Value rounded(number);
  if (number.type() == BsonType::float64)
    rounded = Value::make_double(std::round(number.as_double()));
  if (is_decimal(number)) {
    rounded = Decimal::from_number(number).quantize(0, Decimal::Rounding::ties_to_even).to_value();
  }
  if (const auto milliseconds = truncate_to_int64(rounded)) return *milliseconds;
  return make_error(ErrorCode::overflow, "date overflow");
}

Result<Value> shift_date(ArithmeticOperation operation, std::int64_t date, std::int64_t offset) {
  const auto result =
      compute_exactly(operation, Value::make_int64(date), Value::make_int64(offset));
  if (!result) return make_error(ErrorCode::overflow, "date overflow");
  return Value::make_date(result->view().as_int64());
}

// A result of int32 operands is an int32 if it fits, even if a partial result did not.
Value narrow_result(const Arguments& arguments, Value result) {
  const auto is_int32 = [](ValueView value) { return value.type() == BsonType::int32; };
  if (!result.view().is_integer() || !std::ranges::all_of(arguments, is_int32)) return result;
  return Value::make_integer(result.view().to_int64());
}

Result<Value> compute_add(const Arguments& arguments) {
  Value sum = Value::make_int32(0);
  for (const ValueView value : arguments) {
    if (value.is_nullish()) return Value::make_null();
    if (!value.is_number() && !is_date(value))
      return arguments.make_argument_error(14, "numbers or dates", value);
    if (is_date(value) && is_date(sum))
      return arguments.make_argument_error(16612, "at most one date", value);
    if (!is_date(value) && !is_date(sum)) {
      sum = compute_widening(ArithmeticOperation::add, sum, value);
      continue;
    }
    const std::int64_t date = (is_date(value) ? value : sum.view()).as_date();
    ASSIGN_OR_RETURN(const auto offset, round_to_milliseconds(is_date(value) ? sum.view() : value));
    ASSIGN_OR_RETURN(sum, shift_date(ArithmeticOperation::add, date, offset));
  }
  return narrow_result(arguments, std::move(sum));
}

Result<Value> compute_subtract(const Arguments& arguments) {
  const ValueView left = arguments[0];
  const ValueView right = arguments[1];
  if (arguments.has_nullish()) return Value::make_null();
  if (left.is_number() && right.is_number()) {
    return compute_widening(ArithmeticOperation::subtract, left, right);
  }
  if (!is_date(left) || (!is_date(right) && !right.is_number())) {
    return arguments.make_argument_error(14, "numbers or dates",
                                         left.is_number() || is_date(left) ? right : left);
  }
  ASSIGN_OR_RETURN(const std::int64_t offset,
                   is_date(right) ? right.as_date() : round_to_milliseconds(right));
  ASSIGN_OR_RETURN(const Value date,
                   shift_date(ArithmeticOperation::subtract, left.as_date(), offset));
  return is_date(right) ? Value::make_int64(date.view().as_date()) : date;
}

Result<Value> compute_multiply(const Arguments& arguments) {
  Value product = Value::make_int32(1);
  double double_product = 1;
  for (const ValueView value : arguments) {
    if (value.is_nullish()) return Value::make_null();
    if (!value.is_number()) return arguments.make_argument_error(14, "numbers", value);
    product = compute_widening(ArithmeticOperation::multiply, product, value);
    double_product *= value.to_double();
    if (product.view().type() == BsonType::float64) product = Value::make_double(double_product);
  }
  return narrow_result(arguments, std::move(product));
}

// Checks the operands of $divide and $mod.
Status check_division(const Arguments& arguments, int type_code, int zero_code) {
  for (const ValueView value : arguments) {
    if (!value.is_number()) return arguments.make_argument_error(type_code, "numbers", value);
  }
  if (arguments[1].is_truthy()) return {};
  return arguments.make_argument_error(zero_code, "a divisor other than zero", arguments[1]);
}

Result<Value> compute_divide(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  RETURN_IF_ERROR(check_division(arguments, 14, 2));
  if (is_decimal(arguments[0]) || is_decimal(arguments[1])) {
    return (Decimal::from_number(arguments[0]) / Decimal::from_number(arguments[1])).to_value();
  }
  return Value::make_double(arguments[0].to_double() / arguments[1].to_double());
}

Result<Value> compute_modulo(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  const ValueView left = arguments[0];
  const ValueView right = arguments[1];
  // A divisor that is a double but equals an int32 does not widen the result.
  const bool is_whole_double = right.type() == BsonType::float64 && to_exact_int32(right);
  const BsonType type =
      get_wider_type(left.type(), is_whole_double ? BsonType::int32 : right.type());
  RETURN_IF_ERROR(check_division(arguments, 16611, type == BsonType::decimal128 ? 5733415 : 16610));
  if (type == BsonType::decimal128) {
    return (Decimal::from_number(left) % Decimal::from_number(right)).to_value();
  }
  if (type == BsonType::float64) {
    return Value::make_double(std::fmod(left.to_double(), right.to_double()));
  }
  return make_integer_of_type(type,
                              right.to_int64() == -1 ? 0 : left.to_int64() % right.to_int64());
}

template <Result<Value> (*compute)(const Arguments&)>
Result<Value> compute_on_number(const Arguments& arguments) {
  if (arguments[0].is_nullish()) return Value::make_null();
  if (!arguments[0].is_number())
    return arguments.make_argument_error(28765, "a number", arguments[0]);
  return compute(arguments);
}

Result<Value> compute_absolute(const Arguments& arguments) {
  const ValueView number = arguments[0];
  if (is_decimal(number)) return Decimal::from_number(number).get_absolute().to_value();
  if (!number.is_integer()) return Value::make_double(std::abs(number.as_double()));
  if (number.to_int64() == std::numeric_limits<std::int64_t>::min()) {
    return arguments.make_argument_error(28680, "a number above the minimum long", number);
  }
  return make_integer_of_type(number.type(), std::abs(number.to_int64()));
}

template <Decimal::Rounding rounding>
Result<Value> compute_integer_bound(const Arguments& arguments) {
  const ValueView number = arguments[0];
  if (number.is_integer()) return Value(number);
  if (is_decimal(number)) return Decimal::from_number(number).quantize(0, rounding).to_value();
  return Value::make_double(rounding == Decimal::Rounding::up ? std::ceil(number.as_double())
                                                              : std::floor(number.as_double()));
}

Result<Value> compute_square_root(const Arguments& arguments) {
  const ValueView number = arguments[0];
  if (number.to_double() < 0)
    return arguments.make_argument_error(28714, "a non-negative number", number);
  if (is_decimal(number)) return Decimal::from_number(number).get_square_root().to_value();
  return Value::make_double(std::sqrt(number.to_double()));
}

Result<int> get_rounding_precision(const Arguments& arguments) {
  if (arguments.size() == 1) return 0;
  if (!arguments[1].is_number())
    return arguments.make_argument_error(16004, "a numeric precision", arguments[1]);
  if (!is_decimal(arguments[1]) && !truncate_to_int64(arguments[1]))
    return arguments.make_argument_error(31109, "a finite precision", arguments[1]);
  const std::optional<std::int32_t> precision = to_exact_int32(arguments[1]);
  if (!precision)
    return arguments.make_argument_error(51082, "an integral precision", arguments[1]);
  if (*precision >= -20 && *precision <= 100) return *precision;
  return arguments.make_argument_error(51083, "a precision in [-20, 100]", arguments[1]);
}

template <Decimal::Rounding rounding>
Result<Value> compute_rounded(const Arguments& arguments) {
  const ValueView number = arguments[0];
  if (!number.is_number() && !number.is_nullish())
    return arguments.make_argument_error(51081, "a number", number);
  if (arguments.has_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const int precision, get_rounding_precision(arguments));
  if (number.is_integer() && precision >= 0) return Value(number);
  const Decimal exact = number.type() == BsonType::float64
                            ? Decimal::from_double(number.as_double())
                            : Decimal::from_number(number);
  Decimal rounded = exact.quantize(-precision, rounding);
  // A number that would need more than 34 digits is only padded with zeros.
  if (rounded.is_nan()) rounded = exact + Decimal({false, 0, -precision});
  if (is_decimal(number)) return rounded.to_value();
  if (!number.is_integer()) return Value::make_double(rounded.to_double());
  if (const auto integer = rounded.to_int64()) return make_integer_of_type(number.type(), *integer);
  return arguments.make_argument_error(51080, "a result in the range of a long", number);
}

std::optional<std::int64_t> raise_integer(std::int64_t base, std::int64_t exponent) {
  if (base == 1 || exponent == 0) return 1;
  if (base == -1) return exponent % 2 == 0 ? 1 : -1;
  if (exponent < 0) return std::nullopt;
  std::int64_t power = base;
  while (--exponent > 0 && power != 0) {
    if (__builtin_mul_overflow(power, base, &power)) return std::nullopt;
  }
  return power;
}

Result<Value> compute_power(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  const ValueView base = arguments[0];
  const ValueView exponent = arguments[1];
  if (!base.is_number()) return arguments.make_argument_error(28762, "a numeric base", base);
  if (!exponent.is_number())
    return arguments.make_argument_error(28763, "a numeric exponent", exponent);
  if (base.to_double() == 0 && exponent.to_double() < 0) {
    return arguments.make_argument_error(28764, "a non-negative exponent for the base 0", exponent);
  }
  const BsonType type = get_wider_type(base.type(), exponent.type());
  if (type == BsonType::decimal128) {
    return Decimal::from_number(base).raise_to_power(Decimal::from_number(exponent)).to_value();
  }
  if (type != BsonType::float64) {
    const auto power = raise_integer(base.to_int64(), exponent.to_int64());
    if (power) return make_integer_of_type(type, *power);
  }
  return Value::make_double(std::pow(base.to_double(), exponent.to_double()));
}

// Visits the arguments, or the elements of the only argument if it is an array.
void visit_terms(const Arguments& arguments, const auto& visit) {
  if (arguments.size() == 1 && arguments[0].is_array()) {
    for (const Field& element : arguments[0].as_document()) visit(element.value);
  } else {
    for (const ValueView value : arguments) visit(value);
  }
}

template <Value (NumberSum::*get_result)() const>
Result<Value> compute_total(const Arguments& arguments) {
  NumberSum sum;
  visit_terms(arguments, [&](ValueView value) { sum.add_value(value); });
  return (sum.*get_result)();
}

template <int replacing_order>
Result<Value> compute_extreme(const Arguments& arguments) {
  ValueView extreme = document::null_value;
  visit_terms(arguments, [&](ValueView value) {
    if (value.is_nullish()) return;
    if (extreme.is_null() ||
        document::compare_values(value, extreme, arguments.get_collation()) == replacing_order) {
      extreme = value;
    }
  });
  return Value(extreme);
}

Result<Value> compute_deviation(const Arguments& arguments) {
  const std::unique_ptr<Accumulator> deviation =
      find_accumulator(arguments.get_operator_name())(arguments.get_collation());
  // It ignores what is not a number, so it cannot fail.
  visit_terms(arguments, [&](ValueView value) { std::ignore = deviation->add_value(value); });
  return deviation->get_result();
}

constexpr auto operators = std::to_array<Operator>({
    define_operator("$add", compute_add, 0, Operator::any_count),
    define_operator("$subtract", compute_subtract, 2, 2),
    define_operator("$multiply", compute_multiply, 0, Operator::any_count),
    define_operator("$divide", compute_divide, 2, 2),
    define_operator("$mod", compute_modulo, 2, 2),
    define_operator("$abs", compute_on_number<compute_absolute>, 1, 1),
    define_operator("$ceil", compute_on_number<compute_integer_bound<Decimal::Rounding::up>>, 1, 1),
    define_operator("$floor", compute_on_number<compute_integer_bound<Decimal::Rounding::down>>, 1,
                    1),
    define_operator("$sqrt", compute_on_number<compute_square_root>, 1, 1),
    define_operator("$round", compute_rounded<Decimal::Rounding::ties_to_even>, 1, 2),
    define_operator("$trunc", compute_rounded<Decimal::Rounding::toward_zero>, 1, 2),
    define_operator("$pow", compute_power, 2, 2),
    define_operator("$sum", compute_total<&NumberSum::get_sum>, 0, Operator::any_count),
    define_operator("$avg", compute_total<&NumberSum::get_average>, 0, Operator::any_count),
    define_operator("$stdDevPop", compute_deviation, 0, Operator::any_count),
    define_operator("$stdDevSamp", compute_deviation, 0, Operator::any_count),
    define_operator("$min", compute_extreme<-1>, 0, Operator::any_count),
    define_operator("$max", compute_extreme<1>, 0, Operator::any_count),
});

}  // namespace

std::span<const Operator> get_arithmetic_operators() { return operators; }

}  // namespace waybill::query
