#include "config/catalog/range_map.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "routing/routing_delta.h"

namespace waybill::config {

using routing::RangeView;
using routing::RoutingDelta;

RangeMap::RangeMap(const RoutingDelta& full_map)
    : table_(routing::RoutingTable::create(full_map).value()) {
  index_ranges(full_map);
}

void RangeMap::apply_delta(const RoutingDelta& delta) {
  for (const routing::RangeRun& run : delta.runs()) {
    table_.visit_ranges(run.bounds(0), *run.bounds().rbegin(), [&](const RangeView& range) {
      ranges_by_version_.erase({range.version, std::string(range.min)});
      byte_count_ -= get_range_bytes(range.min);
      return true;
    });
  }
  const Status status = table_.apply_delta(delta);
  CHECK(status.ok(), "{}", status.error().message);
  index_ranges(delta);
  encoded_full_map_ = {};
  encoded_delta_version_ = {};
}

RangeMap RangeMap::take_renamed(const routing::CollectionMetadata& metadata,
                                const RoutingDelta& delta) {
  table_.rename(metadata, delta);
  return {std::move(table_), byte_count_};
}

void RangeMap::index_ranges(const RoutingDelta& delta) {
  for (const routing::RangeRun& run : delta.runs()) {
    for (int index = 0; index < run.versions_size(); ++index) {
      ranges_by_version_.insert(ranges_by_version_.end(),
                                {RoutingVersion{run.versions(index)}, run.bounds(index)});
      byte_count_ += get_range_bytes(run.bounds(index));
    }
  }
}

bool RangeMap::has_more_changes_than(std::size_t range_count, RoutingVersion version) const {
  if (version == RoutingVersion{}) return table_.get_range_count() > range_count;
  if (ranges_by_version_.size() <= range_count) return false;
  auto range = ranges_by_version_.rbegin();
  for (; range_count > 0 && range->first > version; --range_count) ++range;
  return range->first > version;
}

RoutingDelta RangeMap::make_delta_since(RoutingVersion version) const {
  std::vector<std::string_view> lower_bounds;
  for (auto range = ranges_by_version_.lower_bound({get_successor(version), ""});
       range != ranges_by_version_.end(); ++range) {
    lower_bounds.push_back(range->second);
  }
  std::ranges::sort(lower_bounds);

  RoutingDelta delta;
  delta.set_incarnation(to_underlying(table_.get_incarnation()));
  delta.set_from_version(to_underlying(version));
  delta.set_to_version(to_underlying(table_.get_version()));
  for (const std::string_view min : lower_bounds) append_range(delta, table_.find_range(min));
  table_.add_shard_versions_since(version, delta);
  return delta;
}

RoutingDelta RangeMap::make_recent_changes(std::size_t max_range_count) const {
  if (ranges_by_version_.size() <= max_range_count) {
    return make_delta_since(RoutingVersion{table_.get_metadata().key_version()});
  }
  const auto first_excluded =
      std::next(ranges_by_version_.rbegin(), static_cast<std::ptrdiff_t>(max_range_count));
  return make_delta_since(first_excluded->first);
}

const std::string& RangeMap::encode_delta_since(RoutingVersion version) const {
  if (version == RoutingVersion{}) {
    if (encoded_full_map_.empty()) encoded_full_map_ = table_.make_full_map().SerializeAsString();
    return encoded_full_map_;
  }
  if (std::exchange(encoded_delta_version_, version) != version) {
    encoded_delta_ = make_delta_since(version).SerializeAsString();
  }
  return encoded_delta_;
}

}  // namespace waybill::config
