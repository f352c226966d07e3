#pragma once

#include <optional>
#include <string>

#include "document/bson.h"

namespace waybill::document {

// A *rounded decimal* is a double rounded to 34 digits, which differs from that double, such as
// 0.1000000000000000055511151231257827. In format 1 it had that double's key.
//
// Returns `document` with each rounded decimal replaced by its double, so the keys of the result
// are the format 1 keys of `document`. Returns nullopt if it has none.
std::optional<std::string> replace_rounded_decimals(DocumentView document);

// True if `document` holds a double that has a rounded decimal.
bool has_rounded_double(DocumentView document);

}  // namespace waybill::document
