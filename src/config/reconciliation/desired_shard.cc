#include "config/reconciliation/desired_shard.h"

#include <algorithm>

#include "config/reconciliation/move_history.h"

namespace waybill::config {
namespace {

void add_returned_ranges(const MoveHistory& history, const routing::RangeView& range,
                         DesiredCollection& desired) {
  // Splits and merges raise a range's version too.
  const std::uint64_t arrival_version =
      std::min(history.last_arrival_version(), to_underlying(range.version));
  if (arrival_version == 0) return;
  for (const MoveHistory::Departure& departure : history.departures()) {
    const std::string_view min = std::max<std::string_view>(range.min, departure.min());
    const std::string_view max = std::min<std::string_view>(range.max, departure.max());
    if (min >= max) continue;
    desired.returned_ranges.push_back(
        {{std::string(min), std::string(max)}, std::min(departure.version(), arrival_version - 1)});
  }
}

}  // namespace

DesiredCollection describe_desired_collection(const Collection& collection, ShardId shard) {
  const routing::RoutingTable& table = collection.get_table();
  DesiredCollection desired{
      .metadata = collection.record.metadata(),
      .building_index_count = static_cast<int>(collection.record.building_index_count()),
      .shard_version = to_underlying(table.get_shard_version(shard)),
      .routing_version = to_underlying(table.get_version()),
      .operation_id = collection.record.operation_id(),
      .may_have_documents = collection.record.state() != CollectionRecord::CREATING};
  if (table.get_range_count(shard) == 0) return desired;
  const MoveHistory history = get_move_history(collection, shard);
  std::vector<document::KeyInterval>& owned = desired.owned_intervals;
  table.visit_ranges(document::key_space_min, document::key_space_max,
                     [&](const routing::RangeView& range) {
                       if (range.shard != shard) return true;
                       if (owned.empty() || owned.back().max != range.min)
                         owned.push_back({.min = std::string(range.min)});
                       owned.back().max = range.max;
                       add_returned_ranges(history, range, desired);
                       return true;
                     });
  return desired;
}

DesiredShard describe_desired_shard(const Catalog& catalog, ShardId shard) {
  DesiredShard desired{.last_incarnation = catalog.cluster.last_incarnation()};
  for (const auto& [name, collection] : catalog.collections) {
    if (collection.record.state() != CollectionRecord::DROPPING) {
      desired.collections.push_back(describe_desired_collection(collection, shard));
    } else if (std::ranges::count(collection.record.named_shard_ids(), to_underlying(shard)) > 0) {
      desired.tombstones.push_back(collection.get_incarnation());
    }
  }
  return desired;
}

}  // namespace waybill::config
