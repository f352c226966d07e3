#include "document/number_key.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "document/decimal.h"

namespace waybill::document {
namespace {

constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;
constexpr Uint128 min_normalized_coefficient =
    Uint128{100'000'000'000'000'000} * 10'000'000'000'000'000;
constexpr int min_decimal_exponent = -6176;
constexpr int max_decimal_exponent = 6111;
constexpr int exponent_bias = Decimal::digit_count - min_decimal_exponent;
constexpr std::size_t double_form_size = 9;
constexpr std::size_t decimal_form_size = 18;

void append_double_form(std::string& key, double value, bool has_decimal_form) {
  // Adding zero turns -0.0 into 0.0. NaN is encoded as the lowest value.
  const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
  const std::uint64_t ordered_bits = (bits & sign_bit) != 0 ? ~bits : bits | sign_bit;
  std::array<char, double_form_size> bytes;
  store_little_endian(bytes.data(),
                      boost::endian::endian_reverse(std::isnan(value) ? 0 : ordered_bits));
  bytes.back() = static_cast<char>(has_decimal_form);
  key.append(bytes.data(), bytes.size());
}

// Requires a coefficient other than zero.
void append_decimal_form(std::string& key, Decimal::Parts parts) {
  for (; parts.coefficient < min_normalized_coefficient; --parts.exponent) parts.coefficient *= 10;
  const std::uint64_t mask = parts.is_negative ? ~std::uint64_t{0} : 0;
  const auto biased_exponent = static_cast<std::uint16_t>(parts.exponent + exponent_bias);
  append_big_endian(key, static_cast<std::uint16_t>(mask ^ biased_exponent));
  append_big_endian(key, mask ^ static_cast<std::uint64_t>(parts.coefficient >> 64));
  append_big_endian(key, mask ^ static_cast<std::uint64_t>(parts.coefficient));
}

void append_decimal(std::string& key, Decimal value) {
  const bool is_exact = value.is_exact_double();
  append_double_form(key, value.to_double(Decimal::Rounding::down), !is_exact);
  if (!is_exact) append_decimal_form(key, value.get_parts());
}

// Gives the bytes of append_decimal without decimal arithmetic, since every hash passes here.
void append_integer(std::string& key, std::int64_t value) {
  const auto nearest = static_cast<double>(value);
  const auto exact = static_cast<long double>(value);
  const double floor = nearest > exact ? std::nextafter(nearest, -HUGE_VAL) : nearest;
  append_double_form(key, floor, floor != exact);
  if (floor == exact) return;
  const auto bits = static_cast<std::uint64_t>(value);
  // The value exceeds 2^53, so it has between 16 and 19 digits.
  constexpr std::uint64_t ten_to_the_15 = 1'000'000'000'000'000;
  append_decimal_form(key, {value < 0, Uint128{value < 0 ? -bits : bits} * ten_to_the_15, -15});
}

std::optional<Value> decode_decimal_form(const char* bytes, bool is_negative) {
  const std::uint64_t mask = is_negative ? ~std::uint64_t{0} : 0;
  int exponent = static_cast<std::uint16_t>(mask ^ load_big_endian<std::uint16_t>(bytes));
  exponent -= exponent_bias;
  Uint128 coefficient = Uint128{mask ^ load_big_endian<std::uint64_t>(bytes + 2)} << 64 |
                        (mask ^ load_big_endian<std::uint64_t>(bytes + 10));
  if (coefficient / 10 >= min_normalized_coefficient) return std::nullopt;
  for (; coefficient % 10 == 0 && exponent < max_decimal_exponent; ++exponent) coefficient /= 10;
  if (exponent < min_decimal_exponent || exponent > max_decimal_exponent) return std::nullopt;
  return Decimal({is_negative, coefficient, exponent}).to_value();
}

}  // namespace

void append_number_key(std::string& key, ValueView number) {
  if (number.type() == BsonType::float64) {
    append_double_form(key, number.as_double(), false);
  } else if (number.type() == BsonType::int32) {
    append_double_form(key, number.as_int32(), false);
  } else if (number.type() == BsonType::int64) {
    append_integer(key, number.as_int64());
  } else {
    append_decimal(key, Decimal::from_number(number));
  }
}

std::optional<Value> consume_number_key(std::string_view& key) {
  if (key.size() < double_form_size) return std::nullopt;
  const auto ordered_bits = load_big_endian<std::uint64_t>(key.data());
  const bool is_negative = (ordered_bits & sign_bit) == 0;
  const bool has_decimal_form = key[double_form_size - 1] != 0;
  key.remove_prefix(double_form_size);
  std::optional<Value> number;
  if (!has_decimal_form) {
    number = Value::make_double(
        ordered_bits == 0
            ? std::numeric_limits<double>::quiet_NaN()
            : std::bit_cast<double>(is_negative ? ~ordered_bits : ordered_bits ^ sign_bit));
  } else if (key.size() >= decimal_form_size) {
    number = decode_decimal_form(key.data(), is_negative);
    key.remove_prefix(decimal_form_size);
  }
  const auto integer = number ? number->view().to_exact_int64() : std::nullopt;
  return integer ? Value::make_integer(*integer) : number;
}

}  // namespace waybill::document
