#include "storage/cache/value_compressor.h"

#define LZ4_STATIC_LINKING_ONLY
#include <lz4.h>

#include <array>

#include "base/bytes.h"
#include "base/check.h"

namespace waybill::storage {
namespace {

constexpr std::size_t min_dictionary_bytes = 16 * kibibyte;

std::unique_ptr<LZ4_stream_t> make_stream() {
  auto stream = std::make_unique<LZ4_stream_t>();
  LZ4_initStream(stream.get(), sizeof(LZ4_stream_t));
  return stream;
}

}  // namespace

ValueCompressor::ValueCompressor() = default;
ValueCompressor::~ValueCompressor() = default;

Value ValueCompressor::compress(std::string_view value) {
  if (value.size() < min_value_bytes || value.size() > max_value_bytes) return nullptr;
  if (!dictionary_stream_) {
    dictionary_ += value;
    if (dictionary_.size() < min_dictionary_bytes) return nullptr;
    dictionary_stream_ = make_stream();
    working_stream_ = make_stream();
    LZ4_loadDict(dictionary_stream_.get(), dictionary_.data(), int(dictionary_.size()));
    return nullptr;
  }
  LZ4_resetStream_fast(working_stream_.get());
  LZ4_attach_dictionary(working_stream_.get(), dictionary_stream_.get());
  // An output limit would make LZ4 fail, which leaves the stream undefined.
  std::array<char, LZ4_COMPRESSBOUND(max_value_bytes)> buffer;
  const auto size = std::size_t(LZ4_compress_fast_continue(
      working_stream_.get(), value.data(), buffer.data(), int(value.size()), buffer.size(), 1));
  return size <= value.size() / 4 * 3 ? make_value(std::string(buffer.data(), size)) : nullptr;
}

Value ValueCompressor::decompress(std::string_view bytes, std::size_t size) const {
  std::string value(size, '\0');
  const int result =
      LZ4_decompress_safe_usingDict(bytes.data(), value.data(), int(bytes.size()), int(size),
                                    dictionary_.data(), int(dictionary_.size()));
  CHECK(result == int(size), "a cached value decompressed to {} bytes, expected {}", result, size);
  return make_value(std::move(value));
}

}  // namespace waybill::storage
