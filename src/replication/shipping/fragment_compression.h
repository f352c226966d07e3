#pragma once

#include <zstd.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

// Each fragment is one Zstandard frame, which depends on no other. The contexts are allocated at
// their first use.
namespace waybill::replication {

class FragmentCompressor {
 public:
  // Returns nullopt unless the result is smaller than `records`.
  std::optional<std::string> compress_records(std::string_view records);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
};

class FragmentDecompressor {
 public:
  // Returns nullopt if `frame` is malformed or holds more than rpc::fragment_bytes.
  std::optional<std::string> decompress_records(std::string_view frame);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
};

}  // namespace waybill::replication
