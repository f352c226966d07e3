#include "replication/shipping/fragment_compression.h"

#include "rpc/fragments.h"

namespace waybill::replication {

std::optional<std::string> FragmentCompressor::compress_records(std::string_view records) {
  if (records.empty() || records.size() > rpc::fragment_bytes) return std::nullopt;
  if (!context_) context_.reset(ZSTD_createCCtx());
  std::string frame(records.size() - 1, '\0');
  const std::size_t size =
      ZSTD_compressCCtx(context_.get(), frame.data(), frame.size(), records.data(), records.size(),
                        /*compressionLevel=*/1);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  frame.resize(size);
  return frame;
}

std::optional<std::string> FragmentDecompressor::decompress_records(std::string_view frame) {
  // The error values exceed the limit too.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > rpc::fragment_bytes) return std::nullopt;
  if (!context_) context_.reset(ZSTD_createDCtx());
  std::string records(size, '\0');
  if (ZSTD_decompressDCtx(context_.get(), records.data(), size, frame.data(), frame.size()) !=
      size) {
    return std::nullopt;
  }
  return records;
}

}  // namespace waybill::replication
