#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace waybill {

// The wall time on which several hosts agree, carried forward on this host's monotonic clock. One
// wrong wall clock, this host's included, moves it by at most `tolerance`.
class AgreedClock {
 public:
  // A wall clock's reading minus this host's monotonic time at that moment.
  using Offset = Duration;

  // Clocks agree if they differ by at most this, the resolution of hybrid time.
  static constexpr Duration tolerance = 1s;

  static Offset get_offset(WallTime wall_time, MonotonicTime monotonic_time) {
    return wall_time.time_since_epoch() - monotonic_time.time_since_epoch();
  }

  // Until this is called, the host's clock is trusted, as it is by tools and by unit tests.
  void require_agreement() { requires_agreement_ = true; }

  // Takes one round of readings, one per host that answered, this host included.
  void record_round(std::vector<Offset> offsets);

  // False until a round has found an agreement.
  bool is_confirmed() const { return offset_ || !requires_agreement_; }
  // True until a round has included another host's clock, whether or not they agreed.
  bool is_pending() const { return requires_agreement_ && !has_peer_reading_; }

  // Returns `host_time` unless it disagrees with the agreed time at `now`, and otherwise that time.
  WallTime correct_time(WallTime host_time, MonotonicTime now) const {
    if (!offset_ || are_close(get_offset(host_time, now), *offset_)) return host_time;
    return WallTime(now.time_since_epoch() + *offset_);
  }

 private:
  static bool are_close(Offset left, Offset right) {
    return std::chrono::abs(left - right) <= tolerance;
  }

  bool requires_agreement_ = false;
  bool has_peer_reading_ = false;
  std::optional<Offset> offset_;
  // The result of the last round that had one, whether or not it was adopted.
  Offset last_median_{};
};

}  // namespace waybill
