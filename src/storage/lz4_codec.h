#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

union LZ4_stream_u;

namespace waybill::storage {

// Compresses independent values with one dictionary. For one thread.
class Lz4Encoder {
 public:
  // `dictionary` may be empty, and outlives the encoder.
  explicit Lz4Encoder(std::string_view dictionary);
  ~Lz4Encoder();

  static constexpr std::size_t bound_compressed_bytes(std::size_t value_bytes) {
    return value_bytes + value_bytes / 255 + 16;
  }
  // `target` has room for bound_compressed_bytes. Returns the size of the result.
  std::size_t compress_value(std::string_view value, char* target);

 private:
  std::unique_ptr<LZ4_stream_u> dictionary_stream_;
  std::unique_ptr<LZ4_stream_u> working_stream_;
};

// Returns false unless `bytes` decompresses to exactly value.size() bytes.
[[nodiscard]] bool decompress_lz4(std::string_view bytes, std::string_view dictionary,
                                  std::span<char> value);

// Describes a value in memory that may be an LZ4 block, which is shorter than the value.
struct Compression {
  // A shorter value is never compressed.
  static constexpr std::size_t min_value_bytes = 64;

  // Null if the value is not compressed.
  const std::string_view* dictionary = nullptr;
  std::uint32_t value_bytes = 0;

  bool is_compressed() const { return dictionary != nullptr; }
  // Returns the value that `stored` holds: `stored` itself, or a view of `buffer`.
  std::string_view decode_value(std::string_view stored, std::string& buffer) const;
};

}  // namespace waybill::storage
