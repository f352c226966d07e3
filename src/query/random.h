#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace waybill::query {

// Advances `state` and returns a pseudo-random number in [0, 1). Any initial state is valid.
inline double draw_fraction(std::uint64_t& state) {
  state = compute_checksum("fraction", state);
  return static_cast<double>(state >> 11) * 0x1p-53;
}

}  // namespace waybill::query
