#include "query/expression/local_time.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace waybill::query {
namespace {

constexpr int days_per_week = 7;

std::optional<int> parse_offset_seconds(std::string_view text) {
  if (!text.starts_with('+') && !text.starts_with('-')) return std::nullopt;
  std::string digits(text.substr(1));
  if (digits.size() == 5 && digits[2] == ':') digits.erase(2, 1);
  if (digits.size() == 2) digits += "00";
  if (digits.size() != 4 || !std::ranges::all_of(digits, absl::ascii_isdigit)) return std::nullopt;
  const int minutes = std::stoi(digits) / 100 * 60 + std::stoi(digits) % 100;
  return (text.front() == '-' ? -60 : 60) * minutes;
}

// The library opens a file of this name, so it must be a relative path without dots.
bool is_zone_name(std::string_view name) {
  return !name.empty() && absl::ascii_isupper(static_cast<unsigned char>(name.front())) &&
         std::ranges::all_of(name, [](unsigned char byte) {
           return absl::ascii_isalnum(byte) || byte == '/' || byte == '_' || byte == '-' ||
                  byte == '+';
         });
}

}  // namespace

Result<TimeZone> parse_time_zone(std::string_view name) {
  if (const std::optional<int> seconds = parse_offset_seconds(name)) {
    return TimeZone{.fixed_offset_seconds = *seconds};
  }
  TimeZone zone;
  if (is_zone_name(name) && absl::LoadTimeZone(std::string(name), &zone.rules)) return zone;
  return make_error(ErrorCode{40485}, "unrecognized time zone identifier: \"{}\"", name);
}

LocalTime::LocalTime(std::int64_t unix_ms, TimeZone zone) : zone_(zone) {
  const absl::TimeZone::CivilInfo info = zone.rules.At(absl::FromUnixMillis(unix_ms));
  civil_time_ = info.cs + zone.fixed_offset_seconds;
  millisecond_ = static_cast<int>(absl::ToInt64Milliseconds(info.subsecond));
  offset_seconds_ = info.offset + zone.fixed_offset_seconds;
}

std::optional<std::int64_t> LocalTime::get_field(char specifier) const {
  const absl::CivilDay day(civil_time_);
  const int days_since_monday = static_cast<int>(absl::GetWeekday(day));
  const int days_since_sunday = (days_since_monday + 1) % days_per_week;
  // An ISO week belongs to the year of its Thursday.
  const absl::CivilDay thursday = day + (3 - days_since_monday);
  switch (specifier) {
    case 'Y':
      return day.year();
    case 'm':
      return day.month();
    case 'd':
      return day.day();
    case 'H':
      return civil_time_.hour();
    case 'M':
      return civil_time_.minute();
    case 'S':
      return civil_time_.second();
    case 'L':
      return millisecond_;
    case 'j':
      return absl::GetYearDay(day);
    case 'w':
      return days_since_sunday + 1;
    case 'u':
      return days_since_monday + 1;
    case 'U':
      return (absl::GetYearDay(day) + 6 - days_since_sunday) / days_per_week;
    case 'G':
      return thursday.year();
    case 'V':
      return (absl::GetYearDay(thursday) + 6) / days_per_week;
    case 'Z':
      return offset_seconds_ / 60;
    default:
      return std::nullopt;
  }
}

Result<std::string> LocalTime::format_time(std::string_view format) const {
  std::string text;
  for (std::size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      text.push_back(format[index]);
      continue;
    }
    if (++index == format.size()) {
      return make_error(ErrorCode{18535}, "Unmatched '%' at end of format string");
    }
    const char specifier = format[index];
    if (specifier == '%') {
      text.push_back('%');
    } else if (specifier == 'z') {
      const int minutes = std::abs(offset_seconds_) / 60;
      text +=
          fmt::format("{}{:02}{:02}", offset_seconds_ < 0 ? '-' : '+', minutes / 60, minutes % 60);
    } else if (specifier == 'b' || specifier == 'B') {
      const absl::TimeZone utc;
      text += absl::FormatTime(std::string{'%', specifier}, absl::FromCivil(civil_time_, utc), utc);
    } else if (const std::optional<std::int64_t> field = get_field(specifier)) {
      const bool is_year = specifier == 'Y' || specifier == 'G';
      if (is_year && (*field < 0 || *field > 9999)) {
        return make_error(ErrorCode{18537}, "cannot format the year {}: it is not in [0, 9999]",
                          *field);
      }
      int width = is_year ? 4 : 2;
      if (specifier == 'L' || specifier == 'j') width = 3;
      if (specifier == 'w' || specifier == 'u' || specifier == 'Z') width = 1;
      text += fmt::format("{:0{}}", *field, width);
    } else {
      return make_error(ErrorCode{18536},
                        "Invalid format character at byte {} of the format string '{}'", index,
                        format);
    }
  }
  return text;
}

std::int64_t LocalTime::convert_to_unix_ms(absl::CivilSecond civil_time) const {
  const absl::TimeZone::TimeInfo info = zone_.rules.At(civil_time - zone_.fixed_offset_seconds);
  const bool is_second = info.kind == absl::TimeZone::TimeInfo::REPEATED &&
                         zone_.rules.At(info.post).offset == offset_seconds_;
  return absl::ToUnixMillis(is_second ? info.post : info.pre);
}

}  // namespace waybill::query
