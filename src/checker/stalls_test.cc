#include "checker/stalls.h"

#include <gtest/gtest.h>

#include <vector>

namespace waybill::checker {
namespace {

TEST(Stalls, CountOverlappingSlowRequestsOnce) {
  const std::vector<RequestTiming> requests = {
      {0ms, 10ms, true}, {100ms, 400ms, true}, {200ms, 450ms, true}, {900ms, 950ms, true}};
  EXPECT_EQ(measure_stall(requests, 10ms, 0s, 1s), 400ms);
  EXPECT_EQ(measure_stall(requests, 10ms, 300ms, 920ms), 170ms);
  EXPECT_EQ(measure_stall(requests, 300ms, 0s, 1s), 0ms);
}

TEST(Stalls, CountAFastFailure) {
  const std::vector<RequestTiming> requests = {{100ms, 101ms, false}};
  EXPECT_EQ(measure_stall(requests, 10ms, 0s, 1s), 10ms);
}

TEST(Stalls, DrainTimeFollowsFromSpareCapacity) {
  EXPECT_EQ(compute_drain_time(0.75, 0.5, 4s), 4s);
  EXPECT_EQ(compute_drain_time(0.5, 0.75, 4s), 0s);
}

}  // namespace
}  // namespace waybill::checker
