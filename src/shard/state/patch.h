#pragma once

// An exact patch: bytes that turn one named predecessor into its successor.
//
//   patch       = predecessor_checksum:u64 instruction*            (little-endian)
//   instruction = literal_size:u32 copy_offset:u32 copy_size:u32 literal
//
// An instruction appends its literal, and then copy_size bytes of the predecessor.

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::shard {

// Takes time linear in the sizes. Returns nullopt if the patch would exceed `max_bytes`.
std::optional<std::string> compute_patch(std::string_view predecessor, std::string_view successor,
                                         std::size_t max_bytes);

// Fails with corruption if `patch` is malformed or names another predecessor.
Result<std::string> apply_patch(std::string_view predecessor, std::string_view patch);

}  // namespace waybill::shard
