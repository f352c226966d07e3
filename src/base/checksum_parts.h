#pragma once

#include <cstddef>
#include <cstdint>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace waybill {

// The checksum of `head` followed by `tail`. It is static, so that each source file that includes
// it has a copy for its own instruction set.
static inline std::uint64_t hash_parts(const char* head, std::size_t head_size, const char* tail,
                                       std::size_t tail_size, std::uint64_t seed) {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset_withSeed(&state, seed);
  XXH3_64bits_update(&state, head, head_size);
  XXH3_64bits_update(&state, tail, tail_size);
  return XXH3_64bits_digest(&state);
}

}  // namespace waybill
