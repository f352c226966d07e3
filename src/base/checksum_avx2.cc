#include "base/checksum_avx2.h"

#include "base/checksum_parts.h"

namespace waybill {

std::uint64_t compute_checksum_with_avx2(const char* bytes, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

std::uint64_t compute_checksum_with_avx2(const char* head, std::size_t head_size, const char* tail,
                                         std::size_t tail_size, std::uint64_t seed) {
  return hash_parts(head, head_size, tail, tail_size, seed);
}

}  // namespace waybill
