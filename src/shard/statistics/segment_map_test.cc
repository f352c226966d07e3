#include "shard/statistics/segment_map.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace waybill::shard {
namespace {

constexpr int key_count = 24;

// Groups of three keys share their first 16 bytes.
std::string make_key(int index) {
  return std::string(16, static_cast<char>('a' + index / 3)) + static_cast<char>('a' + index % 3);
}

RC_GTEST_PROP(SegmentMapTest, AddsEachSizeToTheSegmentOfItsKey, ()) {
  SegmentMap segments;
  // The size of each segment, by its bounds.
  std::map<std::pair<int, int>, std::int64_t> expected;
  for (int step = 0; step < 10; ++step) {
    const int min = *rc::gen::inRange(0, key_count);
    const int max = std::min(key_count, min + *rc::gen::inRange(1, 8));
    std::erase_if(expected, [&](const auto& segment) {
      return segment.first.first < max && min < segment.first.second;
    });
    if (*rc::gen::inRange(0, 4) == 0) {
      segments.remove_segments({make_key(min), make_key(max)});
    } else {
      segments.insert_segment({{make_key(min), make_key(max)}, {}}, INT64_MAX);
      expected[{min, max}] = 0;
    }
    for (int index = 0; index < key_count; ++index) {
      segments.add_size(make_key(index), {1 + index, 0});
      std::int64_t expected_total = 0;
      for (auto& [bounds, byte_count] : expected) {
        if (bounds.first <= index && index < bounds.second) byte_count += 1 + index;
        expected_total += byte_count;
      }
      RC_ASSERT(segments.get_total().bytes == expected_total);
    }
  }
}

}  // namespace
}  // namespace waybill::shard
