#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::router {

// A saturated loop sends the requests of eight turns together, so that many commands end together.
inline constexpr std::size_t max_pooled_command_count = 640;

// Small buffers that connections share. With thousands of connections, one that a connection kept
// would have left the CPU's caches by its next use, so the most recently returned is taken first.
class BufferPool {
 public:
  // The result is empty, and usually has capacity.
  std::string take_buffer() {
    if (buffers_.empty()) return {};
    std::string buffer = std::move(buffers_.back());
    buffers_.pop_back();
    return buffer;
  }

  // Starts to load the first bytes of the result of take_buffer.
  void prefetch_buffer() const {
    if (!buffers_.empty()) prefetch_bytes(buffers_.back().data(), prefetched_bytes);
  }

  void return_buffer(std::string buffer) {
    if (buffer.capacity() <= std::string().capacity() || buffer.capacity() > max_buffer_bytes ||
        buffers_.size() == max_pooled_command_count) {
      return;
    }
    buffer.clear();
    buffers_.push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t max_buffer_bytes = 8 * kibibyte;
  static constexpr std::size_t prefetched_bytes = 320;

  std::vector<std::string> buffers_;
};

}  // namespace waybill::router
