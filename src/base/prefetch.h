#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

namespace waybill {

inline constexpr std::size_t cache_line_bytes = 64;

inline void prefetch_line(const void* address) { __builtin_prefetch(address); }

inline void prefetch_bytes(const void* address, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_bytes) {
    prefetch_line(static_cast<const char*>(address) + offset);
  }
}

// The same into the second-level cache, which accepts more misses at once. For bytes that are
// read after other work.
inline void prefetch_bytes_early(const void* address, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_bytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset, /*rw=*/0, /*locality=*/2);
  }
}

// Reserves `byte_count` bytes that are about to be written. New memory is rarely in the CPU's
// cache, and stores miss it almost one at a time, while prefetches overlap.
inline void reserve_prefetched(std::string& buffer, std::size_t byte_count) {
  // The CPU's own prefetcher continues from here.
  constexpr std::size_t max_prefetched_bytes = 4096;
  buffer.reserve(byte_count);
  prefetch_bytes(buffer.data(), std::min(byte_count, max_prefetched_bytes));
}

// Starts to load the first fields of a stored value that a scan will visit soon.
inline void prefetch_value(const char* bytes) { prefetch_bytes(bytes, 192); }

// Memory that is used together, but is reached through a chain of pointers. Loading all of it at
// once takes about as long as one cache miss. The memory may have been freed meanwhile.
class PrefetchList {
 public:
  // Has no effect on a full list. Only the first 65,535 bytes count.
  void add_bytes(const void* address, std::size_t byte_count) {
    if (count_ == addresses_.size()) return;
    addresses_[count_] = address;
    byte_counts_[count_++] = byte_count < UINT16_MAX ? byte_count : UINT16_MAX;
  }
  template <typename T>
  void add_object(const T& object) {
    add_bytes(&object, sizeof(T));
  }
  void prefetch_all() const;

 private:
  static constexpr std::size_t capacity = 10;

  std::uint16_t count_ = 0;
  std::array<std::uint16_t, capacity> byte_counts_{};
  std::array<const void*, capacity> addresses_{};
};

}  // namespace waybill
