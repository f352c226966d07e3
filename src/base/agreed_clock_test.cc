#include "base/agreed_clock.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

class AgreedClockTest : public testing::Test {
 protected:
  static constexpr Duration true_offset = 1'800'000'000s;

  AgreedClockTest() { clock_.require_agreement(); }

  void record_errors(std::vector<Duration> errors) {
    for (Duration& error : errors) error += true_offset;
    clock_.begin_round(MonotonicTime());
    clock_.record_round(std::move(errors));
  }

  // Returns the error of the corrected time, an hour after the last round.
  Duration get_corrected_error(Duration host_error) const {
    const WallTime true_time(true_offset + 1h);
    return clock_.correct_time(true_time + host_error, MonotonicTime(1h)) - true_time;
  }

  AgreedClock clock_;
};

TEST_F(AgreedClockTest, OneWrongClockIsOutvotedInEitherDirection) {
  for (const Duration error : {Duration(48h), Duration(-48h)}) {
    for (int round = 0; round < 3; ++round) record_errors({error, 0s, 0s});
    EXPECT_EQ(get_corrected_error(error), 0s);
    for (int round = 0; round < 3; ++round) record_errors({error, 0s, 0s, 0s});
    EXPECT_EQ(get_corrected_error(error), 0s);
  }
}

TEST_F(AgreedClockTest, HostClockIsUsedWithinTheTolerance) {
  record_errors({300ms, 0s, 0s});
  EXPECT_EQ(get_corrected_error(300ms), 300ms);
}

TEST_F(AgreedClockTest, OneClockOrTwoThatDisagreeDecideNothing) {
  record_errors({0s});
  record_errors({48h, 0s});
  EXPECT_FALSE(clock_.is_confirmed());
  record_errors({0s, 0s});
  EXPECT_TRUE(clock_.is_confirmed());
  for (int round = 0; round < 3; ++round) record_errors({-48h, 0s});
  EXPECT_EQ(get_corrected_error(-48h), 0s);
}

TEST_F(AgreedClockTest, StepOfEveryClockIsAdoptedInTheSecondRound) {
  record_errors({0s, 0s, 0s});
  record_errors({1h, 1h, 1h});
  EXPECT_EQ(get_corrected_error(1h), 0s);
  record_errors({1h, 1h, 1h});
  EXPECT_EQ(get_corrected_error(1h), 1h);
}

TEST_F(AgreedClockTest, RequestedRoundConfirmsOnlyTheTimeThatItAdopts) {
  record_errors({0s, 0s, 0s});
  const std::uint64_t round = clock_.request_round();
  EXPECT_TRUE(clock_.has_requested_round());
  record_errors({0s, 1h, 1h});
  EXPECT_EQ(clock_.get_finished_round(), round);
  EXPECT_LT(clock_.get_confirming_round(), round);
  record_errors({0s, 1h, 1h});
  EXPECT_GT(clock_.get_confirming_round(), round);
}

TEST_F(AgreedClockTest, TimeIsNotCurrentAfterAJumpUntilAPeerAgrees) {
  record_errors({0s, 0s, 0s});
  EXPECT_TRUE(clock_.is_current(MonotonicTime(AgreedClock::round_interval)));
  EXPECT_FALSE(clock_.is_current(MonotonicTime(2h)));
  clock_.record_peer_agreement(MonotonicTime(2h));
  EXPECT_TRUE(clock_.is_current(MonotonicTime(2h)));
}

TEST_F(AgreedClockTest, GossipRevealsStoppedClocksAlsoIfClusterTimeLeads) {
  clock_.record_round({true_offset, true_offset}, true_offset + 1h);
  const auto is_overtaken = [&](Duration lead) {
    return clock_.is_overtaken(make_hybrid_time(WallTime(true_offset + lead)), MonotonicTime());
  };
  EXPECT_FALSE(is_overtaken(1h));
  EXPECT_TRUE(is_overtaken(1h + 20s));
}

}  // namespace
}  // namespace waybill
