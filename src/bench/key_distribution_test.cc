#include "bench/key_distribution.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace waybill::bench {
namespace {

constexpr int draw_count = 400'000;

std::vector<double> measure_shares(const Options& options) {
  const ShipmentCodec codec(options);
  const KeyDistribution keys(options, codec);
  Random random(1);
  std::vector<double> shares(options.document_count);
  for (int draw = 0; draw < draw_count; ++draw) {
    shares.at(keys.choose_index(random, 0, options.document_count)) += 1.0 / draw_count;
  }
  return shares;
}

TEST(KeyDistributionTest, NewestShipmentHasTheZipfShare) {
  // The 100,000 weights at exponent 0.99 add up to 12.78.
  EXPECT_NEAR(measure_shares(Options()).back(), 1 / 12.78, 0.003);
}

TEST(KeyDistributionTest, CapLimitsEveryKey) {
  Options options;
  options.max_key_share = 0.005;
  EXPECT_NEAR(std::ranges::max(measure_shares(options)), 0.005, 0.0004);
}

TEST(KeyDistributionTest, HotIntervalHoldsTheLowestKeys) {
  Options options;
  options.hot_interval_share = 0.5;
  options.zipf_exponent = 0;
  const ShipmentCodec codec(options);
  const std::vector<double> shares = measure_shares(options);
  double interval_share = 0;
  for (std::uint64_t index = 0; index < shares.size(); ++index) {
    if (codec.get_position(index) < UINT64_MAX / 50) interval_share += shares[index];
  }
  EXPECT_NEAR(interval_share, 0.51, 0.01);
}

}  // namespace
}  // namespace waybill::bench
