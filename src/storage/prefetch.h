#pragma once

#include <cstddef>

namespace waybill::storage {

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, g++ 12 infers that a function which only prefetches is pure, and removes
  // every call of it.
  asm volatile("");
}

// Starts to load the first fields of a value that a Visitor will receive soon.
inline void prefetch_value(const char* bytes) {
  constexpr std::size_t cache_line_bytes = 64;
  prefetch_line(bytes);
  prefetch_line(bytes + cache_line_bytes);
  prefetch_line(bytes + 2 * cache_line_bytes);
}

}  // namespace waybill::storage
