#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/split_mix.h"
#include "base/time.h"

namespace waybill::simulated_runtime {

// Unlike the standard distributions, its results are the same on every platform.
class Random {
 public:
  explicit Random(std::uint64_t seed) : generator_(seed) {}

  std::uint64_t generate() { return generator_(); }

  // Returns a value in [0, bound). Requires bound > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return generate() % bound; }
  // Returns a value in [minimum, maximum].
  std::int64_t draw_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_below(maximum - minimum + 1));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  // Returns true with `probability`.
  bool draw_boolean(double probability = 0.5) {
    return probability > 0 && generator_.generate_fraction() < probability;
  }

  // Requires a non-empty container.
  template <typename Container>
  auto& choose_element(Container& container) {
    return *std::next(container.begin(), draw_below(container.size()));
  }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return choose_element(values);
  }

  // Returns an independent generator.
  Random fork() { return Random(generate()); }

 private:
  SplitMix64 generator_;
};

// Usually a duration in [minimum, maximum]; with spike_probability, up to spike_maximum more.
struct LatencyModel {
  Duration draw_latency(Random& random) const {
    const Duration latency = random.draw_duration(minimum, maximum);
    if (!random.draw_boolean(spike_probability)) return latency;
    return latency + random.draw_duration(0ns, spike_maximum);
  }

  Duration minimum{};
  Duration maximum{};
  double spike_probability = 0;
  Duration spike_maximum{};
};

}  // namespace waybill::simulated_runtime
