#include "runtime/prefault.h"

#include "runtime/executor.h"

namespace waybill {
namespace {

// The smallest of any platform.
constexpr std::size_t page_bytes = 4 * kibibyte;

std::string allocate_string(std::size_t capacity) {
  std::string buffer;
  buffer.reserve(capacity);
  return buffer;
}

}  // namespace

Task<std::string> allocate_resident_string(Runtime& runtime, std::size_t capacity) {
  if (capacity < min_prefaulted_bytes) co_return allocate_string(capacity);
  // On one thread, so that a burst of large requests takes one CPU.
  co_return co_await run_in_background(runtime, ThreadPool::bulk, [capacity] {
    std::string buffer = allocate_string(capacity);
    volatile char* const bytes = buffer.data();
    for (std::size_t offset = 0; offset < capacity; offset += page_bytes) bytes[offset] = 0;
    return buffer;
  });
}

}  // namespace waybill
