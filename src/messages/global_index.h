// The names and keys of entry collections, which hold the entries of global indexes. Each has the
// shard key {_id: 1}, and an entry's `_id` is a string of hexadecimal digits:
//
//   hash(first field):8  encodings of the later fields  hash(document key):8
//
// A unique index omits the last part. Equal hashes only make documents share an entry.

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"

namespace waybill::messages {

inline constexpr std::string_view entry_collection_prefix = "config.globalIndex.";
inline constexpr std::size_t entry_hash_bytes = 8;
// Of the encodings of the later fields.
inline constexpr std::size_t max_later_field_bytes = 2048;

struct GlobalIndexId {
  // Of the indexed collection.
  IncarnationId incarnation{};
  std::uint64_t index_id = 0;
};

inline bool is_entry_collection(std::string_view name) {
  return name.starts_with(entry_collection_prefix);
}

// Common to the entry collections of one indexed collection.
std::string make_entry_collection_prefix(IncarnationId incarnation);
std::string make_entry_collection_name(GlobalIndexId id);
std::optional<GlobalIndexId> parse_entry_collection_name(std::string_view name);

// Returns entry_hash_bytes bytes for the ascending encoding of a value, or for a document key.
std::string hash_entry_part(std::string_view encoding);
// Returns the key of the entry, or the bound, whose `_id` has the digits of `bytes`.
std::string encode_entry_key(std::string_view bytes);
// Returns the `_id` in an entry's key, or nullopt if `key` is no such key.
std::optional<std::string> decode_entry_id(std::string_view key);

}  // namespace waybill::messages
