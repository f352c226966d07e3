#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace waybill {

// Names of all probes linked into the program, reached or not. Constant once main has started.
const std::vector<std::string_view>& get_probe_names();

// Hit counts, parallel to get_probe_names().
using ProbeCounts = std::vector<std::uint64_t>;

namespace probe_internal {

std::size_t register_probe(std::string_view name);

template <std::size_t size>
struct Name {
  constexpr Name(const char (&literal)[size]) { std::copy_n(literal, size, text); }
  char text[size]{};
};

template <Name name>
struct Registration {
  static inline const std::size_t index = register_probe(name.text);
};

}  // namespace probe_internal
}  // namespace waybill

// Records that a rare path ran. The simulator reports every probe that no seed reached.
#define WAYBILL_PROBE(runtime, name) \
  (runtime).record_probe(::waybill::probe_internal::Registration<name>::index)
