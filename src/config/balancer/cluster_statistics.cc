#include "config/balancer/cluster_statistics.h"

namespace waybill::config {

ClusterStatistics::ClusterStatistics(std::map<ShardId, messages::StatisticsReply> replies) {
  for (auto& [id, reply] : replies) {
    Shard& shard = shards_[id];
    shard.reply = std::move(reply);
    for (const messages::CollectionStatistics& collection : shard.reply.collections()) {
      const IncarnationId incarnation{collection.incarnation()};
      shard.total_bytes += static_cast<double>(collection.document_bytes());
      shard.collections.emplace(incarnation, &collection);
      Totals& totals = totals_[incarnation];
      totals.document_bytes += collection.document_bytes();
      totals.operations_per_second += collection.operations_per_second();
    }
  }
}

const ClusterStatistics::Shard* ClusterStatistics::find_shard(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? nullptr : &found->second;
}

ClusterStatistics::Totals ClusterStatistics::get_totals(IncarnationId incarnation) const {
  const auto found = totals_.find(incarnation);
  return found == totals_.end() ? Totals() : found->second;
}

}  // namespace waybill::config
