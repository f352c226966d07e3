#pragma once

// Requests by a shard key without `_id`. Most such keys have one document, which then needs no
// scan.

#include <optional>
#include <string>

#include "shard/ownership/schema.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// True if [min, max) has exactly the keys that start with some values.
inline bool is_prefix_interval(std::string_view min, std::string_view max) {
  return !min.empty() && max.starts_with(min) && max.substr(min.size()) == document::key_space_max;
}

// Each returns the storage key of the only document that `range` can hold, or an empty string if it
// holds none. Returns nullopt if it has several, or if only the disk can tell. `range` is that of
// a prefix interval.
std::optional<std::string> find_sole_applied_key(StoreContext& context, const Schema& schema,
                                                 const storage::KeyRange& range);
// For a step of a WriteBatch.
std::optional<std::string> find_sole_latest_key(LogContext& context, const Schema& schema,
                                                const storage::KeyRange& range);

}  // namespace waybill::shard
