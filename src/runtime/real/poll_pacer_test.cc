#include "runtime/real/poll_pacer.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

// Runs 10,000 polls that are `gap` apart unless paced, and returns how many were paced. A paced
// poll finds `events_per_interval` events.
int count_paced_polls(Duration interval, Duration gap, int events_per_interval) {
  PollPacer pacer(interval);
  MonotonicTime now(1s);
  int paced_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    now += gap;
    const bool is_paced = pacer.get_next_poll_time() > now;
    if (is_paced) now = pacer.get_next_poll_time();
    paced_count += is_paced ? 1 : 0;
    pacer.record_poll(now, is_paced ? events_per_interval : 1, is_paced);
  }
  return paced_count;
}

TEST(PollPacer, PacesConcurrentTraffic) { EXPECT_GT(count_paced_polls(500us, 50us, 4), 9'900); }
TEST(PollPacer, RarelyDelaysALoneClient) { EXPECT_LE(count_paced_polls(500us, 50us, 1), 11); }
TEST(PollPacer, NeverPacesAnIdleLoop) { EXPECT_EQ(count_paced_polls(500us, 10ms, 4), 0); }
TEST(PollPacer, ZeroIntervalDisablesPacing) { EXPECT_EQ(count_paced_polls(0us, 50us, 4), 0); }

}  // namespace
}  // namespace waybill
