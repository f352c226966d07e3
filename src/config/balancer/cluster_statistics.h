#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/identifiers.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// The shards' answers at the start of a balancer round, indexed by incarnation. Building and
// destroying it take time proportional to the catalog, so do both in the background.
class ClusterStatistics {
 public:
  struct Shard {
    messages::StatisticsReply reply;
    // Of all collections.
    double total_bytes = 0;
    absl::flat_hash_map<IncarnationId, const messages::CollectionStatistics*> collections;
  };
  // Of one collection on all shards.
  struct Totals {
    std::uint64_t document_bytes = 0;
    double operations_per_second = 0;
  };

  explicit ClusterStatistics(std::map<ShardId, messages::StatisticsReply> replies);
  ClusterStatistics(ClusterStatistics&&) = default;
  ClusterStatistics& operator=(ClusterStatistics&&) = default;

  // Returns null if the shard did not answer.
  const Shard* find_shard(ShardId shard) const;
  Totals get_totals(IncarnationId incarnation) const;

 private:
  std::map<ShardId, Shard> shards_;
  absl::flat_hash_map<IncarnationId, Totals> totals_;
};

}  // namespace waybill::config
