#include "base/bytes.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/checksum_avx2.h"
#include "base/checksum_parts.h"

namespace waybill {
namespace {

// Returns the size of the first character of `text`, or 0 if it is not valid UTF-8.
std::size_t measure_utf8_sequence(std::string_view text) {
  const auto lead = static_cast<unsigned char>(text.front());
  const std::size_t byte_count = std::countl_one(lead);
  if (byte_count == 0) return 1;
  if (byte_count == 1 || byte_count > 4 || byte_count > text.size()) return 0;
  char32_t code_point = lead & (0x7fU >> byte_count);
  for (const char byte : text.substr(1, byte_count - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr char32_t minimums[] = {0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point < minimums[byte_count - 2] || code_point > 0x10ffff || is_surrogate
             ? 0
             : byte_count;
}

}  // namespace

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
  while (!text.empty()) {
    const char character = text.front();
    const std::size_t byte_count = measure_utf8_sequence(text);
    if (byte_count == 0) {
      quoted += "\uFFFD";
    } else if (character == '"' || character == '\\') {
      quoted += {'\\', character};
    } else if (static_cast<unsigned char>(character) < 0x20 || character == 0x7f) {
      quoted += fmt::format("\\u{:04x}", static_cast<int>(character));
    } else {
      quoted += text.substr(0, byte_count);
    }
    text.remove_prefix(std::max<std::size_t>(byte_count, 1));
  }
  return quoted + '"';
}

}  // namespace waybill
