#pragma once

#include <chrono>
#include <cstdint>

namespace waybill {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Tag for a node's CLOCK_BOOTTIME. Its readings are not comparable between nodes or reboots.
struct MonotonicClock {
  using duration = Duration;
};
using MonotonicTime = std::chrono::time_point<MonotonicClock, Duration>;

// Unix time. It may jump, so it never affects safety.
using WallTime = std::chrono::sys_time<Duration>;

inline constexpr MonotonicTime no_deadline = MonotonicTime::max();

constexpr std::int64_t to_milliseconds(Duration duration) { return duration / 1ms; }
constexpr std::int64_t to_microseconds(Duration duration) { return duration / 1us; }
constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace waybill
