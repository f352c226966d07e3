#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace waybill {

std::uint64_t compute_checksum_with_avx2(const char* bytes, std::size_t size, std::uint64_t seed) {
  const std::uint64_t checksum = XXH3_64bits_withSeed(bytes, size, seed);
#ifdef __AVX2__
  // g++ 12 omits this here, which makes later SSE code three times as slow.
  _mm256_zeroupper();
#endif
  return checksum;
}

}  // namespace waybill
