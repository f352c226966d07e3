#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace waybill::query {

// Returns the Unix milliseconds of an ISO 8601 calendar, week or ordinal date, in the basic or the
// extended format, with an optional time and offset. Without an offset, the time is in UTC.
std::optional<std::int64_t> parse_iso_date(std::string_view text);

}  // namespace waybill::query
