#pragma once

// The layout of a shard's Store. Integers are big-endian.
//
//   "cc" incarnation                              CollectionRecord
//   "cm"                                          MigrationRecord
//   "co" incarnation min                          max of an owned interval
//   "cs"                                          the config service's ReplicaSet.id, ConfigRecord
//   "ct"                                          logged time in milliseconds
//   "cu"                                          messages.UserList, without its users
//   "cu" name                                     messages.UserRecord
//   "d" incarnation layout document_key           BSON
//   "f" term write_number fragment_number         a part of the payload of a large write
//   "i" incarnation layout index_id index_key document_key    length of document_key, 16 bits
//   "m" incarnation session                       HighWaterMark
//   "r" incarnation session_length session record_id          RetryRecord
//   "s" incarnation                               messages.CollectionStatistics (segments)
//   "s" incarnation term slot                     inserts and deletes since; see count_journal.h
//   "t" ...                                       see transaction/transaction_keys.h
//
// `layout` is 0 under the shard key {_id: 1} and 1 under any other, so that re-keying can build the
// new layout beside the old one. Keys that start with "c" form the catalog, which is also in
// memory.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "document/key_interval.h"
#include "storage/inline_key.h"
#include "storage/types.h"

namespace waybill::shard {

inline constexpr std::string_view catalog_tag = "c";
inline constexpr std::string_view collection_tag = "cc";
inline constexpr std::string_view migration_key = "cm";
inline constexpr std::string_view owned_interval_tag = "co";
inline constexpr std::string_view config_set_id_key = "cs";
inline constexpr std::string_view logged_time_key = "ct";
inline constexpr std::string_view user_tag = "cu";
inline constexpr std::string_view document_tag = "d";
inline constexpr std::string_view fragment_tag = "f";
inline constexpr std::string_view index_tag = "i";
inline constexpr std::string_view high_water_mark_tag = "m";
inline constexpr std::string_view record_tag = "r";
inline constexpr std::string_view segment_tag = "s";

inline std::string concatenate_key(std::string_view prefix, std::string_view suffix) {
  std::string key;
  key.reserve(prefix.size() + suffix.size());
  return std::move(key.append(prefix).append(suffix));
}

inline std::string make_key(std::string_view tag, IncarnationId incarnation,
                            std::string_view suffix = {}) {
  std::string key;
  key.reserve(tag.size() + sizeof(incarnation) + suffix.size());
  key.append(tag);
  append_big_endian(key, to_underlying(incarnation));
  return std::move(key.append(suffix));
}

struct KeyParts {
  IncarnationId incarnation;
  std::string_view suffix;
};

// The inverse of make_key.
inline KeyParts split_key(std::string_view tag, std::string_view key) {
  return {IncarnationId{load_big_endian<std::uint64_t>(key.data() + tag.size())},
          key.substr(tag.size() + sizeof(IncarnationId))};
}

inline storage::KeyRange make_incarnation_range(std::string_view tag, IncarnationId incarnation) {
  return storage::make_prefix_range(make_key(tag, incarnation));
}

inline storage::KeyRange make_interval_range(std::string_view prefix,
                                             const document::KeyInterval& interval) {
  return {concatenate_key(prefix, interval.min), concatenate_key(prefix, interval.max)};
}

}  // namespace waybill::shard
