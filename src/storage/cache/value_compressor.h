#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "storage/types.h"

union LZ4_stream_u;

namespace waybill::storage {

// Compresses single values in memory with LZ4. One document has little repetition of its own, so
// the first values become a dictionary for all later ones. See journal/cache_split.md.
class ValueCompressor {
 public:
  // A smaller value saves little beside its cache entry, and a larger one delays the event loop.
  static constexpr std::size_t min_value_bytes = 256;
  static constexpr std::size_t max_value_bytes = 16 * 1024;

  ValueCompressor();
  ~ValueCompressor();

  // Returns null if the size is outside the bounds above, if compression saves less than a quarter,
  // or if the value went into the dictionary. For one thread.
  Value compress(std::string_view value);
  // `bytes` is the result of compress for a value of `size` bytes. For any thread.
  Value decompress(std::string_view bytes, std::size_t size) const;

 private:
  // Constant once dictionary_stream_ exists.
  std::string dictionary_;
  std::unique_ptr<LZ4_stream_u> dictionary_stream_;
  std::unique_ptr<LZ4_stream_u> working_stream_;
};

}  // namespace waybill::storage
