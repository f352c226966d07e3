#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/hybrid_clock.h"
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
  // The most by which the agreed times of two nodes differ if both are right.
  static constexpr Duration max_difference = 2 * tolerance;

  // Between rounds, the monotonic clock carries the agreed time.
  static constexpr Duration round_interval = 5s;

  static Offset get_offset(WallTime wall_time, MonotonicTime monotonic_time) {
    return wall_time.time_since_epoch() - monotonic_time.time_since_epoch();
  }

  static Offset get_offset(HybridTime time, MonotonicTime monotonic_time) {
    return get_offset(WallTime(get_seconds(time) * 1s), monotonic_time);
  }

  // Until this is called, the host's clock is trusted, as it is by tools and by unit tests.
  void require_agreement() { requires_agreement_ = true; }

  // Rounds are numbered from 1, and do not overlap. Call this before a round's first reading.
  void begin_round(MonotonicTime now) {
    ++started_round_;
    round_start_time_ = now;
  }
  // Takes one round of readings, at most one per host. `hybrid_offset` is
  // that of this node's hybrid clock.
  void record_round(std::vector<Offset> offsets, Offset hybrid_offset = {});
  // A peer's time agreed with this node's at `time`.
  void record_peer_agreement(MonotonicTime time) { agreement_time_ = time; }
  // Ends is_pending, also for a round of one reading.
  void record_peer_reading() { has_peer_reading_ = true; }

  // `listener` is called by request_round.
  void set_request_listener(std::function<void()> listener) { listener_ = std::move(listener); }
  // Asks for a round without delay, and returns its number.
  std::uint64_t request_round();
  bool has_requested_round() const { return requested_round_ > started_round_; }
  std::uint64_t get_finished_round() const { return finished_round_; }
  // The last round whose result is the agreed time.
  std::uint64_t get_confirming_round() const { return confirming_round_; }

  // True if `hybrid_time`, which other nodes advance, has gained on the agreed time since the last
  // confirming round, as it does while this host's clocks are stopped.
  bool is_overtaken(HybridTime hybrid_time, MonotonicTime now) const {
    return offset_ && get_offset(hybrid_time, now) > hybrid_offset_ + max_difference;
  }

  // False until a round has found an agreement.
  bool is_confirmed() const { return offset_ || !requires_agreement_; }
  // True if another host has agreed with this node's time within about one round_interval. A jump
  // of the monotonic clock, which moves the agreed time, therefore makes it false.
  bool is_current(MonotonicTime now) const {
    if (!requires_agreement_) return true;
    return offset_ && now <= agreement_time_ + round_interval + max_difference;
  }
  // True if the last round's result differs from the agreed time, and from `host_offset` too.
  bool is_outvoted(Offset host_offset) const {
    return offset_ && !are_close(last_median_, *offset_) && !are_close(last_median_, host_offset);
  }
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
  // At the last confirming round, and at least offset_. Cluster time may lead the wall clocks.
  Offset hybrid_offset_{};
  MonotonicTime round_start_time_;
  MonotonicTime agreement_time_ = MonotonicTime::min();
  std::uint64_t requested_round_ = 0;
  std::uint64_t started_round_ = 0;
  std::uint64_t finished_round_ = 0;
  std::uint64_t confirming_round_ = 0;
  std::function<void()> listener_;
};

}  // namespace waybill
