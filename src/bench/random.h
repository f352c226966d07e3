#pragma once

#include <cstdint>

namespace waybill::bench {

// SplitMix64. Seeding is free, so each shipment's content can have its own generator.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(std::uint64_t seed = 0) : state_(seed) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return UINT64_MAX; }

  result_type operator()() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

 private:
  std::uint64_t state_;
};

// Returns a uniform 64-bit value that depends on both arguments.
inline std::uint64_t combine_bits(std::uint64_t first, std::uint64_t second) {
  return Random(Random(first)() ^ second)();
}

// Returns a value in [0, 1).
inline double generate_fraction(Random& random) {
  return static_cast<double>(random() >> 11) * 0x1p-53;
}

}  // namespace waybill::bench
