#include "base/bytes.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/checksum_avx2.h"
#include "base/checksum_parts.h"

namespace waybill {

std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed) {
#ifdef __x86_64__
  // XXH3 uses vector instructions only above this size.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return compute_checksum_with_avx2(bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t compute_joined_checksum(std::string_view head, std::string_view tail,
                                      std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return compute_checksum_with_avx2(head.data(), head.size(), tail.data(), tail.size(), seed);
  }
#endif
  return hash_parts(head.data(), head.size(), tail.data(), tail.size(), seed);
}

std::string to_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string quote_json(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    if (character == '"' || character == '\\') {
      quoted += {'\\', character};
    } else if (static_cast<unsigned char>(character) < 0x20 || character == 0x7f) {
      quoted += fmt::format("\\u{:04x}", static_cast<int>(character));
    } else {
      quoted += character;
    }
  }
  return quoted + '"';
}

}  // namespace waybill
