#pragma once

#include <cstddef>

#include "base/bytes.h"

// The sizes into which every layer divides large work, so that small work can run in between. See
// journal/constants.md.
namespace waybill::work_sizes {

// What is copied, parsed or sent without looking at the clock: well below the scheduler's quantum.
inline constexpr std::size_t piece_bytes = 64 * kibibyte;
// What one step on the loop, one log entry or one disk job handles: about a quantum.
inline constexpr std::size_t slice_bytes = 256 * kibibyte;
inline constexpr std::size_t slice_item_count = 256;
// What one command requests, sends or returns before it waits for the other side.
inline constexpr std::size_t batch_bytes = 4 * mebibyte;

}  // namespace waybill::work_sizes
