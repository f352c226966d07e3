#include "router/operations/collection_latencies.h"

namespace waybill::router {

void CollectionLatencies::record_command(const std::string& collection_name, Kind kind,
                                         const OperationProfile& profile) {
  if (collection_name.empty() || profile.shards.empty()) return;
  if (pair_count_ >= max_pair_count) *this = {};
  auto& shards = collections_[collection_name];
  for (const ShardId shard : profile.shards) {
    const auto [entry, is_new] = shards.try_emplace(shard);
    pair_count_ += is_new ? 1 : 0;
    Total& total = entry->second[to_underlying(kind)];
    ++total.command_count;
    total.duration += profile.shard_time;
  }
}

void CollectionLatencies::append_totals(document::Builder& builder,
                                        const std::string& collection_name, ShardId shard) const {
  constexpr std::array<std::string_view, 3> names{"reads", "writes", "commands"};
  Totals totals;
  const auto collection = collections_.find(collection_name);
  if (collection != collections_.end() && collection->second.contains(shard))
    totals = collection->second.at(shard);
  for (std::size_t index = 0; index < totals.size(); ++index) {
    builder.begin_document(names[index])
        .append_int64("latency", totals[index].duration / 1us)
        .append_int64("ops", totals[index].command_count)
        .end_nested();
  }
}

}  // namespace waybill::router
