#include "storage/cache/value_compressor.h"

#include <array>

#include "base/bytes.h"
#include "base/check.h"

namespace waybill::storage {
namespace {

constexpr std::size_t min_dictionary_bytes = 16 * kibibyte;

}  // namespace

Value ValueCompressor::compress(std::string_view value) {
  if (value.size() < min_value_bytes || value.size() > max_value_bytes) return nullptr;
  if (!encoder_) {
    dictionary_ += value;
    if (dictionary_.size() >= min_dictionary_bytes) encoder_.emplace(dictionary_);
    return nullptr;
  }
  std::array<char, Lz4Encoder::bound_compressed_bytes(max_value_bytes)> buffer;
  const std::size_t size = encoder_->compress_value(value, buffer.data());
  return size <= value.size() / 4 * 3 ? make_value(std::string(buffer.data(), size)) : nullptr;
}

Value ValueCompressor::decompress(std::string_view bytes, std::size_t size) const {
  std::string value(size, '\0');
  CHECK(decompress_lz4(bytes, dictionary_, value), "a cached value does not decompress to {} bytes",
        size);
  return make_value(std::move(value));
}

}  // namespace waybill::storage
