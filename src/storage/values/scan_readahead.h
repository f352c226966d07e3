#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace waybill::storage {

// Detects a long scan in the reads of one value file. Such a scan takes a few records from each of
// many files in turn, and reads each file in order, so the page cache can hold its next records.
// Any thread may call it. A race, or a second scan, only costs the readahead.
class ScanReadahead {
 public:
  // Less is not worth filling the page cache for.
  static constexpr std::uint32_t min_bytes = 8 * kibibyte;
  static constexpr std::uint32_t max_bytes = 512 * kibibyte;

  struct Bounds {
    // What the first read may add, before anything shows that the scan is long.
    std::uint32_t initial_bytes = 0;
    std::uint32_t limit_bytes = max_bytes;
  };

  // The bytes to start loading. Possibly none.
  struct Window {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  // Returns nullopt if the read of [offset, end) needs no page cache. Otherwise the read should go
  // through the page cache. The next window is due when half of the last has been read, so that the
  // scan does not wait for it.
  std::optional<Window> record_read(std::uint32_t offset, std::uint32_t end, Bounds bounds) {
    const std::uint64_t previous_end = end_.exchange(end, order);
    const std::uint32_t begin = begin_.load(order);
    const bool continues_scan = offset >= begin && offset <= previous_end + max_gap_bytes &&
                                offset + max_repeated_bytes >= previous_end;
    if (!continues_scan) {
      begin_.store(offset, order);
      cached_end_.store(0, order);
    }
    const std::uint32_t cached_end = cached_end_.load(order);
    const std::uint32_t scanned_bytes = continues_scan ? offset - begin : 0;
    const std::uint32_t byte_count =
        std::min(std::max(scanned_bytes, bounds.initial_bytes), bounds.limit_bytes);
    if (byte_count < min_bytes || end + byte_count / 2 <= cached_end) {
      return end <= cached_end ? std::optional(Window()) : std::nullopt;
    }
    cached_end_.store(end + byte_count, order);
    const std::uint32_t window_offset = std::max(offset, cached_end);
    return Window{window_offset, end + byte_count - window_offset};
  }

 private:
  static constexpr std::memory_order order = std::memory_order_relaxed;
  // Garbage lies between the records of a scan.
  static constexpr std::uint64_t max_gap_bytes = 32 * kibibyte;
  // A scan's next batch reads the records again that the last one did not visit.
  static constexpr std::uint64_t max_repeated_bytes = 256 * kibibyte;

  // The first and the last read of the current scan. No offset continues the initial one.
  std::atomic<std::uint32_t> begin_ = UINT32_MAX;
  std::atomic<std::uint32_t> end_ = 0;
  std::atomic<std::uint32_t> cached_end_ = 0;
};

}  // namespace waybill::storage
