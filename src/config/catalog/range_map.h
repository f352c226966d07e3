#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "routing/routing_table.h"

namespace waybill::config {

// A full map must fit in one log entry, for a rename, and in one reply.
inline constexpr std::size_t max_map_bytes = 64 * mebibyte;

// Returns an upper bound of a range's size in an encoded map.
inline std::size_t get_range_bytes(std::string_view lower_bound) { return lower_bound.size() + 16; }

// The authoritative routing table of an incarnation, indexed by version. A delta is a query on the
// current ranges, so no history is kept and no router is ever too stale for one.
class RangeMap {
 public:
  // Requires a valid full map.
  explicit RangeMap(const routing::RoutingDelta& full_map);

  const routing::RoutingTable& get_table() const { return table_; }

  // The sum of get_range_bytes.
  std::size_t get_byte_count() const { return byte_count_; }

  // Requires a valid delta that continues the table.
  void apply_delta(const routing::RoutingDelta& delta);

  // Moves the table to a new map, and calls RoutingTable::rename. This one can only be destroyed.
  RangeMap take_renamed(const routing::CollectionMetadata& metadata,
                        const routing::RoutingDelta& delta);

  // Whether more than `range_count` ranges are above `version`. Takes time proportional to that
  // count.
  bool has_more_changes_than(std::size_t range_count, RoutingVersion version) const;
  // Requires `version` to be at least the key version. Takes time proportional to the result.
  routing::RoutingDelta make_delta_since(RoutingVersion version) const;
  // Returns the longest delta to the current version that has at most `max_range_count` ranges.
  routing::RoutingDelta make_recent_changes(std::size_t max_range_count) const;

  // Returns the serialized delta since `version`, or the full map if `version` is zero. Routers
  // that ask for the same delta share one encoding. Valid until the next call or change.
  const std::string& encode_delta_since(RoutingVersion version) const;

 private:
  RangeMap(routing::RoutingTable table, std::size_t byte_count)
      : table_(std::move(table)), byte_count_(byte_count) {}

  void index_ranges(const routing::RoutingDelta& delta);

  routing::RoutingTable table_;
  // (version, lower bound) of at least the ranges above the key version.
  absl::btree_set<std::pair<RoutingVersion, std::string>> ranges_by_version_;
  std::size_t byte_count_ = 0;
  // Empty until requested.
  mutable std::string encoded_full_map_;
  mutable std::string encoded_delta_;
  mutable RoutingVersion encoded_delta_version_{};
};

}  // namespace waybill::config
