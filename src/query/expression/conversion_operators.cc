#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "document/json.h"
#include "query/arithmetic.h"
#include "query/expression/iso_date.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

using document::Decimal;

// Each convert function returns nothing if the value has no such conversion.

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

// MongoDB refuses only the prefix "0x" at the very start, and accepts hexadecimal otherwise.
std::optional<double> parse_double(std::string_view text) {
  const std::string_view digits =
      text.substr(text.starts_with('+') || text.starts_with('-') ? 1 : 0);
  if (!(digits.starts_with("0x") || digits.starts_with("0X")) || text.starts_with("0x"))
    return parse_number<double>(text);
  if (digits.size() == 2 || (!absl::ascii_isxdigit(digits[2]) && digits[2] != '.'))
    return std::nullopt;
  double number = 0;
  const auto [end, error] =
      std::from_chars(digits.begin() + 2, digits.end(), number, std::chars_format::hex);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return text.starts_with('-') ? -number : number;
}

std::optional<std::int64_t> convert_to_integer(ValueView value) {
  if (value.is_boolean()) return value.as_boolean() ? 1 : 0;
  return value.is_string() ? parse_number<std::int64_t>(value.as_string())
                           : truncate_to_int64(value);
}

std::optional<double> convert_to_double(ValueView value) {
  if (value.is_string()) return parse_double(value.as_string());
  if (value.is_boolean()) return value.as_boolean() ? 1 : 0;
  if (value.type() == BsonType::date) return static_cast<double>(value.as_date());
  if (!value.is_number()) return std::nullopt;
  const double number = value.to_double();
  const bool is_out_of_range = value.type() == BsonType::decimal128 &&
                               Decimal::from_number(value).is_finite() && value.is_truthy() &&
                               !std::isnormal(number);
  return is_out_of_range ? std::nullopt : std::optional(number);
}

std::optional<Decimal> convert_to_decimal(ValueView value) {
  if (value.is_string()) return Decimal::parse(value.as_string());
  if (value.is_boolean()) return Decimal::from_int64(value.as_boolean() ? 1 : 0);
  if (value.type() == BsonType::date) return Decimal::from_int64(value.as_date());
  return value.is_number() ? std::optional(Decimal::from_number(value)) : std::nullopt;
}

std::optional<std::int64_t> convert_to_date(ValueView value) {
  if (value.is_string()) return parse_iso_date(value.as_string());
  if (value.is_number()) {
    return value.type() == BsonType::int32 ? std::nullopt : truncate_to_int64(value);
  }
  const Result<std::int64_t> date = coerce_to_date(value);
  return date.ok() ? std::optional(*date) : std::nullopt;
}

std::optional<Value> convert_to_object_id(ValueView value) {
  if (!value.is_string() || value.as_string().size() != 2 * sizeof(document::ObjectId) ||
      !std::ranges::all_of(value.as_string(), absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return Value(BsonType::object_id, absl::HexStringToBytes(std::string(value.as_string())));
}

std::optional<std::string> convert_to_string(ValueView value) {
  if (value.is_boolean()) return value.as_boolean() ? "true" : "false";
  if (value.type() == BsonType::object_id) return to_hex(value.payload());
  if (value.type() == BsonType::float64) {
    const double number = value.as_double();
    if (std::isnan(number)) return "NaN";
    if (std::isinf(number)) return number < 0 ? "-Infinity" : "Infinity";
    return fmt::format("{}", number);
  }
  if (!value.is_number() && value.type() != BsonType::date) return std::nullopt;
  Result<std::string> text = coerce_to_string(value);
  return text.ok() ? std::optional(*std::move(text)) : std::nullopt;
}

template <typename T>
std::optional<Value> wrap_result(const std::optional<T>& result, auto make_value) {
  return result ? std::optional<Value>(std::invoke(make_value, *result)) : std::nullopt;
}

std::optional<Value> convert_value(ValueView value, BsonType type) {
  switch (type) {
    case BsonType::boolean:
      return Value::make_boolean(value.is_truthy());
    case BsonType::int32: {
      const std::optional<std::int64_t> integer = convert_to_integer(value);
      if (!integer || !std::in_range<std::int32_t>(*integer)) return std::nullopt;
      return Value::make_integer(*integer);
    }
    case BsonType::int64:
      if (value.type() == BsonType::date) return Value::make_int64(value.as_date());
      return wrap_result(convert_to_integer(value), Value::make_int64);
    case BsonType::float64:
      return wrap_result(convert_to_double(value), Value::make_double);
    case BsonType::decimal128:
      return wrap_result(convert_to_decimal(value), &Decimal::to_value);
    case BsonType::date:
      return wrap_result(convert_to_date(value), Value::make_date);
    case BsonType::object_id:
      return value.type() == type ? Value(value) : convert_to_object_id(value);
    case BsonType::string:
      return value.is_string() ? Value(value)
                               : wrap_result(convert_to_string(value), Value::make_string);
    default:
      return std::nullopt;
  }
}

Result<Value> convert_or_fail(ValueView value, BsonType type) {
  if (value.is_nullish()) return Value::make_null();
  if (std::optional<Value> result = convert_value(value, type)) return *std::move(result);
  return make_error(ErrorCode::conversion_failure, "cannot convert {} to {}",
                    document::format_value(value), document::get_type_name(type));
}

template <BsonType type>
Result<Value> compute_conversion(const Arguments& arguments) {
  return convert_or_fail(arguments[0], type);
}

// The arguments are input, to, onError and onNull.
Result<Value> compute_convert(const Arguments& arguments) {
  const std::optional<BsonType> type = parse_type_operand(arguments[1]);
  if (!type && !arguments[1].is_nullish()) {
    return arguments.make_argument_error(arguments[1].is_string() ? 2 : 9, "a type as 'to'",
                                         arguments[1]);
  }
  if (arguments[0].is_nullish() && arguments.is_given(3)) return Value(arguments[3]);
  if (!type) return Value::make_null();
  Result<Value> result = convert_or_fail(arguments[0], *type);
  if (!result.ok() && arguments.is_given(2)) return Value(arguments[2]);
  return result;
}

Result<Value> compute_type(const Arguments& arguments) {
  return Value::make_string(document::get_type_name(arguments[0].type()));
}

Result<Value> compute_is_number(const Arguments& arguments) {
  return Value::make_boolean(arguments[0].is_number());
}

template <BsonType type>
constexpr Operator define_conversion(std::string_view name) {
  return {.name = name,
          .compute = compute_conversion<type>,
          .min_count = 1,
          .max_count = 1,
          .wrong_count_code = 50723};
}

constexpr auto operators = std::to_array<Operator>({
    define_operator("$type", compute_type, 1, 1),
    define_operator("$isNumber", compute_is_number, 1, 1),
    define_conversion<BsonType::boolean>("$toBool"),
    define_conversion<BsonType::int32>("$toInt"),
    define_conversion<BsonType::int64>("$toLong"),
    define_conversion<BsonType::float64>("$toDouble"),
    define_conversion<BsonType::decimal128>("$toDecimal"),
    define_conversion<BsonType::date>("$toDate"),
    define_conversion<BsonType::object_id>("$toObjectId"),
    define_conversion<BsonType::string>("$toString"),
    define_named_operator("$convert", compute_convert,
                          {{{"input", 9}, {"to", 9}, {"onError"}, {"onNull"}}}, 9, 9),
});

}  // namespace

std::span<const Operator> get_conversion_operators() { return operators; }

Result<std::string> coerce_to_string(ValueView value) {
  if (value.is_nullish()) return std::string();
  if (value.is_integer()) return std::to_string(value.to_int64());
  switch (value.type()) {
    case BsonType::string:
    case BsonType::symbol:
    case BsonType::code:
      return std::string(value.as_string());
    case BsonType::float64:
      return fmt::format("{:g}", value.as_double());
    case BsonType::decimal128:
      return Decimal::from_number(value).to_string();
    case BsonType::date:
      return format_iso_date(value.as_date());
    case BsonType::timestamp: {
      const absl::Time time = absl::FromUnixMillis(coerce_to_date(value).value());
      return fmt::format("{}:{}", absl::FormatTime("%b %e %H:%M:%S", time, absl::UTCTimeZone()),
                         static_cast<std::uint32_t>(value.as_timestamp()));
    }
    default:
      return make_error(ErrorCode{16007}, "can't convert from BSON type {} to String",
                        document::get_type_name(value.type()));
  }
}

Result<std::int64_t> coerce_to_date(ValueView value) {
  constexpr std::int64_t ms_per_second = 1000;
  switch (value.type()) {
    case BsonType::date:
      return value.as_date();
    case BsonType::timestamp:
      return static_cast<std::int64_t>(value.as_timestamp() >> 32) * ms_per_second;
    case BsonType::object_id:
      return load_big_endian<std::int32_t>(value.payload().data()) * ms_per_second;
    default:
      return make_error(ErrorCode{16006}, "can't convert from BSON type {} to Date",
                        document::get_type_name(value.type()));
  }
}

}  // namespace waybill::query
