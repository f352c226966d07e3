#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <cstdint>
#include <vector>

#include "bench/random.h"
#include "bench/shipment_codec.h"

namespace waybill::bench {

// Chooses the shipment of each request. Thread-safe.
//
// Popularity follows a Zipf law over age. Ages count back from the newest loaded shipment, which
// gives a fixed set of hot shipments, or for recent_share of the traffic from the newest inserted.
class KeyDistribution {
 public:
  KeyDistribution(const Options& options, const ShipmentCodec& codec);

  // Returns an index below `index_count`, and if possible not below `deleted_count`.
  std::uint64_t choose_index(Random& random, std::uint64_t deleted_count,
                             std::uint64_t index_count) const;

 private:
  const Options& options_;
  std::uint64_t loaded_count_;
  boost::random::discrete_distribution<std::uint32_t, double> ages_;
  std::vector<std::uint64_t> hot_interval_indexes_;
};

// Returns the `count` lowest-sorting loaded shipments of this generator as indexes, in key order.
std::vector<std::uint64_t> sort_indexes_by_key(const Options& options, const ShipmentCodec& codec,
                                               std::uint64_t count);

}  // namespace waybill::bench
