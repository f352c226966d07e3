#include "document/compare.h"

#include <cmath>

#include "document/decimal.h"

namespace waybill::document {
namespace {

template <typename T>
int compare_ordered(const T& left, const T& right) {
  const auto order = left <=> right;
  return static_cast<int>(order > 0) - static_cast<int>(order < 0);
}

// Holds every int64 and every double exactly.
long double to_long_double(ValueView number) {
  static_assert(std::numeric_limits<long double>::digits >= 64);
  return number.is_integer() ? static_cast<long double>(number.to_int64()) : number.as_double();
}

// Compares exact values: a double can have more digits than a decimal. Neither may be NaN.
int compare_decimal(ValueView decimal_value, ValueView number) {
  const Decimal decimal = Decimal::from_number(decimal_value);
  if (number.type() != BsonType::float64) {
    return compare_ordered(decimal, Decimal::from_number(number));
  }
  const double floor = decimal.to_double(Decimal::Rounding::down);
  if (floor != number.as_double()) return compare_ordered(floor, number.as_double());
  return decimal.is_exact_double() ? 0 : 1;
}

int compare_numbers(ValueView left, ValueView right) {
  if (left.is_integer() && right.is_integer()) {
    return compare_ordered(left.to_int64(), right.to_int64());
  }
  if (is_nan(left) || is_nan(right)) return compare_ordered(is_nan(right), is_nan(left));
  if (left.type() == BsonType::decimal128) return compare_decimal(left, right);
  if (right.type() == BsonType::decimal128) return -compare_decimal(right, left);
  return compare_ordered(to_long_double(left), to_long_double(right));
}

int compare_containers(DocumentView left, DocumentView right, bool compares_names,
                       Collation collation) {
  auto left_field = left.begin();
  auto right_field = right.begin();
  for (; left_field != left.end() && right_field != right.end(); ++left_field, ++right_field) {
    int order = compare_ordered(get_type_rank(left_field->value.type()),
                                get_type_rank(right_field->value.type()));
    if (order == 0 && compares_names) order = compare_ordered(left_field->name, right_field->name);
    if (order == 0) order = compare_values(left_field->value, right_field->value, collation);
    if (order != 0) return order;
  }
  return compare_ordered(left_field != left.end(), right_field != right.end());
}

int compare_code_with_scope(ValueView left, ValueView right) {
  const CodeWithScope left_parts = split_code_with_scope(left);
  const CodeWithScope right_parts = split_code_with_scope(right);
  const int order = compare_ordered(left_parts.code, right_parts.code);
  return order != 0 ? order : compare_containers(left_parts.scope, right_parts.scope, true, {});
}

}  // namespace

bool is_nan(ValueView value) {
  if (value.type() == BsonType::float64) return std::isnan(value.as_double());
  return value.type() == BsonType::decimal128 && Decimal::from_number(value).is_nan();
}

int compare_values(ValueView left, ValueView right, Collation collation) {
  const TypeRank rank = get_type_rank(left.type());
  if (const int order = compare_ordered(rank, get_type_rank(right.type()))) return order;
  switch (rank) {
    case TypeRank::number:
      return compare_numbers(left, right);
    case TypeRank::string:
      if (!collation.is_simple())
        return collation.compare_strings(left.as_string(), right.as_string());
      [[fallthrough]];
    case TypeRank::code:
      return compare_ordered(left.as_string(), right.as_string());
    case TypeRank::document:
    case TypeRank::array:
      return compare_containers(left.as_document(), right.as_document(), left.is_document(),
                                collation);
    case TypeRank::date:
      return compare_ordered(left.as_date(), right.as_date());
    case TypeRank::timestamp:
      return compare_ordered(left.as_timestamp(), right.as_timestamp());
    case TypeRank::code_with_scope:
      return compare_code_with_scope(left, right);
    case TypeRank::binary:
    case TypeRank::db_pointer:
      return compare_ordered(std::pair(left.payload().size(), left.payload()),
                             std::pair(right.payload().size(), right.payload()));
    default:
      return compare_ordered(left.payload(), right.payload());
  }
}

}  // namespace waybill::document
