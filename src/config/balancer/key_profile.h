#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "document/key_interval.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// An amount of data and of operations per second.
struct Weight {
  double bytes = 0;
  double load = 0;
};

inline constexpr double unlimited = std::numeric_limits<double>::infinity();

struct WeightedInterval {
  document::KeyInterval interval;
  Weight weight;
};

// How one shard's data and load in a collection are distributed over its keys. The take_ functions
// remove adjacent keys from the profile and return them, or nullopt if nothing fits.
class KeyProfile {
 public:
  enum class Resolution : std::uint8_t {
    // The shard's segments, whose sizes are exact.
    segments,
    // Segments divided at every sampled key, which isolates hot keys but only estimates sizes.
    sampled_keys,
  };

  KeyProfile(const messages::CollectionStatistics& statistics, Resolution resolution);

  // The most data within `limit`, preferring little load.
  std::optional<WeightedInterval> take_cold_data(Weight limit);
  // The most load within `limit`, preferring little data.
  std::optional<WeightedInterval> take_hot_keys(Weight limit);
  // The lowest keys, up to `max_bytes` but at least one segment, even if they hold no data.
  std::optional<WeightedInterval> take_first_keys(double max_bytes);

 private:
  using Cells = std::vector<WeightedInterval>;

  std::optional<WeightedInterval> take_best_window(Weight limit, double Weight::* sought,
                                                   double Weight::* avoided);
  WeightedInterval take_cells(std::size_t first, std::size_t end);
  bool follows_previous(std::size_t index) const;

  // In key order.
  Cells cells_;
};

// Returns the operations per second on the shard key that was sampled most often.
double get_hottest_key_load(const messages::CollectionStatistics& statistics);

}  // namespace waybill::config
