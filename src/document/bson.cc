#include "document/bson.h"

#include <cmath>
#include <limits>
#include <utility>

#include "document/decimal.h"
#include "document/path.h"

namespace waybill::document {
namespace {

constexpr double two_to_the_63 = 0x1p63;

constexpr auto type_names = std::to_array<std::pair<BsonType, std::string_view>>({
    {BsonType::float64, "double"},
    {BsonType::string, "string"},
    {BsonType::document, "object"},
    {BsonType::array, "array"},
    {BsonType::binary, "binData"},
    {BsonType::undefined, "undefined"},
    {BsonType::object_id, "objectId"},
    {BsonType::boolean, "bool"},
    {BsonType::date, "date"},
    {BsonType::null, "null"},
    {BsonType::regex, "regex"},
    {BsonType::db_pointer, "dbPointer"},
    {BsonType::code, "javascript"},
    {BsonType::symbol, "symbol"},
    {BsonType::code_with_scope, "javascriptWithScope"},
    {BsonType::int32, "int"},
    {BsonType::timestamp, "timestamp"},
    {BsonType::int64, "long"},
    {BsonType::decimal128, "decimal"},
    {BsonType::max_key, "maxKey"},
    {BsonType::min_key, "minKey"},
});

// Returns `number` truncated, unless it is NaN or outside the range of int64.
std::optional<std::int64_t> truncate_in_range(ValueView number) {
  if (number.type() == BsonType::decimal128) return Decimal::from_number(number).to_int64();
  const double value = number.as_double();
  if (value >= -two_to_the_63 && value < two_to_the_63) return static_cast<std::int64_t>(value);
  return std::nullopt;
}

}  // namespace

std::string_view get_type_name(BsonType type) {
  for (const auto& [candidate, name] : type_names) {
    if (candidate == type) return name;
  }
  return "missing";
}

std::optional<BsonType> parse_type_name(std::string_view name) {
  for (const auto& [type, candidate] : type_names) {
    if (candidate == name) return type;
  }
  return std::nullopt;
}

double ValueView::to_double() const {
  if (type_ == BsonType::float64) return as_double();
  if (type_ == BsonType::decimal128) return Decimal::from_number(*this).to_double();
  return static_cast<double>(to_int64());
}

std::int64_t ValueView::truncate() const {
  if (type_ == BsonType::int64) return as_int64();
  if (const auto truncated = truncate_in_range(*this)) return *truncated;
  const double value = to_double();
  if (std::isnan(value)) return 0;
  using Limits = std::numeric_limits<std::int64_t>;
  return value < 0 ? Limits::min() : Limits::max();
}

std::optional<std::int64_t> ValueView::to_exact_int64() const {
  if (is_integer()) return to_int64();
  if (!is_number()) return std::nullopt;
  const auto truncated = truncate_in_range(*this);
  if (!truncated) return std::nullopt;
  const bool is_exact = type_ == BsonType::float64
                            ? static_cast<double>(*truncated) == as_double()
                            : Decimal::from_int64(*truncated) == Decimal::from_number(*this);
  return is_exact ? truncated : std::nullopt;
}

bool ValueView::is_truthy() const {
  if (is_boolean()) return as_boolean();
  if (type_ == BsonType::decimal128) return !Decimal::from_number(*this).is_zero();
  return is_number() ? to_double() != 0 : !is_nullish();
}

ValueView DocumentView::get_path(std::string_view path) const {
  ValueView value = as_value();
  for (std::optional<std::string_view> remaining = path; remaining;) {
    if (!value.is_container()) return {};
    const auto [head, tail] = split_path(*remaining);
    value = value.as_document().get(head);
    remaining = tail;
  }
  return value;
}

std::size_t DocumentView::count_fields() const {
  return static_cast<std::size_t>(std::ranges::distance(begin(), end()));
}

}  // namespace waybill::document
