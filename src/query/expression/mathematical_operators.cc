// Logarithms, trigonometry and bitwise operators.

#include <cmath>
#include <functional>
#include <numbers>

#include "document/compare.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

using document::Decimal;
using Function = Decimal::Function;

constexpr int not_number_code = 28765;
constexpr int outside_domain_code = 50989;

bool is_decimal(ValueView value) { return value.type() == BsonType::decimal128; }

// A function of a decimal takes about as long as this many other operators.
Decimal apply_function(ValueView number, Function function) {
  constexpr std::int64_t step_count = 16;
  WorkBudget::get_remaining().expression_steps -= step_count;
  return Decimal::from_number(number).apply_function(function);
}

int compare_to_integer(ValueView number, std::int32_t integer) {
  return document::compare_values(number, Value::make_int32(integer));
}

// The numbers other than NaN that a function accepts.
struct Domain {
  bool (*contains)(ValueView number);
  std::string_view description;
};

constexpr Domain all_numbers{[](ValueView) { return true; }, "a number"};
constexpr Domain positive_numbers{
    [](ValueView number) { return compare_to_integer(number, 0) > 0; }, "a positive number"};
constexpr Domain numbers_from_one{
    [](ValueView number) { return compare_to_integer(number, 1) >= 0; }, "a number of at least 1"};
constexpr Domain finite_numbers{[](ValueView number) {
                                  return is_decimal(number)
                                             ? Decimal::from_number(number).is_finite()
                                             : std::isfinite(number.to_double());
                                },
                                "a finite number"};
constexpr Domain unit_interval{[](ValueView number) {
                                 return compare_to_integer(number, -1) >= 0 &&
                                        compare_to_integer(number, 1) <= 0;
                               },
                               "a number in [-1, 1]"};

Status check_domain(const Arguments& arguments, ValueView number, const Domain& domain, int code) {
  if (document::is_nan(number) || domain.contains(number)) return {};
  return arguments.make_argument_error(code, domain.description, number);
}

template <double (*compute)(double), Function function, const Domain& domain, int domain_code>
Result<Value> compute_function(const Arguments& arguments) {
  const ValueView number = arguments[0];
  if (number.is_nullish()) return Value::make_null();
  if (!number.is_number())
    return arguments.make_argument_error(not_number_code, "a number", number);
  RETURN_IF_ERROR(check_domain(arguments, number, domain, domain_code));
  // As in MongoDB, the logarithm of a decimal NaN is a double.
  if (is_decimal(number) && !(&domain == &positive_numbers && document::is_nan(number)))
    return apply_function(number, function).to_value();
  return Value::make_double(compute(number.to_double()));
}

// Fails with `first_code`, or the next code, if the first or the second argument is not a number.
Status check_two_numbers(const Arguments& arguments, int first_code) {
  for (const int index : {0, 1}) {
    const ValueView value = arguments[static_cast<std::size_t>(index)];
    if (!value.is_number())
      return arguments.make_argument_error(first_code + index, "numbers", value);
  }
  return {};
}

Result<Value> compute_logarithm(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  RETURN_IF_ERROR(check_two_numbers(arguments, 28756));
  const ValueView number = arguments[0];
  const ValueView base = arguments[1];
  RETURN_IF_ERROR(check_domain(arguments, number, positive_numbers, 28758));
  RETURN_IF_ERROR(check_domain(arguments, base, positive_numbers, 28759));
  if (compare_to_integer(base, 1) == 0)
    return arguments.make_argument_error(28759, "a base other than 1", base);
  if ((is_decimal(number) || is_decimal(base)) && !document::is_nan(number) &&
      !document::is_nan(base)) {
    return (apply_function(number, Function::log) / apply_function(base, Function::log)).to_value();
  }
  return Value::make_double(std::log(number.to_double()) / std::log(base.to_double()));
}

Result<Value> compute_angle(const Arguments& arguments) {
  if (arguments[0].is_nullish()) return Value::make_null();
  if (arguments[0].is_number() && arguments[1].is_nullish()) return Value::make_null();
  RETURN_IF_ERROR(check_two_numbers(arguments, 51044));
  if (!is_decimal(arguments[0]) && !is_decimal(arguments[1]))
    return Value::make_double(std::atan2(arguments[0].to_double(), arguments[1].to_double()));
  return Decimal::from_number(arguments[0])
      .compute_angle(Decimal::from_number(arguments[1]))
      .to_value();
}

template <bool returns_radians>
Result<Value> convert_angle(const Arguments& arguments) {
  static const Decimal decimal_factor =
      Decimal::parse(returns_radians ? "0.01745329251994329576923690768488613"
                                     : "57.29577951308232087679815481410517")
          .value_or(Decimal());
  constexpr double factor = returns_radians ? std::numbers::pi / 180 : 180 / std::numbers::pi;
  const ValueView angle = arguments[0];
  if (angle.is_nullish()) return Value::make_null();
  if (!angle.is_number()) return arguments.make_argument_error(not_number_code, "a number", angle);
  if (is_decimal(angle)) return (Decimal::from_number(angle) * decimal_factor).to_value();
  return Value::make_double(angle.to_double() * factor);
}

template <typename Operation, std::int64_t identity>
Result<Value> compute_bits(const Arguments& arguments) {
  std::int64_t bits = identity;
  BsonType type = BsonType::int32;
  for (const ValueView value : arguments) {
    if (value.is_nullish()) return Value::make_null();
    if (!value.is_integer()) return arguments.make_argument_error(14, "ints or longs", value);
    bits = Operation()(bits, value.to_int64());
    type = get_wider_type(type, value.type());
  }
  return make_integer_of_type(type, bits);
}

Result<Value> compute_complement(const Arguments& arguments) {
  if (!arguments[0].is_number() && !arguments[0].is_nullish())
    return arguments.make_argument_error(not_number_code, "a number", arguments[0]);
  return compute_bits<std::bit_xor<>, -1>(arguments);
}

template <double (*compute)(double), Function function, const Domain& domain = all_numbers,
          int domain_code = outside_domain_code>
constexpr Operator define_function(std::string_view name) {
  return define_operator(name, compute_function<compute, function, domain, domain_code>, 1, 1);
}

constexpr auto operators = std::to_array<Operator>({
    define_function<std::exp, Function::exp>("$exp"),
    define_function<std::log, Function::log, positive_numbers, 28766>("$ln"),
    define_function<std::log10, Function::log10, positive_numbers, 28761>("$log10"),
    define_function<std::sin, Function::sin, finite_numbers>("$sin"),
    define_function<std::cos, Function::cos, finite_numbers>("$cos"),
    define_function<std::tan, Function::tan, finite_numbers>("$tan"),
    define_function<std::asin, Function::asin, unit_interval>("$asin"),
    define_function<std::acos, Function::acos, unit_interval>("$acos"),
    define_function<std::atan, Function::atan>("$atan"),
    define_function<std::sinh, Function::sinh>("$sinh"),
    define_function<std::cosh, Function::cosh>("$cosh"),
    define_function<std::tanh, Function::tanh>("$tanh"),
    define_function<std::asinh, Function::asinh>("$asinh"),
    define_function<std::acosh, Function::acosh, numbers_from_one>("$acosh"),
    define_function<std::atanh, Function::atanh, unit_interval>("$atanh"),
    define_operator("$log", compute_logarithm, 2, 2),
    define_operator("$atan2", compute_angle, 2, 2),
    define_operator("$degreesToRadians", convert_angle<true>, 1, 1),
    define_operator("$radiansToDegrees", convert_angle<false>, 1, 1),
    define_operator("$bitAnd", compute_bits<std::bit_and<>, -1>, 0, Operator::any_count),
    define_operator("$bitOr", compute_bits<std::bit_or<>, 0>, 0, Operator::any_count),
    define_operator("$bitXor", compute_bits<std::bit_xor<>, 0>, 0, Operator::any_count),
    define_operator("$bitNot", compute_complement, 1, 1),
});

}  // namespace

std::span<const Operator> get_mathematical_operators() { return operators; }

}  // namespace waybill::query
