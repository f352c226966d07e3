#pragma once

#include "runtime/backoff.h"

namespace waybill {

// Returns true once a round of clock readings that began after this call has confirmed the agreed
// time, which is then right even if this host's clocks had stopped. Returns false if the readings
// decide nothing, and at `deadline`.
inline Task<bool> verify_agreed_clock(Runtime& runtime, MonotonicTime deadline) {
  // A step of the time is adopted in its second round.
  constexpr int max_round_count = 2;
  AgreedClock& clock = runtime.get_agreed_clock();
  for (int count = 0; count < max_round_count; ++count) {
    const std::uint64_t round = clock.request_round();
    for (Backoff backoff(1ms, 20ms); clock.get_finished_round() < round;) {
      if (runtime.get_monotonic_time() >= deadline) co_return false;
      co_await backoff.wait(runtime, deadline);
    }
    if (clock.get_confirming_round() >= round) co_return true;
  }
  co_return false;
}

}  // namespace waybill
