#pragma once

// The storage keys of transactions. They belong to no collection, and never migrate. `id` is an
// encoded messages::TransactionId, and integers are big-endian.
//
//   "tc"                          CommitMarker of the last commit
//   "td" id                       commit_time:8 Decision.prepares, on the coordinator of a commit
//   "te"                          Absent. Each removal of it carries the record of one event
//   "th"                          time:8; "td" keys of earlier snapshots may have been removed
//   "tl" commit_time id           LateCommit
//   "tm"                          time:8; "tl" keys of earlier commits may have been removed
//   "tp" id_size:1 id number:4    PreparedPart
//   "tu" id                       UnfinishedCommit
//
// An entry that changes "tc" or "tp" keys begins with one of them.

#include "base/hybrid_clock.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {

inline constexpr std::string_view transaction_tag = "t";
inline constexpr std::string_view commit_marker_key = "tc";
inline constexpr std::string_view decision_tag = "td";
inline constexpr std::string_view event_key = "te";
inline constexpr std::string_view decision_horizon_key = "th";
inline constexpr std::string_view late_commit_tag = "tl";
inline constexpr std::string_view late_commit_horizon_key = "tm";
inline constexpr std::string_view prepared_tag = "tp";
inline constexpr std::string_view unfinished_commit_tag = "tu";

inline std::string encode_time(HybridTime time) {
  std::string bytes;
  append_big_endian(bytes, to_underlying(time));
  return bytes;
}

// Returns zero for an absent value.
inline HybridTime decode_time(const storage::Value& value) {
  return value ? HybridTime{load_big_endian<std::uint64_t>(value->data())} : HybridTime{};
}

inline std::string make_prepared_prefix(std::string_view id) {
  return std::string(prepared_tag).append(1, static_cast<char>(id.size())).append(id);
}

inline std::string make_prepared_key(std::string_view id, std::uint32_t part_number) {
  std::string key = make_prepared_prefix(id);
  append_big_endian(key, part_number);
  return key;
}

inline std::string_view get_prepared_id(std::string_view prepared_key) {
  return prepared_key.substr(prepared_tag.size() + 1,
                             static_cast<std::uint8_t>(prepared_key[prepared_tag.size()]));
}

inline std::string make_late_commit_key(HybridTime commit_time, std::string_view id = {}) {
  return concatenate_key(late_commit_tag, encode_time(commit_time)).append(id);
}

}  // namespace waybill::shard
