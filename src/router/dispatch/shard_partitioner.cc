#include "router/dispatch/shard_partitioner.h"

#include <algorithm>
#include <limits>
#include <optional>

namespace waybill::router {
namespace {

using IntervalsByShard = std::map<ShardId, IntervalSet>;

constexpr std::size_t max_cached_collection_count = 32;

// Returns nullopt if `intervals` cross more than `max_crossing_count` range bounds.
std::optional<IntervalsByShard> group_by_owner(const routing::RoutingTable& table,
                                               const IntervalSet& intervals,
                                               std::size_t max_crossing_count) {
  IntervalsByShard groups;
  std::size_t crossing_count = 0;
  for (const document::KeyInterval& interval : intervals) {
    table.visit_ranges(interval.min, interval.max, [&](const routing::RangeView& range) {
      const bool is_crossing = range.min > interval.min;
      const std::string_view max = std::min<std::string_view>(interval.max, range.max);
      IntervalSet& group = groups[range.shard];
      if (is_crossing && !group.empty() && group.back().max == range.min) {
        group.back().max = max;
      } else {
        group.push_back({is_crossing ? std::string(range.min) : interval.min, std::string(max)});
      }
      if (is_crossing) ++crossing_count;
      return crossing_count <= max_crossing_count;
    });
    if (crossing_count > max_crossing_count) return std::nullopt;
  }
  return groups;
}

bool have_common_key(const IntervalSet& owned_intervals, const IntervalSet& intervals) {
  return std::ranges::any_of(intervals, [&](const document::KeyInterval& interval) {
    const auto next =
        std::ranges::upper_bound(owned_intervals, interval.min, {}, &document::KeyInterval::max);
    return next != owned_intervals.end() && next->overlaps(interval);
  });
}

}  // namespace

IntervalSet ShardPart::get_exact_intervals() const {
  return owned_intervals ? document::intersect_interval_sets(intervals, *owned_intervals)
                         : intervals;
}

std::vector<ShardPart> ShardPartitioner::partition_intervals(const routing::RoutingTable& table,
                                                             const IntervalSet& intervals) {
  std::vector<ShardPart> parts;
  if (auto groups = group_by_owner(table, intervals, max_listed_range_count_)) {
    for (auto& [shard, group] : *groups) {
      parts.push_back({shard, table.get_shard_version(shard), std::move(group)});
    }
    return parts;
  }
  for (const auto& [shard, owned_intervals] : get_ownership(table).intervals_by_shard) {
    if (!have_common_key(*owned_intervals, intervals)) continue;
    parts.push_back({shard, table.get_shard_version(shard), intervals, owned_intervals});
  }
  return parts;
}

const ShardPartitioner::Ownership& ShardPartitioner::get_ownership(
    const routing::RoutingTable& table) {
  if (ownership_by_collection_.size() > max_cached_collection_count) {
    ownership_by_collection_.clear();
  }
  Ownership& ownership = ownership_by_collection_[table.get_metadata().name()];
  if (ownership.position == table.get_position()) return ownership;
  ownership = {table.get_position()};
  std::optional<IntervalsByShard> groups =
      group_by_owner(table, IntervalSet(1), std::numeric_limits<std::size_t>::max());
  for (auto& [shard, group] : groups.value()) {
    ownership.intervals_by_shard[shard] = std::make_shared<const IntervalSet>(std::move(group));
  }
  return ownership;
}

std::vector<ShardPart> partition_document_keys(const routing::RoutingTable& table,
                                               IntervalSet intervals) {
  // The owner and the index of each interval.
  std::vector<std::pair<ShardId, std::size_t>> owners(intervals.size());
  for (std::size_t index = 0; index < intervals.size(); ++index)
    owners[index] = {table.find_owner(intervals[index].min), index};
  std::ranges::sort(owners);
  std::vector<ShardPart> parts;
  for (const auto& [shard, index] : owners) {
    if (parts.empty() || parts.back().shard != shard)
      parts.push_back({shard, table.get_shard_version(shard)});
    parts.back().intervals.push_back(std::move(intervals[index]));
  }
  return parts;
}

query::KeySelection select_routed_keys(document::DocumentView filter,
                                       const document::ShardKeyPattern& pattern,
                                       document::Collation collation) {
  query::KeySelection selection = query::select_keys(filter, pattern, collation);
  // No encoded key starts with a zero byte.
  if (selection.intervals.empty()) selection = {{{"", "\x01"}}};
  return selection;
}

void copy_intervals(const IntervalSet& intervals,
                    google::protobuf::RepeatedPtrField<messages::Interval>& target) {
  for (const document::KeyInterval& interval : intervals) {
    messages::Interval& added = *target.Add();
    added.set_min(interval.min);
    added.set_max(interval.max);
  }
}

}  // namespace waybill::router
