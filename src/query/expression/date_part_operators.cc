// Operators that build a date from parts or from text, or take a date or a timestamp apart.

#include <algorithm>
#include <utility>

#include "query/expression/date_format.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

constexpr std::int64_t ms_per_second = 1000;

// The arguments of $dateFromParts.
enum Part : std::uint8_t {
  year,
  month,
  day,
  week_year,
  week,
  weekday,
  hour,
  minute,
  second,
  millisecond,
  time_zone
};

constexpr Parameters part_parameters{{{"year"},
                                      {"month"},
                                      {"day"},
                                      {"isoWeekYear"},
                                      {"isoWeek"},
                                      {"isoDayOfWeek"},
                                      {"hour"},
                                      {"minute"},
                                      {"second"},
                                      {"millisecond"},
                                      {"timezone"}}};

// Converts the milliseconds since 1970 on the clock of `zone`. As in MongoDB, a time that occurs
// twice is the second, and one that does not occur has the earlier offset.
std::int64_t convert_to_unix_ms(std::int64_t local_ms, TimeZone zone) {
  const LocalTime time(local_ms, TimeZone());
  const absl::TimeZone::TimeInfo info =
      zone.rules.At(time.get_civil_time() - zone.fixed_offset_seconds);
  return absl::ToUnixMillis(std::max(info.pre, info.post)) + time.get_millisecond();
}

Status check_calendar(const Arguments& arguments) {
  const bool has_year = arguments.is_given(year);
  if (!has_year && !arguments.is_given(week_year))
    return make_error(ErrorCode{40516}, "$dateFromParts requires year or isoWeekYear");
  for (const Part part :
       has_year ? std::array{week_year, week, weekday} : std::array{year, month, day}) {
    if (!arguments.is_given(part)) continue;
    return make_error(ErrorCode{has_year ? 40489 : 40525}, "$dateFromParts cannot mix {} with {}",
                      part_parameters[part].name,
                      part_parameters[has_year ? year : week_year].name);
  }
  return {};
}

Result<std::int64_t> get_part(const Arguments& arguments, Part part) {
  if (!arguments.is_given(part)) return part < hour ? 1 : 0;
  const ValueView value = arguments[part];
  const std::string_view name = part_parameters[part].name;
  const std::optional<std::int64_t> number = value.to_exact_int64();
  if (!number)
    return arguments.make_argument_error(40515, fmt::format("an integer {}", name), value);
  if (part == year || part == week_year || part >= second || std::in_range<std::int16_t>(*number))
    return *number;
  return arguments.make_argument_error(31034, fmt::format("{} in [-32768, 32767]", name), value);
}

Result<Value> compute_from_parts(const Arguments& arguments) {
  RETURN_IF_ERROR(check_calendar(arguments));
  std::array<std::int64_t, time_zone> parts{};
  const auto is_null = [&](Part part) {
    return arguments.is_given(part) && arguments[part].is_nullish();
  };
  // The order decides between a null result and an error, and is MongoDB's.
  for (const Part part : {hour, minute, second, millisecond}) {
    if (is_null(part)) return Value::make_null();
    ASSIGN_OR_RETURN(parts[part], get_part(arguments, part));
  }
  if (is_null(time_zone)) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, time_zone));
  for (const Part part : {year, month, day, week_year, week, weekday}) {
    if (is_null(part)) return Value::make_null();
    ASSIGN_OR_RETURN(parts[part], get_part(arguments, part));
  }
  const Part year_part = arguments.is_given(year) ? year : week_year;
  if (parts[year_part] < 1 || parts[year_part] > 9999) {
    return arguments.make_argument_error(year_part == year ? 40523 : 31095, "a year in [1, 9999]",
                                         arguments[year_part]);
  }
  const absl::CivilDay date = arguments.is_given(year)
                                  ? absl::CivilDay(parts[year], parts[month], parts[day])
                                  : get_week_date(parts[week_year], parts[week], parts[weekday]);
  const std::int64_t minutes =
      ((date - absl::CivilDay(1970)) * 24 + parts[hour]) * 60 + parts[minute];
  __extension__ const __int128 local_ms =
      (__int128{minutes} * 60 + parts[second]) * ms_per_second + parts[millisecond];
  // About 300,000 years, as for the other date operators.
  constexpr std::int64_t max_date_ms = 10'000'000'000'000'000;
  if (local_ms < -max_date_ms || local_ms > max_date_ms)
    return make_error(ErrorCode{159}, "$dateFromParts requires a date within 300,000 years");
  return Value::make_date(convert_to_unix_ms(static_cast<std::int64_t>(local_ms), zone));
}

// The arguments are date, timezone and iso8601.
Result<Value> compute_to_parts(const Arguments& arguments) {
  if (arguments.is_given(1) && arguments[1].is_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, 1));
  if (!arguments[2].is_boolean() && !arguments[2].is_nullish())
    return arguments.make_argument_error(40521, "a boolean as iso8601", arguments[2]);
  if (arguments.has_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const std::int64_t date, coerce_to_date(arguments[0]));
  const LocalTime time(date, zone);
  // By Part.
  constexpr std::string_view specifiers = "YmdGVuHMSL";
  document::Builder parts;
  for (std::size_t part = 0; part < specifiers.size(); ++part) {
    if (part < hour && (part >= week_year) != arguments[2].is_truthy()) continue;
    parts.append_integer(part_parameters[part].name, time.get_field(specifiers[part]).value_or(0));
  }
  return Value::make_document(parts.finish());
}

// The arguments are dateString, format, timezone, onNull and onError.
Result<Value> compute_from_string(const Arguments& arguments) {
  const ValueView text = arguments[0];
  const ValueView format = arguments[1];
  if (!format.is_string() && !format.is_nullish())
    return arguments.make_argument_error(40684, "a string format", format);
  if (format.is_string()) RETURN_IF_ERROR(validate_input_format(format.as_string()));
  const bool has_null_zone = arguments.is_given(2) && arguments[2].is_nullish();
  ASSIGN_OR_RETURN(const TimeZone zone, has_null_zone ? TimeZone() : get_zone(arguments, 2));
  if (text.is_nullish()) return Value(arguments.is_given(3) ? arguments[3] : document::null_value);
  std::optional<StatedTime> time;
  if (text.is_string()) {
    if (has_null_zone || (arguments.is_given(1) && format.is_nullish())) return Value::make_null();
    time = format.is_string() ? parse_formatted_time(text.as_string(), format.as_string())
                              : parse_iso_time(text.as_string());
  }
  const bool has_zone = zone.rules != absl::UTCTimeZone() || zone.fixed_offset_seconds != 0;
  if (time && !(time->has_offset && has_zone))
    return Value::make_date(convert_to_unix_ms(time->unix_ms, zone));
  if (arguments.is_given(4)) return Value(arguments[4]);
  if (time) return arguments.make_argument_error(241, "either an offset or a timezone", text);
  return arguments.make_argument_error(
      241, format.is_string() ? "a whole date in its format" : "a format, or a date in ISO 8601",
      text);
}

template <bool returns_seconds>
Result<Value> compute_timestamp_part(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (arguments[0].type() != BsonType::timestamp)
    return arguments.make_argument_error(returns_seconds ? 5687301 : 5687302, "a timestamp",
                                         arguments[0]);
  return Value::make_int64(
      static_cast<std::uint32_t>(arguments[0].as_timestamp() >> (returns_seconds ? 32 : 0)));
}

constexpr auto operators = std::to_array<Operator>({
    define_named_operator("$dateFromParts", compute_from_parts, part_parameters, 40519, 40518),
    define_named_operator("$dateToParts", compute_to_parts,
                          {{{"date", 40522}, {"timezone"}, {"iso8601"}}}, 40524, 40520),
    define_named_operator(
        "$dateFromString", compute_from_string,
        {{{"dateString", 40542}, {"format"}, {"timezone"}, {"onNull"}, {"onError"}}}, 40540, 40541),
    define_operator("$tsSecond", compute_timestamp_part<true>, 1, 1),
    define_operator("$tsIncrement", compute_timestamp_part<false>, 1, 1),
});

}  // namespace

std::span<const Operator> get_date_part_operators() { return operators; }

}  // namespace waybill::query
