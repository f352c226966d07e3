#pragma once

#include <algorithm>
#include <cstdint>

#include "base/identifiers.h"
#include "base/time.h"

namespace waybill {

// Unix seconds in the high 32 bits and a counter in the low 32: the layout of a BSON timestamp.
enum class HybridTime : std::uint64_t {};

constexpr HybridTime make_hybrid_time(WallTime wall_time) {
  return HybridTime{static_cast<std::uint64_t>(wall_time.time_since_epoch() / 1s) << 32};
}

constexpr std::uint32_t get_seconds(HybridTime time) { return to_underlying(time) >> 32; }

// A clock that never decreases and orders every event after all times that it has observed.
class HybridClock {
 public:
  // Returns the greatest time generated or observed so far.
  HybridTime get_time() const { return time_; }

  // Returns a time greater than every time generated or observed so far.
  HybridTime generate_time(WallTime wall_time) {
    time_ = get_successor(std::max(time_, make_hybrid_time(wall_time)));
    return time_;
  }

  void observe_time(HybridTime time) { time_ = std::max(time_, time); }

 private:
  HybridTime time_{};
};

}  // namespace waybill
