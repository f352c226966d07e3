#include "query/expression/iso_date.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <array>
#include <utility>

namespace waybill::query {
namespace {

constexpr std::int64_t ms_per_second = 1000;
constexpr std::int64_t us_per_ms = 1000;
constexpr std::int64_t us_per_second = ms_per_second * us_per_ms;

// Each method consumes its part of the text. A malformed part clears is_valid_.
class IsoDateParser {
 public:
  explicit IsoDateParser(std::string_view text) : text_(text) {}

  std::optional<StatedTime> parse() {
    const absl::CivilDay day = read_day();
    std::int64_t unix_seconds = absl::CivilSecond(day) - absl::CivilSecond(1970);
    const bool has_space = skip_spaces();
    const bool has_designator = consume_any("Tt");
    std::int64_t time_us = 0;
    if (has_designator || (has_space && count_digits() > 0)) {
      // An hour alone needs the designator.
      is_valid_ &= has_designator || count_digits() > 2 || text_.substr(count_digits(), 1) == ":";
      time_us = read_time_us();
    }
    skip_spaces();
    const bool has_offset = !text_.empty();
    unix_seconds -= read_offset_seconds();
    if (!is_valid_ || !text_.empty()) return std::nullopt;
    // As in MongoDB, microseconds round toward 1970.
    const std::int64_t unix_ms = unix_seconds * ms_per_second + time_us / us_per_ms;
    return StatedTime{unix_ms + (unix_ms < 0 && time_us % us_per_ms != 0 ? 1 : 0), has_offset};
  }

 private:
  std::size_t count_digits() const {
    return std::min(text_.find_first_not_of("0123456789"), text_.size());
  }

  bool consume_any(std::string_view characters) {
    if (text_.empty() || characters.find(text_.front()) == std::string_view::npos) return false;
    text_.remove_prefix(1);
    return true;
  }

  // Returns true if it has consumed any.
  bool skip_spaces() {
    const std::size_t count = std::min(text_.find_first_not_of(" \t"), text_.size());
    text_.remove_prefix(count);
    return count > 0;
  }

  // Reads between one and `max_digit_count` digits.
  int read_number(std::size_t max_digit_count, int minimum, int maximum) {
    const std::size_t digit_count = std::min(count_digits(), max_digit_count);
    int number = 0;
    for (const char digit : text_.substr(0, digit_count)) number = number * 10 + (digit - '0');
    text_.remove_prefix(digit_count);
    is_valid_ &= digit_count > 0 && number >= minimum && number <= maximum;
    return number;
  }

  absl::CivilDay read_day() {
    const int sign = text_.starts_with('-') ? -1 : 1;
    const bool is_expanded = consume_any("+-");
    is_valid_ &= count_digits() >= 4;
    const int year = sign * read_number(is_expanded ? 6 : 4, 0, 999'999);
    const bool is_extended = consume_any("-");
    if (consume_any("W")) return read_week_day(year, is_extended);
    if (count_digits() == 3) {
      const absl::CivilDay day = absl::CivilDay(year) + (read_number(3, 1, 366) - 1);
      is_valid_ &= day.year() == year;
      return day;
    }
    is_valid_ &= is_extended || count_digits() == 4;
    const int month = read_number(2, 1, 12);
    const bool has_day = !is_extended || consume_any("-");
    const absl::CivilDay day(year, month, has_day ? read_number(2, 1, 31) : 1);
    is_valid_ &= day.month() == month;
    return day;
  }

  absl::CivilDay read_week_day(int year, bool is_extended) {
    is_valid_ &= count_digits() >= 2;
    const int week = read_number(2, 1, 53);
    const bool has_day = is_extended ? consume_any("-") : count_digits() > 0;
    const int weekday = has_day ? read_number(1, 0, 7) : 1;
    return get_week_date(year, week, weekday);
  }

  std::int64_t read_time_us() {
    const bool is_basic = count_digits() == 4 || count_digits() == 6;
    const auto has_next_field = [&] { return is_basic ? count_digits() > 0 : consume_any(":"); };
    std::int64_t seconds = std::int64_t{read_number(2, 0, 23)} * 3600;
    if (!has_next_field()) return seconds * us_per_second;
    seconds += std::int64_t{read_number(2, 0, 59)} * 60;
    if (!has_next_field()) return seconds * us_per_second;
    seconds += read_number(2, 0, 59);
    return seconds * us_per_second + (!is_basic && consume_any(".") ? read_fraction_us() : 0);
  }

  int read_fraction_us() {
    const std::size_t digit_count = count_digits();
    int microseconds = read_number(6, 0, 999'999);
    for (std::size_t count = digit_count; count < 6; ++count) microseconds *= 10;
    text_.remove_prefix(count_digits());
    return microseconds;
  }

  std::int64_t read_offset_seconds() {
    const std::int64_t sign = text_.starts_with('-') ? -1 : 1;
    if (consume_any("Zz") || !consume_any("+-")) return 0;
    is_valid_ &= count_digits() == 2 || count_digits() == 4;
    const int hours = read_number(2, 0, 23);
    const int minutes = consume_any(":") || count_digits() > 0 ? read_number(2, 0, 59) : 0;
    return sign * (hours * 3600 + minutes * 60);
  }

  std::string_view text_;
  bool is_valid_ = true;
};

}  // namespace

std::optional<std::int64_t> parse_iso_date(std::string_view text) {
  const std::optional<StatedTime> time = parse_iso_time(text);
  return time ? std::optional(time->unix_ms) : std::nullopt;
}

absl::CivilDay get_week_date(std::int64_t year, std::int64_t week, std::int64_t weekday) {
  // The first week of a year holds 4 January.
  const absl::CivilDay first_monday =
      absl::PrevWeekday(absl::CivilDay(year, 1, 5), absl::Weekday::monday);
  return first_monday + ((week - 1) * 7 + weekday - 1);
}

std::optional<StatedTime> parse_iso_time(std::string_view text) {
  // ASCII white space, the null character and the no-break space.
  using std::string_view_literals::operator""sv;
  constexpr std::array paddings{" "sv, "\t"sv, "\n"sv, "\v"sv, "\f"sv, "\r"sv, "\0"sv, "\u00a0"sv};
  for (std::size_t old_size = 0; std::exchange(old_size, text.size()) != text.size();) {
    for (const std::string_view padding : paddings) {
      if (text.starts_with(padding)) text.remove_prefix(padding.size());
      if (text.ends_with(padding)) text.remove_suffix(padding.size());
    }
  }
  return IsoDateParser(text).parse();
}

}  // namespace waybill::query
