#pragma once

// The payload of a number's key: the greatest double that is not above the number, as 8 ordered
// bytes; then a zero byte if the number equals that double, or else a one byte and the number's
// normalized decimal form (exponent and 34-digit coefficient, complemented if it is negative).

#include <optional>
#include <string>
#include <string_view>

#include "document/value.h"

namespace waybill::document {

// The size of a payload that has a decimal form.
inline constexpr std::size_t min_decimal_key_bytes = 27;

void append_number_key(std::string& key, ValueView number);

// Decodes and removes the payload at the start of `key`. Returns nothing if it is malformed.
std::optional<Value> consume_number_key(std::string_view& key);

}  // namespace waybill::document
