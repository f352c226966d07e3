#pragma once

#include <string_view>

#include "storage/types.h"

namespace waybill::storage {

// A range that begins, in `direction`, with many removed keys. Once it excludes every present key,
// one range tombstone can replace them, which a scan skips in constant time.
struct TombstoneSpan {
  // Ends the span before `key`.
  void exclude_key(std::string_view key) {
    if (!range.contains(key)) return;
    if (direction == Direction::ascending) {
      range.end = key;
    } else {
      range.begin.assign(key).push_back('\0');
    }
  }

  bool has_same_start(const TombstoneSpan& other) const {
    return direction == other.direction &&
           (direction == Direction::ascending ? range.begin == other.range.begin
                                              : range.end == other.range.end);
  }

  KeyRange range;
  Direction direction = Direction::ascending;
};

// The detail of a scan's `unavailable` error if it ended at tombstones that are already being
// collapsed. See Store::wait_for_collapse.
inline constexpr std::string_view pending_collapse_detail = "collapse";

}  // namespace waybill::storage
