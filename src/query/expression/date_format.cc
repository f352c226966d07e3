#include "query/expression/date_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>

namespace waybill::query {
namespace {

struct NumericField {
  char specifier;
  std::size_t min_digit_count;
  std::size_t max_digit_count;
  int minimum;
  int maximum;
};

// As in MongoDB, %j counts from 0 here, although $dateToString counts from 1.
constexpr auto numeric_fields = std::to_array<NumericField>({
    {'Y', 1, 4, 0, 9999},
    {'m', 1, 2, 1, 12},
    {'d', 1, 2, 1, 31},
    {'j', 1, 3, 0, 365},
    {'G', 1, 4, 0, 9999},
    {'V', 1, 2, 1, 53},
    {'u', 1, 1, 1, 7},
    {'H', 1, 2, 0, 23},
    {'M', 2, 2, 0, 59},
    {'S', 2, 2, 0, 59},
    {'L', 1, 3, 0, 999},
});

// Each read method consumes its part of the text, and returns false if that is malformed.
class FormatParser {
 public:
  explicit FormatParser(std::string_view text) : text_(text) {}

  std::optional<StatedTime> parse(std::string_view format) {
    for (std::size_t index = 0; index < format.size(); ++index) {
      const bool is_escaped = format[index] == '%';
      if (is_escaped) ++index;
      const bool is_field = is_escaped && format[index] != '%';
      if (!(is_field ? read_field(format[index]) : read_character(format[index])))
        return std::nullopt;
    }
    const std::optional<absl::CivilDay> day = get_day();
    if (!text_.empty() || !day) return std::nullopt;
    const std::int64_t minutes = (*day - absl::CivilDay(1970)) * 24 * 60 + get_field('H') * 60 +
                                 get_field('M') - get_field('Z');
    return StatedTime{(minutes * 60 + get_field('S')) * 1000 + get_field('L'),
                      fields_.contains('Z')};
  }

 private:
  std::int64_t get_field(char specifier, int default_value = 0) const {
    const auto found = fields_.find(specifier);
    return found == fields_.end() ? default_value : found->second;
  }

  bool has_any_field(std::string_view specifiers) const {
    return std::ranges::any_of(specifiers,
                               [this](char specifier) { return fields_.contains(specifier); });
  }

  std::optional<absl::CivilDay> get_day() const {
    if (has_any_field("GVu")) {
      if (!fields_.contains('G') || has_any_field("Ymdj")) return std::nullopt;
      return get_week_date(get_field('G'), get_field('V', 1), get_field('u', 1));
    }
    if (!fields_.contains('Y')) return std::nullopt;
    if (fields_.contains('j')) return absl::CivilDay(get_field('Y')) + get_field('j');
    const absl::CivilDay day(get_field('Y'), get_field('m'), get_field('d'));
    if (day.month() != get_field('m') || day.day() != get_field('d')) return std::nullopt;
    return day;
  }

  std::size_t count_digits() const {
    // No field is longer, and counting a long run for each field would take quadratic time.
    const std::string_view prefix = text_.substr(0, 4);
    return std::min(prefix.find_first_not_of("0123456789"), prefix.size());
  }

  bool read_character(char character) {
    if (!text_.starts_with(character)) return false;
    text_.remove_prefix(1);
    return true;
  }

  bool read_number(const NumericField& field) {
    const std::size_t digit_count = std::min(count_digits(), field.max_digit_count);
    int& number = fields_[field.specifier] = 0;
    for (const char digit : text_.substr(0, digit_count)) number = number * 10 + (digit - '0');
    text_.remove_prefix(digit_count);
    // Milliseconds are a fraction.
    for (std::size_t count = digit_count; field.specifier == 'L' && count < 3; ++count)
      number *= 10;
    return digit_count >= field.min_digit_count && number >= field.minimum &&
           number <= field.maximum;
  }

  bool read_month_name() {
    constexpr auto names = std::to_array<std::string_view>(
        {"january", "february", "march", "april", "may", "june", "july", "august", "september",
         "october", "november", "december"});
    std::string word;
    for (; !text_.empty() && absl::ascii_isalpha(static_cast<unsigned char>(text_.front()));
         text_.remove_prefix(1))
      word.push_back(absl::ascii_tolower(static_cast<unsigned char>(text_.front())));
    const auto* name = std::ranges::find_if(names, [&](std::string_view full_name) {
      return word == full_name || word == full_name.substr(0, 3);
    });
    fields_['m'] = static_cast<int>(name - names.begin()) + 1;
    return name != names.end();
  }

  // Sets the field 'Z' to the minutes of an offset: for %Z +330, and for %z Z, +05, +0530 or
  // +05:30.
  bool read_offset(bool is_in_minutes) {
    fields_['Z'] = 0;
    if (!is_in_minutes && read_character('Z')) return true;
    const bool is_negative = read_character('-');
    if (!is_negative && !read_character('+')) return false;
    if (is_in_minutes) {
      if (!read_number({'Z', 1, 4, 0, 9999})) return false;
    } else {
      if (!read_number({'z', 1, count_digits() == 3 ? 1U : 2U, 0, 99})) return false;
      if ((read_character(':') || count_digits() > 0) && !read_number({'Z', 2, 2, 0, 59}))
        return false;
      fields_['Z'] += fields_['z'] * 60;
    }
    if (is_negative) fields_['Z'] *= -1;
    return true;
  }

  bool read_field(char specifier) {
    if (specifier == 'b' || specifier == 'B') return read_month_name();
    if (specifier == 'z' || specifier == 'Z') return read_offset(specifier == 'Z');
    return read_number(*std::ranges::find(numeric_fields, specifier, &NumericField::specifier));
  }

  std::string_view text_;
  // By specifier.
  std::map<char, int> fields_;
};

}  // namespace

Status validate_input_format(std::string_view format) {
  for (std::size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') continue;
    if (++index == format.size())
      return make_error(ErrorCode{18535}, "Unmatched '%' at end of format string");
    if (std::string_view("%bBzZ").find(format[index]) == std::string_view::npos &&
        std::ranges::count(numeric_fields, format[index], &NumericField::specifier) == 0) {
      return make_error(ErrorCode{18536},
                        "Invalid format character at byte {} of the format string '{}'", index,
                        format);
    }
  }
  return {};
}

std::optional<StatedTime> parse_formatted_time(std::string_view text, std::string_view format) {
  return FormatParser(text).parse(format);
}

}  // namespace waybill::query
