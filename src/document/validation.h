#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::document {

// Checks that `bytes` is exactly one well-formed BSON document, nested at most max_bson_depth
// levels. Like MongoDB, it does not require strings to be UTF-8. Fails with invalid_bson or
// overflow.
Status validate_document(std::string_view bytes);
// Returns true if the bytes from the document's length prefix to `end_offset` are whole, valid
// elements. Requires that `end_offset` is within `bytes`, and that their last is zero.
bool has_valid_first_elements(std::string_view bytes, std::size_t end_offset);

// Validates the document at the start of `bytes`, which may continue with other data.
Result<DocumentView> parse_document_prefix(std::string_view bytes);

// Checks what MongoDB requires of an `_id`: no array, regex, undefined or $-prefixed field name.
Status validate_id(ValueView id);

// Checks that `document` is nested at most max_stored_depth levels.
Status validate_stored_depth(DocumentView document);
// Checks that `document` is nested at most max_bson_depth levels. Many functions recurse through a
// document's levels, so each step that nests one document in another must check its result.
Status validate_result_depth(DocumentView document);

// Checks a well-formed document that a client inserts: its size, its depth and its `_id`.
Status validate_for_insert(DocumentView document);

// True if the first field is `_id`, as it must be in a stored document.
inline bool has_leading_id(DocumentView document) {
  return document.get_first_field().name == "_id";
}

// Returns `document` with its `_id` moved to the front, or with `default_id` if it has none.
std::string move_id_first(DocumentView document, ValueView default_id);

}  // namespace waybill::document
