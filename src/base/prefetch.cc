#include "base/prefetch.h"

namespace waybill {

void PrefetchList::prefetch_all() const {
  constexpr std::uintptr_t cache_line_bytes = 64;
  for (std::size_t index = 0; index < count_; ++index) {
    const std::size_t offset =
        reinterpret_cast<std::uintptr_t>(addresses_[index]) % cache_line_bytes;
    prefetch_bytes(static_cast<const char*>(addresses_[index]) - offset,
                   byte_counts_[index] + offset);
  }
}

}  // namespace waybill
