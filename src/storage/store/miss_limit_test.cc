#include "storage/store/miss_limit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace waybill::storage {
namespace {

// The disk starts 1,000 reads a second. The parameter is the duration of one, in milliseconds.
class MissLimitTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration read_interval = 1ms;

  struct Read {
    std::size_t initial_count;
    Duration delay;
    MonotonicTime end_time;
  };

  void submit_miss() {
    if (!limit_.admit_miss(now_)) {
      ++refusal_count_;
      return;
    }
    start_time_ = std::max(start_time_ + read_interval, now_);
    reads_.push_back({limit_.record_start(1), start_time_ - now_, start_time_ + GetParam() * 1ms});
    max_delay_ = std::max(max_delay_, start_time_ - now_);
  }

  // `load` is a multiple of the capacity. Returns the goodput in the same unit.
  double offer_load(double load, Duration duration) {
    refusal_count_ = 0;
    max_delay_ = {};
    double finished_count = 0;
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      now_ += std::chrono::round<Duration>(read_interval / load);
      for (; !reads_.empty() && reads_.front().end_time <= now_; reads_.pop_front()) {
        const Read& read = reads_.front();
        limit_.record_finish(1, read.initial_count, read.delay, read.delay + GetParam() * 1ms,
                             now_);
        ++finished_count;
      }
      submit_miss();
    }
    return finished_count * to_seconds(read_interval) / to_seconds(duration);
  }

  MissLimit limit_;
  MonotonicTime now_{1h};
  MonotonicTime start_time_;
  std::deque<Read> reads_;
  int refusal_count_ = 0;
  Duration max_delay_{};
};

INSTANTIATE_TEST_SUITE_P(ReadDurations, MissLimitTest, testing::Values(1, 80));

TEST_P(MissLimitTest, OverloadKeepsTheDiskBusyAndItsQueueShort) {
  for (const double load : {1.2, 3.0}) {
    offer_load(load, 3s);
    EXPECT_GE(offer_load(load, 3s), 0.95) << load;
    EXPECT_LE(max_delay_, 80ms) << load;
    offer_load(0.8, 1s);
    offer_load(0.8, 2s);
    EXPECT_EQ(refusal_count_, 0) << load;
  }
}

TEST_P(MissLimitTest, BurstIsAbsorbed) {
  offer_load(0.8, 1s);
  for (int index = 0; index < 200; ++index) submit_miss();
  ASSERT_EQ(refusal_count_, 0);
  offer_load(0.8, 2s);
  EXPECT_EQ(refusal_count_, 0);
  EXPECT_GE(max_delay_, 150ms);
}

}  // namespace
}  // namespace waybill::storage
