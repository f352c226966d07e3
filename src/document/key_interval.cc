#include "document/key_interval.h"

#include <algorithm>

namespace waybill::document {

KeyInterval intersect_intervals(const KeyInterval& left, const KeyInterval& right) {
  return {std::max(left.min, right.min), std::min(left.max, right.max)};
}

void normalize_intervals(std::vector<KeyInterval>& intervals) {
  std::erase_if(intervals, [](const KeyInterval& interval) { return interval.empty(); });
  std::ranges::sort(intervals, {}, &KeyInterval::min);
  std::size_t kept_count = 0;
  for (KeyInterval& interval : intervals) {
    if (kept_count == 0 || intervals[kept_count - 1].max < interval.min) {
      std::swap(intervals[kept_count++], interval);
    } else if (intervals[kept_count - 1].max < interval.max) {
      intervals[kept_count - 1].max = std::move(interval.max);
    }
  }
  intervals.resize(kept_count);
}

std::vector<KeyInterval> intersect_interval_sets(std::span<const KeyInterval> left,
                                                 std::span<const KeyInterval> right) {
  std::vector<KeyInterval> result;
  while (!left.empty() && !right.empty()) {
    if (left.front().overlaps(right.front())) {
      result.push_back(intersect_intervals(left.front(), right.front()));
    }
    auto& finished = left.front().max < right.front().max ? left : right;
    finished = finished.subspan(1);
  }
  return result;
}

std::vector<KeyInterval> subtract_interval_sets(std::span<const KeyInterval> left,
                                                std::span<const KeyInterval> right) {
  std::vector<KeyInterval> gaps(1);
  for (const KeyInterval& interval : right) {
    gaps.back().max = interval.min;
    gaps.push_back({.min = interval.max});
  }
  std::erase_if(gaps, [](const KeyInterval& gap) { return gap.empty(); });
  return intersect_interval_sets(left, gaps);
}

bool interval_set_contains(std::span<const KeyInterval> intervals, std::string_view key) {
  const auto candidate = std::ranges::partition_point(
      intervals, [key](const KeyInterval& interval) { return interval.max <= key; });
  return candidate != intervals.end() && candidate->contains(key);
}

}  // namespace waybill::document
