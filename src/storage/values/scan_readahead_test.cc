#include "storage/values/scan_readahead.h"

#include <gtest/gtest.h>

#include <utility>

namespace waybill::storage {
namespace {

constexpr std::uint32_t record_bytes = 1000;

TEST(ScanReadaheadTest, ALongScanMakesFewRequestsAndWastesLessThanItReads) {
  ScanReadahead readahead;
  int request_count = 0;
  bool has_window = false;
  for (std::uint32_t offset = 0; offset < 1000 * record_bytes; offset += record_bytes) {
    const auto window = readahead.record_read(offset, offset + record_bytes, {});
    request_count += window && window->size == 0 ? 0 : 1;
    if (!window || window->size == 0) continue;
    EXPECT_LE(window->offset + window->size, 2 * offset + record_bytes);
    // Only the first window has bytes that the scan needs at once.
    EXPECT_EQ(window->offset > offset, std::exchange(has_window, true));
  }
  EXPECT_LE(request_count, 30);
}

TEST(ScanReadaheadTest, ScatteredAndDescendingReadsHaveNone) {
  ScanReadahead readahead;
  for (std::uint32_t count = 0; count < 100; ++count) {
    const std::uint32_t offset = count * 100 * record_bytes;
    EXPECT_EQ(readahead.record_read(offset, offset + record_bytes, {}), std::nullopt);
  }
  for (std::uint32_t end = 100 * record_bytes; end > 0; end -= record_bytes) {
    EXPECT_EQ(readahead.record_read(end - record_bytes, end, {}), std::nullopt);
  }
}

}  // namespace
}  // namespace waybill::storage
