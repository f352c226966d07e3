#include "replication/control/hand_over_policy.h"

#include <gtest/gtest.h>

namespace waybill::replication {
namespace {

class HandOverPolicyTest : public testing::Test {
 protected:
  // Sheds every `shedding_interval`. Returns the time until the hand-over, or an hour.
  Duration shed_until_hand_over(double speed_ratio, double run_queue_share,
                                Duration shedding_interval = 1s) {
    const MonotonicTime start_time = now_;
    for (; now_ - start_time < 60min; now_ += shedding_interval) {
      if (policy_.observe_shedding(now_) && availability_ >= policy_.get_min_availability(now_) &&
          speed_ratio >= policy_.get_min_speed_ratio(run_queue_share, now_)) {
        policy_.record_hand_over(speed_ratio, now_);
        break;
      }
    }
    return now_ - start_time;
  }

  HandOverPolicy policy_;
  MonotonicTime now_{1s};
  double availability_ = 1;
};

TEST_F(HandOverPolicyTest, MuchFasterFollowerTakesOverAtOnce) {
  EXPECT_EQ(shed_until_hand_over(1.5, 0), 0s);
}

TEST_F(HandOverPolicyTest, SomewhatFasterFollowerTakesOverALastingOverload) {
  EXPECT_EQ(shed_until_hand_over(1.3, 0), 5s);
}

TEST_F(HandOverPolicyTest, EqualFollowerTakesOverFromAPrimaryThatWaitsForACpu) {
  EXPECT_EQ(shed_until_hand_over(1, 0.3, 5s), 5s);
}

TEST_F(HandOverPolicyTest, TrialsOfEqualMachinesBecomeRare) {
  EXPECT_EQ(shed_until_hand_over(1, 0), 40s);
  EXPECT_GE(shed_until_hand_over(1, 0), 160s);
  EXPECT_GE(shed_until_hand_over(1, 0), 640s);
}

TEST_F(HandOverPolicyTest, FollowerWithLittleCpuTimeGetsOnlyTrials) {
  availability_ = 0.4;
  EXPECT_EQ(shed_until_hand_over(2, 0.5), 40s);
  EXPECT_GE(shed_until_hand_over(2, 0.5), 160s);
}

TEST_F(HandOverPolicyTest, SlowerFollowerOrSeparatePeaksCauseNoHandOver) {
  EXPECT_EQ(shed_until_hand_over(0.8, 0.5), 60min);
  now_ += 1min;
  EXPECT_EQ(shed_until_hand_over(1.3, 0.5, 20s), 60min);
}

}  // namespace
}  // namespace waybill::replication
