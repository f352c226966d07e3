#include "bench/options.h"

#include <gtest/gtest.h>

namespace waybill::bench {
namespace {

TEST(BenchOptionsTest, EachRateStepAppliesUntilTheNext) {
  Options options;
  options.rate = 100;
  options.rate_steps = {{10, 1.5}, {20, 1}, {20, 3}, {30, 1}};
  ASSERT_TRUE(validate_options(options).ok());
  EXPECT_EQ(options.get_rate(-5), 100);
  EXPECT_EQ(options.get_rate(10), 150);
  EXPECT_EQ(options.get_rate(29.9), 300);
  EXPECT_EQ(options.get_rate(30), 100);
}

TEST(BenchOptionsTest, RefusesInvalidRateSteps) {
  Options options;
  options.rate_steps = {{10, 2}};
  EXPECT_FALSE(validate_options(options).ok()) << "a closed loop has no rate";
  options.rate = 100;
  options.rate_steps = {{10, 2}, {5, 1}};
  EXPECT_FALSE(validate_options(options).ok());
  options.rate_steps = {{10, 0}};
  EXPECT_FALSE(validate_options(options).ok());
}

}  // namespace
}  // namespace waybill::bench
