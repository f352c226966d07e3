#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::query {

// A named zone, or a fixed offset. The default is UTC.
struct TimeZone {
  absl::TimeZone rules;
  // Separate from `rules`, which cannot hold an offset above 24 hours.
  int fixed_offset_seconds = 0;
};

// Accepts a name of the host's time zone database, or an offset: +02, +0200 or +02:00.
Result<TimeZone> parse_time_zone(std::string_view name);

// The calendar fields of an instant in a time zone.
class LocalTime {
 public:
  LocalTime(std::int64_t unix_ms, TimeZone zone);

  absl::CivilSecond get_civil_time() const { return civil_time_; }
  int get_millisecond() const { return millisecond_; }
  int get_offset_seconds() const { return offset_seconds_; }

  // Returns the numeric field of a $dateToString specifier, such as 'Y', 'j' or 'V', if there is
  // one.
  std::optional<std::int64_t> get_field(char specifier) const;
  // Formats as $dateToString does.
  Result<std::string> format_time(std::string_view format) const;
  // Returns the Unix milliseconds of another civil time in this zone. Of a time that occurs twice,
  // it is the first, unless the second has the offset of this instant.
  std::int64_t convert_to_unix_ms(absl::CivilSecond civil_time) const;

 private:
  TimeZone zone_;
  absl::CivilSecond civil_time_;
  int millisecond_;
  int offset_seconds_;
};

}  // namespace waybill::query
