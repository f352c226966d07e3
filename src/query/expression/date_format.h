#pragma once

#include "base/result.h"
#include "query/expression/iso_date.h"

namespace waybill::query {

// Checks the `format` of $dateFromString.
Status validate_input_format(std::string_view format);

// Requires a valid `format`. Returns nullopt unless `text` has it and states a whole, valid date.
std::optional<StatedTime> parse_formatted_time(std::string_view text, std::string_view format);

}  // namespace waybill::query
