#pragma once

// The stored form of an index entry; see state/storage_keys.h.

#include <limits>
#include <string>
#include <string_view>

#include "shard/ownership/schema.h"

namespace waybill::shard {

using DocumentKeySize = std::uint16_t;
static_assert(document::max_key_bytes <= std::numeric_limits<DocumentKeySize>::max());

// The limit on the storage keys of all entries of one document.
inline constexpr std::size_t max_entry_bytes_per_document = document::max_document_bytes;

struct IndexEntry {
  std::string_view index_key;
  std::string_view document_key;
};

// Splits the part of an entry's storage key that follows Schema::make_index_prefix.
inline IndexEntry parse_index_entry(std::string_view key, std::string_view value) {
  const std::size_t index_key_size = key.size() - load_little_endian<DocumentKeySize>(value.data());
  return {key.substr(0, index_key_size), key.substr(index_key_size)};
}

inline std::size_t get_entry_key_size(const Schema& schema, const IndexEntry& entry) {
  return schema.indexes_prefix.size() + sizeof(std::uint64_t) + entry.index_key.size() +
         entry.document_key.size();
}

inline std::string make_index_entry_key(const Schema& schema, const Index& index,
                                        const IndexEntry& entry) {
  std::string key;
  key.reserve(get_entry_key_size(schema, entry));
  schema.append_index_prefix(key, index.get_id());
  return std::move(key.append(entry.index_key).append(entry.document_key));
}

// Returns the value of every entry whose document key has this size.
inline std::string make_index_entry_value(std::size_t document_key_size) {
  std::string value;
  append_little_endian(value, static_cast<DocumentKeySize>(document_key_size));
  return value;
}

}  // namespace waybill::shard
