#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace waybill {

// A key's first 16 bytes, zero-padded, as an integer. Keys whose heads differ are in the order of
// their heads, so a search of an array of heads reads no key unless it finds an equal head.
using KeyHead = unsigned __int128;

inline KeyHead make_key_head(std::string_view key) {
  std::array<char, sizeof(KeyHead)> padded{};
  const char* bytes = key.data();
  if (key.size() < padded.size()) {
    key.copy(padded.data(), padded.size());
    bytes = padded.data();
  }
  return KeyHead{load_big_endian<std::uint64_t>(bytes)} << 64U |
         load_big_endian<std::uint64_t>(bytes + sizeof(std::uint64_t));
}

}  // namespace waybill
