#pragma once

// Where the balancer splits and merges. `statistics` must be of the shard's current version.

#include <string>
#include <vector>

#include "config/options.h"
#include "messages/shard_administration.pb.h"
#include "routing/routing_table.h"

namespace waybill::config {

// They grow with the collection, so that its map stays small. See journal/range_size.md.
struct RangeLimits {
  explicit RangeLimits(const BalancerOptions& options, std::uint64_t collection_bytes = 0);

  // A larger range is split.
  std::uint64_t split_bytes;
  // A merged range holds at most this much, far from the next split.
  std::uint64_t merge_bytes;
};

// Returns the sorted keys that divide the shard's ranges above limits.split_bytes into pieces of
// about half that size.
std::vector<std::string> choose_split_keys(const RangeLimits& limits,
                                           const routing::RoutingTable& table,
                                           const messages::CollectionStatistics& statistics);

// Returns the keys of up to `range_count` ranges from the one that contains `position`. Advances
// `position` to the last of them, or after the table's last range to its first.
document::KeyInterval take_merge_window(const routing::RoutingTable& table, std::size_t range_count,
                                        std::string& position);

// Returns runs of two or more adjacent ranges of the shard within `window` that hold at most
// limits.merge_bytes and have not changed after `settled_version`.
std::vector<document::KeyInterval> choose_merges(const RangeLimits& limits,
                                                 const routing::RoutingTable& table,
                                                 const messages::CollectionStatistics& statistics,
                                                 RoutingVersion settled_version,
                                                 const document::KeyInterval& window = {});

}  // namespace waybill::config
