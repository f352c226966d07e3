#pragma once

// A delta turns one value, its predecessor, into another. Numbers are little-endian.
//
//   delta       = instruction*
//   instruction = literal_size:u32 copy_offset:u32 copy_size:u32 literal
//
// An instruction appends its literal, and then copy_size bytes of the predecessor.

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::storage {

inline constexpr std::size_t delta_instruction_bytes = 12;

// Bytes that the successor and the predecessor both have.
struct CommonSpan {
  std::size_t predecessor_offset = 0;
  std::size_t successor_offset = 0;
  std::size_t size = 0;
};
using CommonSpans = absl::InlinedVector<CommonSpan, 4>;

// The *copies* of a delta are common spans in the successor's order, which do not overlap there.
// All other bytes of the successor are literals.

std::size_t measure_delta(std::size_t successor_bytes, std::span<const CommonSpan> copies);
void append_delta(std::string& target, std::string_view successor,
                  std::span<const CommonSpan> copies);
// Ignores a malformed end of `delta`.
CommonSpans list_copies(std::string_view delta);
// Returns the copies from the predecessor of `first` to the successor of `second`. The successor of
// `first` is the predecessor of `second`.
CommonSpans compose_copies(std::span<const CommonSpan> first, std::span<const CommonSpan> second);
// Fails with ErrorCode::corruption if `delta` is malformed.
Result<std::string> apply_delta(std::string_view predecessor, std::string_view delta);

}  // namespace waybill::storage
