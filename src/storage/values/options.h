#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace waybill::storage {

// How short of space the disk is.
enum class SpacePressure : std::uint8_t {
  none,
  // Nothing that only saves time may take space.
  low,
  // Much less garbage is worth collecting.
  full,
  // A write-back waits for space, which nothing else may take.
  exhausted,
};

struct ValueFileOptions {
  // A smaller value stays in the key engine.
  std::uint64_t min_value_bytes = kibibyte;
  // See Options::startup_key_tags.
  std::string_view startup_key_tags;
  // A delta takes at most this part of its value. Compactions rewrite it, so a longer one would
  // cost more than writing the value again.
  std::uint32_t min_value_to_delta_ratio = 16;
  // A file ends with the record that reaches this size.
  std::uint32_t max_file_bytes = 64 * mebibyte;
  // Bounds the keys that one relocation holds. A file's index takes at most about an eighth.
  std::uint64_t relocation_memory_bytes = 16 * mebibyte;
  // Differs each time that a store opens. Salts and the pointers' tag derive from it.
  std::uint64_t random_seed = 0;
  // See EngineFactory::has_real_threads.
  bool may_sleep = false;

  std::uint64_t get_max_index_bytes() const { return relocation_memory_bytes / 8; }
  std::size_t get_dictionary_bytes() const {
    return std::min<std::size_t>(32 * kibibyte, max_file_bytes / 16);
  }
};

}  // namespace waybill::storage
