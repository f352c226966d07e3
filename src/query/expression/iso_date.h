#pragma once

#include <absl/time/civil_time.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace waybill::query {

// Returns the Unix milliseconds of an ISO 8601 calendar, week or ordinal date, in the basic or the
// extended format, with an optional time and offset. Without an offset, the time is in UTC.
std::optional<std::int64_t> parse_iso_date(std::string_view text);

// The time that a text states.
struct StatedTime {
  // As if the time were in UTC, unless has_offset.
  std::int64_t unix_ms = 0;
  bool has_offset = false;
};

// As parse_iso_date.
std::optional<StatedTime> parse_iso_time(std::string_view text);

// Monday is `weekday` 1. A week or a weekday outside its range carries over.
absl::CivilDay get_week_date(std::int64_t year, std::int64_t week, std::int64_t weekday);

}  // namespace waybill::query
