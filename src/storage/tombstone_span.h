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

  KeyRange range;
  Direction direction = Direction::ascending;
};

}  // namespace waybill::storage
