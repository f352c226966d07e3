#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/hybrid_clock.h"

namespace waybill::storage {

// Keys are non-empty byte strings in unsigned lexicographic order. The empty key holds the
// Store's own metadata. Keys that start with byte 0x00 belong to replication, and those that
// start with 0xFF 0xFF to ChunkedValues and ValueFileEngine.

// Immutable shared bytes. Null means that the key is absent; an empty string is a value.
using Value = std::shared_ptr<const std::string>;

inline Value make_value(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

// The keys in [begin, end). An empty `end` means no upper bound.
struct KeyRange {
  std::string begin;
  std::string end;

  bool is_below_end(std::string_view key) const { return end.empty() || key < end; }
  bool contains(std::string_view key) const { return key >= begin && is_below_end(key); }
  bool is_empty() const { return !is_below_end(begin); }
};

// Returns the range of all keys that start with `prefix`.
KeyRange make_prefix_range(std::string_view prefix);

enum class Direction : std::uint8_t { ascending, descending };

enum class CachePolicy : std::uint8_t {
  keep,    // The keys are likely to be read again soon.
  bypass,  // Index entries, migrated documents and other keys that would only evict useful ones.
};

// Receives bytes that are valid only during the call. Returns false to end the iteration.
using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

// The last log entry whose effects a state contains. All zero for an empty store.
struct AppliedPosition {
  std::uint64_t index = 0;
  std::uint64_t term = 0;
  HybridTime time{};

  bool operator==(const AppliedPosition&) const = default;
};

}  // namespace waybill::storage
