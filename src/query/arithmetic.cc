#include "query/arithmetic.h"

#include <cmath>
#include <utility>

#include "document/builder.h"

namespace waybill::query {
namespace {

using document::Decimal;

template <typename Number>
Number compute(ArithmeticOperation operation, Number left, Number right) {
  if (operation == ArithmeticOperation::add) return left + right;
  return operation == ArithmeticOperation::subtract ? left - right : left * right;
}

}  // namespace

BsonType get_wider_type(BsonType left, BsonType right) {
  for (const BsonType type : {BsonType::decimal128, BsonType::float64, BsonType::int64}) {
    if (left == type || right == type) return type;
  }
  return BsonType::int32;
}

std::optional<Value> compute_exactly(ArithmeticOperation operation, ValueView left,
                                     ValueView right) {
  const BsonType type = get_wider_type(left.type(), right.type());
  if (type == BsonType::decimal128) {
    return compute(operation, Decimal::from_number(left), Decimal::from_number(right)).to_value();
  }
  if (type == BsonType::float64) {
    return Value::make_double(compute(operation, left.to_double(), right.to_double()));
  }
  __extension__ const auto result = compute<__int128>(operation, left.to_int64(), right.to_int64());
  if (result != static_cast<std::int64_t>(result)) return std::nullopt;
  return make_integer_of_type(type, static_cast<std::int64_t>(result));
}

Value compute_widening(ArithmeticOperation operation, ValueView left, ValueView right) {
  if (std::optional<Value> result = compute_exactly(operation, left, right)) return *result;
  return Value::make_double(compute(operation, left.to_double(), right.to_double()));
}

std::optional<std::int64_t> truncate_to_int64(ValueView value) {
  if (value.is_integer()) return value.to_int64();
  if (value.type() == BsonType::decimal128) return Decimal::from_number(value).to_int64();
  if (!value.is_number()) return std::nullopt;
  return Value::make_double(std::trunc(value.as_double())).view().to_exact_int64();
}

std::int64_t coerce_to_int64(ValueView number) {
  if (number.type() != BsonType::decimal128) return number.to_int64();
  const Decimal rounded = Decimal::from_number(number).quantize(0, Decimal::Rounding::ties_to_even);
  return rounded.to_int64().value_or(number.to_int64());
}

std::optional<std::int32_t> to_exact_int32(ValueView value) {
  const std::optional<std::int64_t> integer = value.to_exact_int64();
  if (!integer || !std::in_range<std::int32_t>(*integer)) return std::nullopt;
  return static_cast<std::int32_t>(*integer);
}

std::optional<BsonType> parse_type_operand(ValueView operand) {
  if (operand.is_string()) return document::parse_type_name(operand.as_string());
  const std::optional<std::int32_t> code = to_exact_int32(operand);
  if (!code || !std::in_range<std::int8_t>(*code)) return std::nullopt;
  return document::parse_type_name(document::get_type_name(static_cast<BsonType>(*code)));
}

void NumberSum::add_value(ValueView value) {
  if (!value.is_number()) return;
  ++term_count_;
  if (value.type() != type_) type_ = get_wider_type(type_, value.type());
  if (value.is_integer()) {
    integer_sum_ += value.to_int64();
  } else if (value.type() == BsonType::float64) {
    add_double(value.as_double());
  } else {
    decimal_sum_ = decimal_sum_ + Decimal::from_number(value);
  }
}

// Knuth's two-sum: double_error_ accumulates what each addition rounds away.
void NumberSum::add_double(double value) {
  const double sum = double_sum_ + value;
  if (!std::isfinite(sum)) {
    special_sum_ += sum;
    return;
  }
  const double added = sum - double_sum_;
  double_error_ += (double_sum_ - (sum - added)) + (value - added);
  double_sum_ = sum;
}

NumberSum NumberSum::fold_integers() const {
  NumberSum folded = *this;
  const auto rounded = static_cast<double>(integer_sum_);
  folded.add_double(rounded);
  folded.add_double(static_cast<double>(integer_sum_ - static_cast<Int128>(rounded)));
  const double error = std::exchange(folded.double_error_, 0);
  folded.add_double(error);
  return folded;
}

double NumberSum::get_binary_sum() const {
  return special_sum_ != 0 ? special_sum_ : fold_integers().double_sum_;
}

Decimal NumberSum::get_decimal_sum() const {
  if (special_sum_ != 0) return decimal_sum_ + Decimal::from_double(special_sum_);
  const NumberSum folded = fold_integers();
  return decimal_sum_ +
         (Decimal::from_double(folded.double_sum_) + Decimal::from_double(folded.double_error_));
}

Value NumberSum::get_sum() const {
  if (type_ == BsonType::decimal128) return get_decimal_sum().to_value();
  if (type_ == BsonType::float64 || integer_sum_ != static_cast<std::int64_t>(integer_sum_)) {
    return Value::make_double(get_binary_sum());
  }
  return make_integer_of_type(type_, static_cast<std::int64_t>(integer_sum_));
}

Value NumberSum::get_average() const {
  if (term_count_ == 0) return Value::make_null();
  if (type_ == BsonType::decimal128) {
    return (get_decimal_sum() / Decimal::from_int64(term_count_)).to_value();
  }
  return Value::make_double(get_binary_sum() / static_cast<double>(term_count_));
}

Value NumberSum::get_state() const {
  document::Builder state = document::Builder::make_array();
  state.append_int32("", static_cast<int>(type_)).append_int64("", term_count_);
  state.append_int64("", static_cast<std::int64_t>(integer_sum_ >> 64));
  state.append_int64("", static_cast<std::int64_t>(integer_sum_));
  state.append_value("", decimal_sum_.to_value());
  for (const double term : {double_sum_, double_error_, special_sum_})
    state.append_double("", term);
  return Value::make_array(state.finish());
}

bool NumberSum::merge_state(ValueView state) {
  std::array<ValueView, 8> parts;
  if (!state.is_array() || state.as_document().count_fields() != parts.size()) return false;
  auto* part = parts.begin();
  for (const Field& field : state.as_document()) {
    if (!field.value.is_number()) return false;
    *part++ = field.value;
  }
  const auto& [type, count, high_word, low_word, decimal, sum, error, special] = parts;
  type_ = get_wider_type(type_, static_cast<BsonType>(type.to_int64()));
  term_count_ += count.to_int64();
  integer_sum_ +=
      Int128{high_word.to_int64()} << 64 | static_cast<std::uint64_t>(low_word.to_int64());
  decimal_sum_ = decimal_sum_ + Decimal::from_number(decimal);
  for (const ValueView term : {sum, error, special}) add_double(term.to_double());
  return true;
}

}  // namespace waybill::query
