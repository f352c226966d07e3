#pragma once

#include <cstddef>

namespace waybill {

inline void prefetch_line(const void* address) { __builtin_prefetch(address); }

inline void prefetch_bytes(const void* address, std::size_t byte_count) {
  constexpr std::size_t cache_line_bytes = 64;
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_bytes) {
    prefetch_line(static_cast<const char*>(address) + offset);
  }
}

// Starts to load the first fields of a stored value that a scan will visit soon.
inline void prefetch_value(const char* bytes) { prefetch_bytes(bytes, 192); }

}  // namespace waybill
