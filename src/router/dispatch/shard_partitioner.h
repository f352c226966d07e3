#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "document/key_interval.h"
#include "document/shard_key_pattern.h"
#include "messages/shard.pb.h"
#include "query/key_selection.h"
#include "routing/routing_table.h"

namespace waybill::router {

// Sorted and disjoint.
using IntervalSet = std::vector<document::KeyInterval>;

// The keys of a request that one shard owns at one shard version.
struct ShardPart {
  ShardId shard{};
  ShardVersion shard_version{};
  IntervalSet intervals;
  // If not null, the part is the intersection of `intervals` with these, which are all the keys of
  // the shard, and its requests set restrict_to_owned.
  std::shared_ptr<const IntervalSet> owned_intervals;

  // False if the shard's keys have changed, so that the part must be partitioned again.
  bool is_current(const routing::RoutingTable& table) const {
    return table.get_shard_version(shard) == shard_version;
  }
  IntervalSet get_exact_intervals() const;
};

// Divides key intervals among their owners.
class ShardPartitioner {
 public:
  explicit ShardPartitioner(std::size_t max_listed_range_count)
      : max_listed_range_count_(max_listed_range_count) {}

  // Returns one part per shard that owns a key of `intervals`. Takes time proportional to the
  // ranges only for the first request that spans many of them after the table changed.
  std::vector<ShardPart> partition_intervals(const routing::RoutingTable& table,
                                             const IntervalSet& intervals);

 private:
  struct Ownership {
    routing::RoutingPosition position;
    std::map<ShardId, std::shared_ptr<const IntervalSet>> intervals_by_shard;
  };

  const Ownership& get_ownership(const routing::RoutingTable& table);

  std::size_t max_listed_range_count_;
  std::map<std::string, Ownership> ownership_by_collection_;
};

// Like query::select_keys, but never returns an empty set: a filter that cannot match gets an
// interval without keys, so that a shard still checks the routing version and the syntax.
query::KeySelection select_routed_keys(document::DocumentView filter,
                                       const document::ShardKeyPattern& pattern,
                                       document::Collation collation);

void copy_intervals(const IntervalSet& intervals,
                    google::protobuf::RepeatedPtrField<messages::Interval>& target);

// As ShardPartitioner::partition_intervals, for intervals of one document key each.
std::vector<ShardPart> partition_document_keys(const routing::RoutingTable& table,
                                               IntervalSet intervals);

}  // namespace waybill::router
