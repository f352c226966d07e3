#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/lz4_codec.h"
#include "storage/types.h"

namespace waybill::storage {

// Compresses single values in memory with LZ4. One document has little repetition of its own, so
// the first values become a dictionary for all later ones. See journal/cache_split.md.
class ValueCompressor {
 public:
  // A smaller value saves little beside its cache entry, and a larger one delays the event loop.
  static constexpr std::size_t min_value_bytes = 256;
  static constexpr std::size_t max_value_bytes = 16 * 1024;

  // Returns null if the size is outside the bounds above, if compression saves less than a quarter,
  // or if the value went into the dictionary. For one thread.
  Value compress(std::string_view value);
  // `bytes` is the result of compress for a value of `size` bytes. For any thread.
  Value decompress(std::string_view bytes, std::size_t size) const;

 private:
  // Constant once encoder_ exists.
  std::string dictionary_;
  std::optional<Lz4Encoder> encoder_;
};

}  // namespace waybill::storage
