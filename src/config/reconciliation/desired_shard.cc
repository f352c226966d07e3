#include "config/reconciliation/desired_shard.h"

#include <algorithm>

#include "config/reconciliation/move_history.h"

namespace waybill::config {
namespace {

std::vector<DesiredCollection::ReturnedRange> list_returned_ranges(
    const Collection& collection, const messages::ShardRecord& shard, const MoveHistory& history) {
  std::vector<DesiredCollection::ReturnedRange> returned;
  if (history.last_arrival_version() == 0) return returned;
  if (history.last_empty_version() != 0) returned.push_back({{}, history.last_empty_version()});
  for (const MoveHistory::Departure& departure : history.departures()) {
    collection.get_table().visit_ranges(
        departure.min(), departure.max(), [&](const routing::RangeView& range) {
          if (range.shard != ShardId{shard.id()}) return true;
          // Splits and merges raise a range's version too.
          const std::uint64_t arrival_version =
              std::min(history.last_arrival_version(), to_underlying(range.version));
          returned.push_back(
              {document::intersect_intervals({std::string(range.min), std::string(range.max)},
                                             {departure.min(), departure.max()}),
               std::min(departure.version(), arrival_version - 1)});
          return true;
        });
  }
  return returned;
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
  std::vector<document::KeyInterval>& owned = desired.owned_intervals;
  table.visit_ranges(document::key_space_min, document::key_space_max,
                     [&](const routing::RangeView& range) {
                       if (range.shard != shard) return true;
                       if (owned.empty() || owned.back().max != range.min)
                         owned.push_back({.min = std::string(range.min)});
                       owned.back().max = range.max;
                       return true;
                     });
  return desired;
}

DesiredShard describe_desired_shard(const Catalog& catalog, const messages::ShardRecord& record) {
  const ShardId shard{record.id()};
  DesiredShard desired{.last_incarnation = catalog.cluster.last_incarnation()};
  for (const auto& [name, collection] : catalog.collections) {
    if (collection.record.state() != CollectionRecord::DROPPING) {
      DesiredCollection& added =
          desired.collections.emplace_back(describe_desired_collection(collection, shard));
      const MoveHistory history = get_move_history(collection, record);
      added.returned_ranges = list_returned_ranges(collection, record, history);
      added.last_empty_version = history.last_empty_version();
      added.first_arrival_id = history.first_arrival_id();
    } else if (std::ranges::count(collection.record.named_shard_ids(), to_underlying(shard)) > 0) {
      desired.tombstones.push_back(collection.get_incarnation());
    }
  }
  return desired;
}

}  // namespace waybill::config
