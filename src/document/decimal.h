#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "document/bson.h"
#include "document/value.h"

namespace waybill::document {

__extension__ using Uint128 = unsigned __int128;

// An IEEE 754 decimal128 number. Arithmetic rounds to nearest, ties to even.
class Decimal {
 public:
  enum class Rounding : std::uint8_t { ties_to_even = 0, down = 1, up = 2, toward_zero = 3 };

  enum class Function : std::uint8_t {
    exp,
    log,
    log10,
    sin,
    cos,
    tan,
    asin,
    acos,
    atan,
    sinh,
    cosh,
    tanh,
    asinh,
    acosh,
    atanh,
  };

  // The finite value (-1)^is_negative * coefficient * 10^exponent.
  struct Parts {
    bool is_negative = false;
    Uint128 coefficient = 0;
    int exponent = 0;
  };
  static constexpr int digit_count = 34;

  // Zero.
  Decimal() : Decimal(Parts{}) {}
  // Requires a coefficient of at most 34 digits and an exponent in [-6176, 6111].
  explicit Decimal(const Parts& parts);
  static Decimal from_int64(std::int64_t value);
  // Rounds `value` to 34 digits.
  static Decimal from_double(double value);
  // Converts a number of any type as MongoDB's arithmetic does: a double gets 15 digits.
  static Decimal from_number(ValueView number);
  static std::optional<Decimal> parse(std::string_view text);

  bool is_nan() const { return (words_[1] >> 58 & 0x1F) == 0x1F; }
  bool is_infinite() const { return (words_[1] >> 58 & 0x1F) == 0x1E; }
  bool is_finite() const { return !is_nan() && !is_infinite(); }
  bool is_negative() const { return words_[1] >> 63 != 0; }
  bool is_zero() const { return is_finite() && get_parts().coefficient == 0; }
  // Requires is_finite().
  Parts get_parts() const;

  double to_double(Rounding rounding = Rounding::ties_to_even) const;
  // True if to_double() does not round, as for NaN and the infinities.
  bool is_exact_double() const {
    return is_nan() || to_double(Rounding::down) == to_double(Rounding::up);
  }
  // Truncates. Returns nothing if the result is outside the range of int64.
  std::optional<std::int64_t> to_int64() const;
  Value to_value() const;
  std::string to_string() const;

  Decimal operator+(Decimal other) const;
  Decimal operator-(Decimal other) const;
  Decimal operator*(Decimal other) const;
  Decimal operator/(Decimal other) const;
  Decimal operator%(Decimal other) const;
  std::partial_ordering operator<=>(Decimal other) const;
  bool operator==(Decimal other) const { return (*this <=> other) == 0; }

  Decimal get_absolute() const { return Decimal(words_[0], words_[1] << 1 >> 1); }
  Decimal get_square_root() const;
  Decimal raise_to_power(Decimal exponent) const;
  // Each Function is that of the same name in <cmath>.
  Decimal apply_function(Function function) const;
  // Returns atan2(*this, x).
  Decimal compute_angle(Decimal x) const;
  // Rounds to a multiple of 10^exponent. Returns NaN if that needs more than 34 digits.
  Decimal quantize(int exponent, Rounding rounding) const;

 private:
  friend struct DecimalLibrary;

  Decimal(std::uint64_t low_word, std::uint64_t high_word) : words_{low_word, high_word} {}

  std::array<std::uint64_t, 2> words_;
};

}  // namespace waybill::document
