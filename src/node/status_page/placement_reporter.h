#pragma once

#include <string>

#include "node/cluster_observer.h"
#include "routing/routing_cache.h"

namespace waybill::node {

// Describes where data and load are, for the status page.
class PlacementReporter {
 public:
  PlacementReporter(Runtime& runtime, rpc::Client& client, ClusterObserver& observer);

  // Returns a BSON document with all `collections`, `shards`, `migrations`, `recent_migrations`,
  // and the `key_space` of the collection `incarnation`, or else of the one with the most ranges.
  // The key space has a bounded number of columns, each of consecutive ranges.
  Task<Result<std::string>> describe_placement(IncarnationId incarnation);

 private:
  Runtime& runtime_;
  rpc::Client& client_;
  ClusterObserver& observer_;
  // Its own, so that looking at the page does not refresh a router's maps.
  routing::RoutingCache tables_;
};

}  // namespace waybill::node
