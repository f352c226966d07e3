#pragma once

// Order-preserving encoding of BSON values:
// - bytewise order of the encodings is the order of compare_values, so equal values of different
//   types (5, 5.0, a decimal 5) have identical encodings;
// - no encoding is a prefix of another, so concatenations sort field by field;
// - no encoding starts with the byte 0x00 or 0xFF, in either direction.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "document/bson.h"
#include "document/collation.h"
#include "document/value.h"

namespace waybill::document {

enum class Direction : std::uint8_t { ascending, descending };

// Under a collation, sort keys replace the strings, so consume_key does not return the original.
void append_key(std::string& key, ValueView value, Direction direction = Direction::ascending,
                Collation collation = {});
std::string encode_key(ValueView value, Collation collation = {});

// Appends the bytes that follow the TypeRank in the encoding of every string that starts with
// `text`.
void append_escaped_text(std::string& key, std::string_view text);

// Decodes the ascending encoding at the start of `key` and removes it from `key`. The result equals
// the original value; a number has the narrowest of int32, int64, double and decimal that holds it.
Result<Value> consume_key(std::string_view& key);

// The hash of hashed keys. Equal values have equal hashes. Stable across releases.
std::int64_t hash_encoded_value(std::string_view key);
inline std::int64_t hash_value(ValueView value, Collation collation = {}) {
  return hash_encoded_value(encode_key(value, collation));
}

}  // namespace waybill::document
