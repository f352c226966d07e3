#include <absl/strings/ascii.h>

#include "query/expression/local_time.h"
#include "query/expression/operator.h"
#include "query/name_table.h"

namespace waybill::query {
namespace {

constexpr std::int64_t ms_per_second = 1000;
constexpr std::int64_t ms_per_minute = 60'000;
constexpr std::string_view iso_format = "%Y-%m-%dT%H:%M:%S.%LZ";

// A unit is a number of milliseconds, of calendar days or of calendar months.
struct TimeUnit {
  enum class Base : std::uint8_t { millisecond, day, month };

  Base base;
  std::int64_t size;

  bool is_week() const { return base == Base::day && size == 7; }
};

constexpr auto time_units = make_name_table<TimeUnit>({
    {"millisecond", {TimeUnit::Base::millisecond, 1}},
    {"second", {TimeUnit::Base::millisecond, ms_per_second}},
    {"minute", {TimeUnit::Base::millisecond, ms_per_minute}},
    {"hour", {TimeUnit::Base::millisecond, 60 * ms_per_minute}},
    {"day", {TimeUnit::Base::day, 1}},
    {"week", {TimeUnit::Base::day, 7}},
    {"month", {TimeUnit::Base::month, 1}},
    {"quarter", {TimeUnit::Base::month, 3}},
    {"year", {TimeUnit::Base::month, 12}},
});

// Bins are counted from this day, a Saturday.
constexpr absl::CivilDay reference_day(2000, 1, 1);
// Bounds on operands that keep all arithmetic within 64 bits: about 300,000 years.
constexpr std::int64_t max_date_ms = 10'000'000'000'000'000;
constexpr std::int64_t max_calendar_units = 10'000'000;

std::int64_t divide_down(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

Result<TimeUnit> get_unit(const Arguments& arguments, ValueView name) {
  if (!name.is_string()) return arguments.make_argument_error(5439013, "a string as unit", name);
  if (const TimeUnit* unit = find_by_name(time_units, name.as_string())) return *unit;
  return arguments.make_argument_error(9, "a time unit", name);
}

Result<std::int64_t> get_date(const Arguments& arguments, ValueView value, int code) {
  const Result<std::int64_t> date = coerce_to_date(value);
  if (!date.ok()) return arguments.make_argument_error(code, "a date", value);
  if (*date > -max_date_ms && *date < max_date_ms) return *date;
  return arguments.make_argument_error(15, "a date within 300,000 years", value);
}

// Returns the first day from reference_day on that is the startOfWeek at `index`.
Result<absl::CivilDay> get_week_start(const Arguments& arguments, std::size_t index) {
  constexpr auto names = std::to_array<std::string_view>(
      {"saturday", "sunday", "monday", "tuesday", "wednesday", "thursday", "friday"});
  if (!arguments.is_given(index)) return reference_day + 1;
  if (!arguments[index].is_string())
    return arguments.make_argument_error(5439015, "a string", arguments[index]);
  const std::string name = absl::AsciiStrToLower(std::string(arguments[index].as_string()));
  for (std::size_t day = 0; day < names.size(); ++day) {
    if (name == names[day] || name == names[day].substr(0, 3))
      return reference_day + static_cast<int>(day);
  }
  return arguments.make_argument_error(5439016, "a day of the week", arguments[index]);
}

// Returns the day from which bins of `unit` are counted.
Result<absl::CivilDay> get_first_day(const Arguments& arguments, TimeUnit unit, std::size_t index) {
  if (unit.is_week()) return get_week_start(arguments, index);
  return reference_day;
}

// For $dateDiff and $dateTrunc. Their last argument, startOfWeek, counts only if the unit is a week
// or if it is a constant, which must then be valid.
Result<bool> has_null_result(const Arguments& arguments, ValueView unit_name) {
  const std::size_t last_index = arguments.size() - 1;
  if (arguments.is_constant(last_index) && !arguments[last_index].is_nullish())
    RETURN_IF_ERROR(get_week_start(arguments, last_index));
  if (arguments.is_constant(last_index) ||
      (unit_name.is_string() && unit_name.as_string() == "week")) {
    return arguments.has_nullish();
  }
  for (std::size_t index = 0; index < last_index; ++index) {
    if (arguments.is_given(index) && arguments[index].is_nullish()) return true;
  }
  return false;
}

// Returns the number of whole units from the start of `first_day` to `unix_ms`.
std::int64_t count_units(std::int64_t unix_ms, TimeZone zone, TimeUnit unit,
                         absl::CivilDay first_day) {
  const LocalTime time(unix_ms, zone);
  std::int64_t count = unix_ms - time.convert_to_unix_ms(first_day);
  if (unit.base == TimeUnit::Base::day) count = absl::CivilDay(time.get_civil_time()) - first_day;
  if (unit.base == TimeUnit::Base::month) {
    count = absl::CivilMonth(time.get_civil_time()) - absl::CivilMonth(first_day);
  }
  return divide_down(count, unit.size);
}

// Counts the multiples of `unit_ms` that the local clock passes from `start` to `end`. Whole units
// that a change of the zone's offset skips or repeats are corrected for; a fraction of one is not.
std::int64_t count_clock_boundaries(std::int64_t start, std::int64_t end, TimeZone zone,
                                    std::int64_t unit_ms) {
  const std::int64_t start_offset_ms = LocalTime(start, zone).get_offset_seconds() * ms_per_second;
  const std::int64_t end_offset_ms = LocalTime(end, zone).get_offset_seconds() * ms_per_second;
  return divide_down(end + end_offset_ms, unit_ms) - divide_down(start + start_offset_ms, unit_ms) +
         (start_offset_ms - end_offset_ms) / unit_ms;
}

// Adds `count` of the unit's base. A day beyond the end of the new month becomes its last day.
std::int64_t add_base_units(std::int64_t unix_ms, TimeZone zone, TimeUnit::Base base,
                            std::int64_t count) {
  if (base == TimeUnit::Base::millisecond) return unix_ms + count;
  const LocalTime time(unix_ms, zone);
  const absl::CivilSecond start = time.get_civil_time();
  absl::CivilDay day = absl::CivilDay(start) + count;
  if (base == TimeUnit::Base::month) {
    const absl::CivilMonth month = absl::CivilMonth(start) + count;
    day = std::min(absl::CivilDay(month) + (start.day() - 1), absl::CivilDay(month + 1) - 1);
  }
  const std::int64_t second_of_day = start - absl::CivilSecond(absl::CivilDay(start));
  return time.convert_to_unix_ms(absl::CivilSecond(day) + second_of_day) + time.get_millisecond();
}

// Returns `amount` units as a count of the unit's base, unless that is out of range.
std::optional<std::int64_t> scale_amount(std::int64_t amount, TimeUnit unit) {
  const std::int64_t limit =
      (unit.base == TimeUnit::Base::millisecond ? max_date_ms : max_calendar_units) / unit.size;
  if (amount < -limit || amount > limit) return std::nullopt;
  return amount * unit.size;
}

// The arguments are date and timezone.
template <char specifier>
Result<Value> compute_field(const Arguments& arguments) {
  if (arguments[0].is_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const std::int64_t date, coerce_to_date(arguments[0]));
  if (arguments.has_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, 1));
  const std::int64_t field = LocalTime(date, zone).get_field(specifier).value_or(0);
  return specifier == 'G' ? Value::make_int64(field) : Value::make_integer(field);
}

// The arguments are date, format, timezone and onNull.
Result<Value> compute_to_string(const Arguments& arguments) {
  const ValueView format = arguments[1];
  if (!format.is_string() && !format.is_nullish())
    return arguments.make_argument_error(18533, "a string format", format);
  const bool has_null_zone = arguments.is_given(2) && arguments[2].is_nullish();
  ASSIGN_OR_RETURN(const TimeZone zone, has_null_zone ? TimeZone() : get_zone(arguments, 2));
  const Result<std::int64_t> date = coerce_to_date(arguments[0]);
  // An invalid format is an error whatever the date.
  if (format.is_string() && (!date.ok() || has_null_zone)) {
    RETURN_IF_ERROR(LocalTime(0, zone).format_time(format.as_string()));
  }
  if (arguments[0].is_nullish())
    return Value(arguments.is_given(3) ? arguments[3] : document::null_value);
  if (has_null_zone || (arguments.is_given(1) && format.is_nullish())) return Value::make_null();
  if (!date.ok()) return date.error();
  ASSIGN_OR_RETURN(
      const std::string text,
      LocalTime(*date, zone).format_time(format.is_string() ? format.as_string() : iso_format));
  return Value::make_string(text);
}

// The arguments are startDate, unit, amount and timezone.
template <int sign>
Result<Value> compute_add(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, 3));
  ASSIGN_OR_RETURN(const std::int64_t date, get_date(arguments, arguments[0], 5166403));
  ASSIGN_OR_RETURN(const TimeUnit unit, get_unit(arguments, arguments[1]));
  const std::optional<std::int64_t> amount = arguments[2].to_exact_int64();
  if (!amount) return arguments.make_argument_error(5166405, "an integer amount", arguments[2]);
  const std::optional<std::int64_t> count = scale_amount(*amount, unit);
  if (!count) return arguments.make_argument_error(5976500, "a smaller amount", arguments[2]);
  return Value::make_date(add_base_units(date, zone, unit.base, sign * *count));
}

// The arguments are startDate, endDate, unit, timezone and startOfWeek.
Result<Value> compute_difference(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const bool is_null, has_null_result(arguments, arguments[2]));
  if (is_null) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, 3));
  ASSIGN_OR_RETURN(const TimeUnit unit, get_unit(arguments, arguments[2]));
  ASSIGN_OR_RETURN(const absl::CivilDay first_day, get_first_day(arguments, unit, 4));
  ASSIGN_OR_RETURN(const std::int64_t start, get_date(arguments, arguments[0], 5166307));
  ASSIGN_OR_RETURN(const std::int64_t end, get_date(arguments, arguments[1], 5166307));
  if (unit.base == TimeUnit::Base::millisecond) {
    return Value::make_int64(count_clock_boundaries(start, end, zone, unit.size));
  }
  return Value::make_int64(count_units(end, zone, unit, first_day) -
                           count_units(start, zone, unit, first_day));
}

// The arguments are date, unit, binSize, timezone and startOfWeek.
Result<Value> compute_truncation(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const bool is_null, has_null_result(arguments, arguments[1]));
  if (is_null) return Value::make_null();
  ASSIGN_OR_RETURN(const TimeZone zone, get_zone(arguments, 3));
  ASSIGN_OR_RETURN(const TimeUnit unit, get_unit(arguments, arguments[1]));
  ASSIGN_OR_RETURN(const absl::CivilDay first_day, get_first_day(arguments, unit, 4));
  ASSIGN_OR_RETURN(const std::int64_t date, get_date(arguments, arguments[0], 5439012));
  const auto bin_size = arguments.is_given(2) ? arguments[2].to_exact_int64() : 1;
  const std::optional<std::int64_t> base_count = scale_amount(bin_size.value_or(0), unit);
  if (base_count.value_or(0) <= 0) {
    return arguments.make_argument_error(bin_size ? 5439018 : 5439017, "a positive binSize",
                                         arguments[2]);
  }
  const std::int64_t bin_index = count_units(date, zone, {unit.base, *base_count}, first_day);
  const std::int64_t origin = LocalTime(date, zone).convert_to_unix_ms(first_day);
  return Value::make_date(add_base_units(origin, zone, unit.base, bin_index * *base_count));
}

template <char specifier>
constexpr Operator define_field_operator(std::string_view name) {
  return {.name = name,
          .compute = compute_field<specifier>,
          .min_count = 1,
          .max_count = 1,
          .parameters = {{{"date", 40539}, {"timezone"}}},
          .unknown_parameter_code = 40535,
          .wrong_count_code = 40536};
}

constexpr Parameters add_parameters{
    {{"startDate", 5166402}, {"unit", 5166402}, {"amount", 5166402}, {"timezone"}}};

constexpr auto operators = std::to_array<Operator>({
    define_field_operator<'Y'>("$year"),
    define_field_operator<'m'>("$month"),
    define_field_operator<'d'>("$dayOfMonth"),
    define_field_operator<'H'>("$hour"),
    define_field_operator<'M'>("$minute"),
    define_field_operator<'S'>("$second"),
    define_field_operator<'L'>("$millisecond"),
    define_field_operator<'j'>("$dayOfYear"),
    define_field_operator<'w'>("$dayOfWeek"),
    define_field_operator<'U'>("$week"),
    define_field_operator<'u'>("$isoDayOfWeek"),
    define_field_operator<'V'>("$isoWeek"),
    define_field_operator<'G'>("$isoWeekYear"),
    define_named_operator("$dateToString", compute_to_string,
                          {{{"date", 18628}, {"format"}, {"timezone"}, {"onNull"}}}, 18629, 18534),
    define_named_operator("$dateAdd", compute_add<1>, add_parameters, 5166400, 5166401),
    define_named_operator("$dateSubtract", compute_add<-1>, add_parameters, 5166400, 5166401),
    define_named_operator("$dateDiff", compute_difference,
                          {{{"startDate", 5166303},
                            {"endDate", 5166304},
                            {"unit", 5166305},
                            {"timezone"},
                            {"startOfWeek"}}},
                          5166301, 5166302),
    define_named_operator(
        "$dateTrunc", compute_truncation,
        {{{"date", 5439009}, {"unit", 5439010}, {"binSize"}, {"timezone"}, {"startOfWeek"}}},
        5439007, 5439008),
});

}  // namespace

std::span<const Operator> get_date_operators() { return operators; }

Result<TimeZone> get_zone(const Arguments& arguments, std::size_t index) {
  if (!arguments.is_given(index)) return TimeZone();
  if (!arguments[index].is_string())
    return arguments.make_argument_error(40517, "a string timezone", arguments[index]);
  return parse_time_zone(arguments[index].as_string());
}

Result<std::string> format_iso_date(std::int64_t unix_ms) {
  return LocalTime(unix_ms, TimeZone()).format_time(iso_format);
}

}  // namespace waybill::query
