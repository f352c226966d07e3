#include "backup/compression.h"

#include <zstd.h>

#include "base/check.h"

namespace waybill::backup {

std::string compress_frame(std::string_view content) {
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(),
                                         /*compressionLevel=*/1);
  CHECK(!ZSTD_isError(size), "{}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

std::optional<std::string> decompress_frame(std::string_view frame, std::size_t max_bytes) {
  // The values for an error and for an unknown size exceed every limit.
  const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_bytes) return std::nullopt;
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), size, frame.data(), frame.size()) != size)
    return std::nullopt;
  return content;
}

std::optional<std::size_t> find_frame_size(std::string_view bytes) {
  const std::size_t size = ZSTD_findFrameCompressedSize(bytes.data(), bytes.size());
  return ZSTD_isError(size) ? std::nullopt : std::optional(size);
}

}  // namespace waybill::backup
