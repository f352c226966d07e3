#include "shard/statistics/segment_map.h"

#include <algorithm>

namespace waybill::shard {

SegmentMap::Segment* SegmentMap::find_segment(std::string_view key) {
  if (index_.search_count++ == segments_.size()) {
    for (auto& [min, segment] : segments_) {
      index_.bound_heads.insert(index_.bound_heads.end(),
                                {make_key_head(min), make_key_head(segment.max)});
      index_.segments.push_back(&segment);
    }
  }
  const KeyHead head = make_key_head(key);
  const auto bound = std::ranges::lower_bound(index_.bound_heads, head);
  if (bound != index_.bound_heads.end() && *bound != head) {
    const std::size_t position = bound - index_.bound_heads.begin();
    return position % 2 == 1 ? index_.segments[position / 2] : nullptr;
  }
  const auto next = segments_.upper_bound(key);
  if (next == segments_.begin()) return nullptr;
  Segment& segment = std::prev(next)->second;
  return key < segment.max ? &segment : nullptr;
}

void SegmentMap::add_size(std::string_view key, Size change) {
  if (Segment* segment = find_segment(key)) segment->size = segment->size + change;
}

void SegmentMap::insert_segment(const MeasuredInterval& measured, std::int64_t max_bytes) {
  remove_segments(measured.interval);
  // A segment within the limit is divided again when the limit falls with the shard's total.
  const std::int64_t indivisible_bytes = measured.size.bytes > max_bytes ? measured.size.bytes : 0;
  segments_[measured.interval.min] = {measured.interval.max, measured.size, indivisible_bytes};
}

void SegmentMap::remove_segments(const KeyInterval& interval) {
  index_ = {};
  auto first = segments_.upper_bound(interval.min);
  if (first != segments_.begin() && interval.min < std::prev(first)->second.max) --first;
  segments_.erase(first, segments_.lower_bound(interval.max));
}

void SegmentMap::remove_unowned_segments(const IntervalSet& owned) {
  index_ = {};
  std::erase_if(segments_, [&](const auto& entry) {
    return !owned.contains(KeyInterval{entry.first, entry.second.max});
  });
}

void SegmentMap::merge_segments(std::int64_t max_bytes) {
  index_ = {};
  for (auto left = segments_.begin(); left != segments_.end();) {
    const auto right = std::next(left);
    Segment& segment = left->second;
    if (right == segments_.end() || right->first != segment.max ||
        segment.size.bytes + right->second.size.bytes > max_bytes) {
      left = right;
      continue;
    }
    segment = {std::move(right->second.max), segment.size + right->second.size, 0,
               segment.is_inherited || right->second.is_inherited,
               segment.is_count_exact && right->second.is_count_exact};
    segments_.erase(right);
  }
}

std::optional<KeyInterval> SegmentMap::find_unmeasured(const IntervalSet& owned) const {
  for (KeyInterval& gap : owned.get_intervals()) {
    auto segment = segments_.lower_bound(gap.min);
    for (; segment != segments_.end() && segment->first == gap.min && !gap.empty(); ++segment) {
      gap.min = segment->second.max;
    }
    if (segment != segments_.end()) gap.max = std::min(gap.max, segment->first);
    if (!gap.empty()) return std::move(gap);
  }
  return std::nullopt;
}

std::optional<KeyInterval> SegmentMap::find_oversized(std::int64_t max_bytes) const {
  for (const auto& [min, segment] : segments_) {
    if (segment.size.bytes > std::max(max_bytes, segment.measured_bytes * 3 / 2)) {
      return KeyInterval{min, segment.max};
    }
  }
  return std::nullopt;
}

std::optional<KeyInterval> SegmentMap::find_inherited(std::int64_t& budget_bytes) const {
  for (auto entry = segments_.rbegin(); entry != segments_.rend() && budget_bytes > 0; ++entry) {
    const auto& [min, segment] = *entry;
    if (!segment.is_inherited) continue;
    budget_bytes -= segment.size.bytes;
    return KeyInterval{min, segment.max};
  }
  return std::nullopt;
}

std::optional<KeyInterval> SegmentMap::find_inexact() const {
  for (const auto& [min, segment] : segments_) {
    if (!segment.is_count_exact) return KeyInterval{min, segment.max};
  }
  return std::nullopt;
}

Size SegmentMap::get_total() const {
  Size total;
  for (const auto& [min, segment] : segments_) total = total + segment.size;
  return {std::max<std::int64_t>(total.bytes, 0), std::max<std::int64_t>(total.count, 0)};
}

void SegmentMap::export_segments(messages::CollectionStatistics& statistics) const {
  for (const auto& [min, segment] : segments_) {
    messages::SegmentStatistics& exported = *statistics.add_segments();
    *exported.mutable_interval() = encode_interval({min, segment.max});
    exported.set_document_bytes(std::max<std::int64_t>(segment.size.bytes, 0));
    exported.set_document_count(std::max<std::int64_t>(segment.size.count, 0));
    exported.set_is_count_exact(segment.is_count_exact);
  }
}

void SegmentMap::import_segments(const messages::CollectionStatistics& statistics) {
  index_ = {};
  for (const messages::SegmentStatistics& imported : statistics.segments()) {
    const Size size{static_cast<std::int64_t>(imported.document_bytes()),
                    static_cast<std::int64_t>(imported.document_count())};
    segments_[imported.interval().min()] = {imported.interval().max(), size, 0, true,
                                            imported.is_count_exact()};
  }
}

}  // namespace waybill::shard
