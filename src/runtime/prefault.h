#pragma once

#include <cstddef>
#include <string>

#include "base/bytes.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace waybill {

// Smaller buffers rarely reach beyond the memory that the allocator has used or prefaulted.
inline constexpr std::size_t min_prefaulted_bytes = mebibyte;

// Returns an empty string of at least this capacity. From min_prefaulted_bytes on, a background
// thread takes its page faults, which cost 5 to 10 ms for a huge page in a virtual machine.
Task<std::string> allocate_resident_string(Runtime& runtime, std::size_t capacity);

}  // namespace waybill
