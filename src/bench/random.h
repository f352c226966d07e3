#pragma once

#include <cstdint>

#include "base/split_mix.h"

namespace waybill::bench {

// Seeding is free, so each shipment's content can have its own generator.
using Random = SplitMix64;

// Returns a uniform 64-bit value that depends on both arguments.
inline std::uint64_t combine_bits(std::uint64_t first, std::uint64_t second) {
  return Random(Random(first)() ^ second)();
}

}  // namespace waybill::bench
