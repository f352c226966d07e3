#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

// Zstandard frames, as the `zstd` program reads them.
namespace waybill::backup {

std::string compress_frame(std::string_view content);
// Returns nullopt if `frame` is malformed, or its content exceeds `max_bytes`.
std::optional<std::string> decompress_frame(std::string_view frame, std::size_t max_bytes);
// Returns nullopt unless `bytes` starts with a whole frame.
std::optional<std::size_t> find_frame_size(std::string_view bytes);

}  // namespace waybill::backup
