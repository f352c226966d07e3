#include "storage/lz4_codec.h"

#define LZ4_STATIC_LINKING_ONLY
#include <lz4.h>

#include "base/bytes.h"
#include "base/check.h"

namespace waybill::storage {
namespace {

static_assert(Lz4Encoder::bound_compressed_bytes(100'000) == LZ4_COMPRESSBOUND(100'000));

// A longer value gains little from a dictionary, and takes half the time without one. See
// journal/compress_once.md.
constexpr std::size_t max_dictionary_value_bytes = 16 * kibibyte;

std::unique_ptr<LZ4_stream_t> make_stream() {
  auto stream = std::make_unique<LZ4_stream_t>();
  LZ4_initStream(stream.get(), sizeof(LZ4_stream_t));
  return stream;
}

}  // namespace

Lz4Encoder::Lz4Encoder(std::string_view dictionary)
    : dictionary_stream_(make_stream()), working_stream_(make_stream()) {
  LZ4_loadDict(dictionary_stream_.get(), dictionary.data(), int(dictionary.size()));
}

Lz4Encoder::~Lz4Encoder() = default;

std::size_t Lz4Encoder::compress_value(std::string_view value, char* target) {
  // A lower output limit would make LZ4 fail, which leaves the stream undefined.
  const int target_bytes = int(bound_compressed_bytes(value.size()));
  int size = 0;
  if (value.size() > max_dictionary_value_bytes) {
    size = LZ4_compress_default(value.data(), target, int(value.size()), target_bytes);
  } else {
    LZ4_resetStream_fast(working_stream_.get());
    LZ4_attach_dictionary(working_stream_.get(), dictionary_stream_.get());
    size = LZ4_compress_fast_continue(working_stream_.get(), value.data(), target,
                                      int(value.size()), target_bytes, 1);
  }
  CHECK(size > 0, "LZ4 cannot compress a value of {} bytes", value.size());
  return std::size_t(size);
}

bool decompress_lz4(std::string_view bytes, std::string_view dictionary, std::span<char> value) {
  return LZ4_decompress_safe_usingDict(bytes.data(), value.data(), int(bytes.size()),
                                       int(value.size()), dictionary.data(),
                                       int(dictionary.size())) == int(value.size());
}

std::string_view Compression::decode_value(std::string_view stored, std::string& buffer) const {
  if (!is_compressed()) return stored;
  buffer.resize(value_bytes);
  CHECK(decompress_lz4(stored, *dictionary, buffer),
        "a block of {} bytes does not decompress to value_bytes={}", stored.size(), value_bytes);
  return buffer;
}

}  // namespace waybill::storage
