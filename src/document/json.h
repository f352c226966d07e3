#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::document {

// Parses Extended JSON into BSON. A top-level JSON array gives a BSON array.
Result<std::string> parse_json(std::string_view json);

// For literals in code and tests: aborts if `json` is invalid. Single quotes may stand for double
// quotes: make_document("{'_id': 1, 'state': 'booked'}").
std::string make_document(std::string_view json);

// Return relaxed Extended JSON. format_value shortens long values; it is meant for messages.
std::string to_json(DocumentView document);
std::string format_value(ValueView value);

}  // namespace waybill::document
