#include "bench/key_distribution.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace waybill::bench {
namespace {

// Returns Zipf weights whose head is flattened until no weight exceeds max_share of their sum.
std::vector<double> compute_weights(std::uint64_t count, double exponent, double max_share) {
  std::vector<double> weights(count);
  for (std::uint64_t age = 0; age < count; ++age) {
    weights[age] = std::pow(static_cast<double>(age + 1), -exponent);
  }
  double tail_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  std::uint64_t head_count = 0;
  while (head_count + 1 < count &&
         weights[head_count] >
             max_share * (tail_sum + static_cast<double>(head_count) * weights[head_count])) {
    tail_sum -= weights[head_count++];
  }
  std::fill_n(weights.begin(), head_count, weights[head_count]);
  return weights;
}

}  // namespace

KeyDistribution::KeyDistribution(const Options& options, const ShipmentCodec& codec)
    : options_(options),
      loaded_count_(options.get_loaded_count()),
      ages_(compute_weights(loaded_count_, options.zipf_exponent,
                            options.max_key_share * static_cast<double>(options.generator_count))) {
  if (options.hot_interval_share > 0) {
    const double count = std::ceil(options.hot_interval_width * static_cast<double>(loaded_count_));
    hot_interval_indexes_ =
        sort_indexes_by_key(options, codec, static_cast<std::uint64_t>(std::max(count, 1.0)));
  }
}

std::uint64_t KeyDistribution::choose_index(Random& random, std::uint64_t deleted_count,
                                            std::uint64_t index_count) const {
  const double fraction = random.generate_fraction();
  if (fraction < options_.hot_key_share) return loaded_count_ - 1;
  if (fraction < options_.hot_key_share + options_.hot_interval_share) {
    return hot_interval_indexes_[random() % hot_interval_indexes_.size()];
  }
  const std::uint64_t age = ages_(random);
  const bool is_recent =
      random.generate_fraction() < options_.recent_share || loaded_count_ - 1 - age < deleted_count;
  return (is_recent ? index_count : loaded_count_) - 1 - age;
}

std::vector<std::uint64_t> sort_indexes_by_key(const Options& options, const ShipmentCodec& codec,
                                               std::uint64_t count) {
  std::vector<std::uint64_t> indexes(options.get_loaded_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::uint64_t index) {
    return codec.get_position(options.get_shipment_number(index));
  });
  indexes.resize(count);
  return indexes;
}

}  // namespace waybill::bench
