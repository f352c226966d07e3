#include "document/decimal.h"

// bid_conf.h must precede bid_functions.h.
#include <bid_conf.h>
#include <bid_functions.h>
#include <bson/bson.h>
#include <fmt/core.h>

#include <cmath>

namespace waybill::document {
namespace {

constexpr int exponent_bias = 6176;
constexpr int exponent_shift = 49;
constexpr int double_digit_count = 15;
constexpr Uint128 coefficient_limit = Uint128{100'000'000'000'000'000} * 100'000'000'000'000'000;

bool consume_any(std::string_view& text, std::string_view characters) {
  const bool is_found = !text.empty() && characters.find(text.front()) != std::string_view::npos;
  if (is_found) text.remove_prefix(1);
  return is_found;
}

std::size_t consume_digits(std::string_view& text) {
  const std::size_t count = std::min(text.find_first_not_of("0123456789"), text.size());
  text.remove_prefix(count);
  return count;
}

// True for digits with an optional point and exponent. The library accepts any prefix of this form.
bool is_unsigned_number(std::string_view text) {
  std::size_t digit_count = consume_digits(text);
  if (consume_any(text, ".")) digit_count += consume_digits(text);
  if (digit_count == 0) return false;
  if (!consume_any(text, "eE")) return text.empty();
  consume_any(text, "+-");
  return consume_digits(text) > 0 && text.empty();
}

bool equals_ignoring_case(std::string_view text, std::string_view word) {
  return text.size() == word.size() && strncasecmp(text.data(), word.data(), word.size()) == 0;
}

}  // namespace

// Converts to and from the representation of Intel's decimal floating-point library.
struct DecimalLibrary {
  static BID_UINT128 unwrap(Decimal value) { return {{value.words_[0], value.words_[1]}}; }
  static Decimal wrap(BID_UINT128 value) { return {value.w[0], value.w[1]}; }

  static Decimal apply_operation(auto operation, Decimal left, Decimal right) {
    _IDEC_flags flags = 0;
    return wrap(operation(unwrap(left), unwrap(right), BID_ROUNDING_TO_NEAREST, &flags));
  }
};

Decimal::Decimal(const Parts& parts)
    : Decimal(static_cast<std::uint64_t>(parts.coefficient),
              static_cast<std::uint64_t>(parts.is_negative) << 63 |
                  static_cast<std::uint64_t>(parts.exponent + exponent_bias) << exponent_shift |
                  static_cast<std::uint64_t>(parts.coefficient >> 64)) {}

Decimal Decimal::from_int64(std::int64_t value) {
  return DecimalLibrary::wrap(bid128_from_int64(value));
}

Decimal Decimal::from_double(double value) {
  _IDEC_flags flags = 0;
  return DecimalLibrary::wrap(binary64_to_bid128(value, BID_ROUNDING_TO_NEAREST, &flags));
}

Decimal Decimal::from_number(ValueView number) {
  if (number.type() == BsonType::decimal128) {
    const char* payload = number.payload().data();
    return {load_little_endian<std::uint64_t>(payload),
            load_little_endian<std::uint64_t>(payload + 8)};
  }
  if (number.is_integer()) return from_int64(number.to_int64());
  const double value = number.as_double();
  if (value == 0 || !std::isfinite(value)) return from_double(value);
  return parse(fmt::format("{:.{}e}", value, double_digit_count - 1)).value_or(Decimal());
}

std::optional<Decimal> Decimal::parse(std::string_view text) {
  std::string terminated(text);
  consume_any(text, "+-");
  if (equals_ignoring_case(text, "nan")) return from_double(NAN);
  if (!is_unsigned_number(text) && !equals_ignoring_case(text, "inf") &&
      !equals_ignoring_case(text, "infinity")) {
    return std::nullopt;
  }
  _IDEC_flags flags = 0;
  const Decimal value =
      DecimalLibrary::wrap(bid128_from_string(terminated.data(), BID_ROUNDING_TO_NEAREST, &flags));
  if (value.is_nan() || (flags & (BID_OVERFLOW_EXCEPTION | BID_UNDERFLOW_EXCEPTION)) != 0)
    return std::nullopt;
  return value;
}

Decimal::Parts Decimal::get_parts() const {
  // A leading "11" selects an encoding whose coefficients are all out of range, and so zero.
  const bool has_large_form = (words_[1] >> 61 & 3) == 3;
  const int shift = has_large_form ? exponent_shift - 2 : exponent_shift;
  const std::uint64_t high_bits = words_[1] & ((std::uint64_t{1} << exponent_shift) - 1);
  const Uint128 coefficient = Uint128{high_bits} << 64 | words_[0];
  return {is_negative(), has_large_form || coefficient >= coefficient_limit ? 0 : coefficient,
          static_cast<int>(words_[1] >> shift & 0x3FFF) - exponent_bias};
}

double Decimal::to_double(Rounding rounding) const {
  _IDEC_flags flags = 0;
  return bid128_to_binary64(DecimalLibrary::unwrap(*this), static_cast<_IDEC_round>(rounding),
                            &flags);
}

std::optional<std::int64_t> Decimal::to_int64() const {
  _IDEC_flags flags = 0;
  const std::int64_t value = bid128_to_int64_int(DecimalLibrary::unwrap(*this), &flags);
  if ((flags & BID_INVALID_EXCEPTION) != 0) return std::nullopt;
  return value;
}

Value Decimal::to_value() const {
  return {BsonType::decimal128,
          std::string(reinterpret_cast<const char*>(words_.data()), sizeof(words_))};
}

std::string Decimal::to_string() const {
  const bson_decimal128_t value{words_[0], words_[1]};
  std::array<char, BSON_DECIMAL128_STRING> text{};
  bson_decimal128_to_string(&value, text.data());
  return text.data();
}

Decimal Decimal::operator+(Decimal other) const {
  return DecimalLibrary::apply_operation(bid128_add, *this, other);
}

Decimal Decimal::operator-(Decimal other) const {
  return DecimalLibrary::apply_operation(bid128_sub, *this, other);
}

Decimal Decimal::operator*(Decimal other) const {
  return DecimalLibrary::apply_operation(bid128_mul, *this, other);
}

Decimal Decimal::operator/(Decimal other) const {
  return DecimalLibrary::apply_operation(bid128_div, *this, other);
}

Decimal Decimal::operator%(Decimal other) const {
  _IDEC_flags flags = 0;
  return DecimalLibrary::wrap(
      bid128_fmod(DecimalLibrary::unwrap(*this), DecimalLibrary::unwrap(other), &flags));
}

std::partial_ordering Decimal::operator<=>(Decimal other) const {
  if (is_nan() || other.is_nan()) return std::partial_ordering::unordered;
  _IDEC_flags flags = 0;
  const BID_UINT128 left = DecimalLibrary::unwrap(*this);
  const BID_UINT128 right = DecimalLibrary::unwrap(other);
  if (bid128_quiet_less(left, right, &flags) != 0) return std::partial_ordering::less;
  return bid128_quiet_equal(left, right, &flags) != 0 ? std::partial_ordering::equivalent
                                                      : std::partial_ordering::greater;
}

Decimal Decimal::get_square_root() const {
  _IDEC_flags flags = 0;
  return DecimalLibrary::wrap(
      bid128_sqrt(DecimalLibrary::unwrap(*this), BID_ROUNDING_TO_NEAREST, &flags));
}

Decimal Decimal::raise_to_power(Decimal exponent) const {
  const auto raise = [this](Decimal power) {
    return DecimalLibrary::apply_operation(bid128_pow, *this, power);
  };
  Decimal result = raise(exponent);
  // The library inverts a positive power, which overflows where the result would be subnormal.
  if (result.is_zero() && exponent.is_negative() && exponent.is_finite()) {
    const Decimal half = (exponent / from_int64(2)).quantize(0, Rounding::toward_zero);
    const Decimal product = raise(half) * raise(exponent - half);
    if (product.is_finite() && !product.is_zero()) result = product;
  }
  // As in MongoDB, adding a zero with the least exponent pads the result to 34 digits.
  return result + Decimal(Parts{false, 0, -exponent_bias});
}

Decimal Decimal::apply_function(Function function) const {
  constexpr std::array functions{bid128_exp,   bid128_log,   bid128_log10, bid128_sin,
                                 bid128_cos,   bid128_tan,   bid128_asin,  bid128_acos,
                                 bid128_atan,  bid128_sinh,  bid128_cosh,  bid128_tanh,
                                 bid128_asinh, bid128_acosh, bid128_atanh};
  static_assert(functions.size() == static_cast<std::size_t>(Function::atanh) + 1);
  _IDEC_flags flags = 0;
  return DecimalLibrary::wrap(functions[static_cast<std::size_t>(function)](
      DecimalLibrary::unwrap(*this), BID_ROUNDING_TO_NEAREST, &flags));
}

Decimal Decimal::compute_angle(Decimal x) const {
  return DecimalLibrary::apply_operation(bid128_atan2, *this, x);
}

Decimal Decimal::quantize(int exponent, Rounding rounding) const {
  _IDEC_flags flags = 0;
  const Decimal quantum(Parts{false, 1, exponent});
  return DecimalLibrary::wrap(bid128_quantize(DecimalLibrary::unwrap(*this),
                                              DecimalLibrary::unwrap(quantum),
                                              static_cast<_IDEC_round>(rounding), &flags));
}

}  // namespace waybill::document
