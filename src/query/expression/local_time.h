#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::query {

// Accepts a name of the host's time zone database, or an offset: +02, +0200 or +02:00.
Result<absl::TimeZone> parse_time_zone(std::string_view name);

// The calendar fields of an instant in a time zone.
class LocalTime {
 public:
  LocalTime(std::int64_t unix_ms, absl::TimeZone zone);

  absl::CivilSecond get_civil_time() const { return civil_time_; }
  int get_millisecond() const { return millisecond_; }
  absl::TimeZone get_zone() const { return zone_; }

  // Returns the numeric field of a $dateToString specifier, such as 'Y', 'j' or 'V', if there is
  // one.
  std::optional<std::int64_t> get_field(char specifier) const;
  // Formats as $dateToString does.
  Result<std::string> format_time(std::string_view format) const;
  // Returns the Unix milliseconds of another civil time in this zone.
  std::int64_t convert_to_unix_ms(absl::CivilSecond civil_time) const;

 private:
  absl::TimeZone zone_;
  absl::CivilSecond civil_time_;
  int millisecond_;
  int offset_minutes_;
};

}  // namespace waybill::query
