#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/lz4_codec.h"
#include "storage/types.h"

namespace waybill::storage {

// Returns `block` as a value for decompress_value, or null if it saves less than a quarter of
// `value_bytes` or those are outside the bounds of ValueCompressor. `dictionary` may be null.
Value make_compressed_value(std::string block, std::shared_ptr<const std::string> dictionary,
                            std::size_t value_bytes);
Value decompress_value(const Value& compressed, std::size_t value_bytes);

// Compresses single values in memory with LZ4. One document has little repetition of its own, so
// the first values become a dictionary for all later ones. See journal/cache_split.md.
class ValueCompressor {
 public:
  // A smaller value saves little beside its cache entry, and a larger one delays the event loop.
  static constexpr std::size_t min_value_bytes = 256;
  static constexpr std::size_t max_value_bytes = 16 * 1024;

  // As make_compressed_value, but also null if the value went into the dictionary. For one thread.
  Value compress(std::string_view value);

 private:
  // Constant once encoder_ exists.
  std::shared_ptr<std::string> dictionary_ = std::make_shared<std::string>();
  std::optional<Lz4Encoder> encoder_;
};

}  // namespace waybill::storage
