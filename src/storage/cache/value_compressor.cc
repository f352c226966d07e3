#include "storage/cache/value_compressor.h"

#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "storage/shared_dictionary.h"

namespace waybill::storage {
namespace {

constexpr std::size_t min_dictionary_bytes = 16 * kibibyte;

struct CompressedValue {
  std::string block;
  std::shared_ptr<const std::string> dictionary;
};
// decompress_value casts the address of the first member.
static_assert(std::is_standard_layout_v<CompressedValue>);

bool has_compressible_size(std::size_t value_bytes) {
  return value_bytes >= ValueCompressor::min_value_bytes &&
         value_bytes <= ValueCompressor::max_value_bytes;
}

}  // namespace

Value make_compressed_value(std::string block, std::shared_ptr<const std::string> dictionary,
                            std::size_t value_bytes) {
  if (!has_compressible_size(value_bytes) || block.size() > value_bytes / 4 * 3) return nullptr;
  auto owner = std::make_shared<const CompressedValue>(std::move(block), std::move(dictionary));
  const std::string* const bytes = &owner->block;
  return {std::move(owner), bytes};
}

Value decompress_value(const Value& compressed, std::size_t value_bytes) {
  const auto& [block, dictionary] = *reinterpret_cast<const CompressedValue*>(compressed.get());
  std::string value;
  CHECK(decompress_block(block, dictionary, value_bytes, value),
        "a cached value does not decompress to {} bytes", value_bytes);
  return make_value(std::move(value));
}

Value ValueCompressor::compress(std::string_view value) {
  if (!has_compressible_size(value.size())) return nullptr;
  if (!encoder_) {
    *dictionary_ += value;
    if (dictionary_->size() >= min_dictionary_bytes) encoder_.emplace(*dictionary_);
    return nullptr;
  }
  std::array<char, Lz4Encoder::bound_compressed_bytes(max_value_bytes)> buffer;
  const std::size_t size = encoder_->compress_value(value, buffer.data());
  return make_compressed_value(std::string(buffer.data(), size), dictionary_, value.size());
}

}  // namespace waybill::storage
