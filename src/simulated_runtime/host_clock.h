#pragma once

#include <cstdint>

#include "simulated_runtime/event_queue.h"

namespace waybill::simulated_runtime {

// Real time at the start of the simulation.
inline constexpr WallTime start_wall_time{1'800'000'000s};

// One host's monotonic and wall clocks as functions of true time.
class HostClock {
 public:
  HostClock(const EventQueue& events, Duration uptime) : events_(events) { reboot(uptime); }

  // Returns the reading at `delay` after the world's time.
  MonotonicTime get_monotonic_time(Duration delay = 0ns) const {
    const Duration elapsed = is_frozen_ ? 0ns : events_.get_time() + delay - anchor_time_;
    return anchor_reading_ + elapsed + elapsed * drift_ppm_ / million;
  }
  WallTime get_wall_time() const { return WallTime(wall_offset_ + events_.get_time()); }

  // Returns a true time at which get_monotonic_time() is at least `deadline`.
  SimulatedTime convert_deadline(MonotonicTime deadline) const {
    if (deadline <= anchor_reading_) return anchor_time_;
    if (deadline >= anchor_reading_ + max_deadline_distance) return SimulatedTime::max();
    const Duration distance = deadline - anchor_reading_;
    if (drift_ppm_ == 0) return anchor_time_ + distance;
    return anchor_time_ + distance - distance * drift_ppm_ / (million + drift_ppm_) + 2ns;
  }

  // Makes the monotonic clock run fast (positive) or slow. Requires |drift_ppm| <= 100,000.
  void set_drift_ppm(std::int64_t drift_ppm) {
    set_anchor(get_monotonic_time());
    drift_ppm_ = drift_ppm;
  }
  void jump_wall_time(Duration distance) { wall_offset_ += distance; }
  // Restarts the monotonic clock at `uptime`.
  void reboot(Duration uptime) {
    set_anchor(MonotonicTime(uptime));
    is_frozen_ = false;
  }
  // While frozen, as in a paused virtual machine, the monotonic clock stands still, no process runs
  // and traffic to the host is held.
  void set_frozen(bool is_frozen) {
    set_anchor(get_monotonic_time());
    is_frozen_ = is_frozen;
  }
  bool is_frozen() const { return is_frozen_; }
  // How far the wall clock is ahead of real time.
  Duration get_wall_error() const { return wall_offset_ - start_wall_time.time_since_epoch(); }

 private:
  void set_anchor(MonotonicTime reading) {
    anchor_time_ = events_.get_time();
    anchor_reading_ = reading;
  }

  static constexpr std::int64_t million = 1'000'000;
  // Later deadlines never fire. The bound keeps distance * drift_ppm within 63 bits.
  static constexpr Duration max_deadline_distance = 24h;

  const EventQueue& events_;
  SimulatedTime anchor_time_{};
  MonotonicTime anchor_reading_{};
  std::int64_t drift_ppm_ = 0;
  bool is_frozen_ = false;
  Duration wall_offset_ = start_wall_time.time_since_epoch();
};

}  // namespace waybill::simulated_runtime
