#pragma once

// The workloads' documents are {_id: key, depot, tag, events, event_count, expiry, padding}.
// `expiry` is ten minutes after the start, which is later than any run ends. `depot` and `tag`
// are functions of the key, so each filter below selects a known set of keys.

#include <cstdint>
#include <string>
#include <vector>

#include "checker/history.h"
#include "document/bson.h"

namespace waybill::simulation {

using Key = std::int64_t;

inline const std::string database_name = "ravelo";
// Keys are in [0, key_count).
inline constexpr Key key_count = 24;
inline constexpr std::int64_t depot_count = 8;
inline constexpr std::int64_t tag_count = 5;

// Orders documents differently from `_id`, so that re-keying changes their order.
constexpr std::int64_t get_depot(Key key) { return key * 3 % depot_count; }
constexpr std::int64_t get_tag(Key key) { return key % tag_count; }

// `field` is "_id", "depot" or "tag".
constexpr std::int64_t get_field_value(Key key, std::string_view field) {
  if (field == "_id") return key;
  return field == "depot" ? get_depot(key) : get_tag(key);
}

// A JSON filter and the keys that it matches, in increasing order.
struct Selection {
  std::string filter;
  std::vector<Key> keys;
};

// The filter holds the whole shard key, whichever of `_id` and `depot` that consists of.
Selection select_key(Key key);
// The filter lacks the shard key if that includes `depot`. It gives `_id` as a double.
Selection select_id(Key key);
Selection select_listed_ids(std::vector<Key> keys);
// The intervals are half-open.
Selection select_id_interval(Key min, Key max);
Selection select_depot_interval(std::int64_t min, std::int64_t max);
Selection select_tag(std::int64_t tag);
Selection select_all();
// `field` holds positive numbers in every document.
Selection select_all_by(std::string_view field);

// These return JSON.
std::string format_new_document(Key key, checker::Event event, std::size_t padding_bytes);
std::string format_append_update(checker::Event event);
std::string format_upsert_update(Key key, checker::Event event);

// Missing or mistyped fields give a state that no checker accepts.
checker::DocumentState parse_document_state(document::DocumentView document);
// Returns -1 unless `_id` is a number.
Key parse_key(document::DocumentView document);

}  // namespace waybill::simulation
