#pragma once

#include <string>
#include <string_view>

#include "document/bson.h"

// A document may hold text that is not UTF-8, but some drivers cannot parse a reply with such text.
// So the server never produces any, and never shows one client's to another.
namespace waybill::document {

bool is_valid_utf8(std::string_view text);

// Returns the valid characters among the first `max_bytes` of `text`.
std::string sanitize_text(std::string_view text, std::size_t max_bytes = std::string_view::npos);

// True if every string and field name in `value`, at any depth, is UTF-8.
bool has_valid_text(ValueView value);

}  // namespace waybill::document
