#include "shard/ownership/interval_set.h"

#include <algorithm>

namespace waybill::shard {

IntervalSet::Map::const_iterator IntervalSet::find_first_after(std::string_view key) const {
  const auto next = max_by_min_.upper_bound(key);
  if (next == max_by_min_.begin()) return next;
  const auto previous = std::prev(next);
  return key < previous->second ? previous : next;
}

bool IntervalSet::contains(std::string_view key) const {
  const KeyHead head = make_key_head(key);
  const auto next = std::ranges::lower_bound(bound_heads_, head);
  if (next == bound_heads_.end() || *next != head) return (next - bound_heads_.begin()) % 2 == 1;
  const auto found = find_first_after(key);
  return found != max_by_min_.end() && found->first <= key;
}

void IntervalSet::add_head(std::string_view bound) {
  const KeyHead head = make_key_head(bound);
  bound_heads_.insert(std::ranges::upper_bound(bound_heads_, head), head);
}

void IntervalSet::remove_head(std::string_view bound) {
  bound_heads_.erase(std::ranges::upper_bound(bound_heads_, make_key_head(bound)) - 1);
}

bool IntervalSet::contains(const KeyInterval& interval) const {
  const auto found = find_first_after(interval.min);
  return found != max_by_min_.end() && found->first <= interval.min &&
         interval.max <= found->second;
}

bool IntervalSet::overlaps(const KeyInterval& interval) const {
  const auto found = find_first_after(interval.min);
  return found != max_by_min_.end() && found->first < interval.max;
}

std::vector<KeyInterval> IntervalSet::intersect(std::span<const KeyInterval> intervals) const {
  std::vector<KeyInterval> result;
  for (const KeyInterval& interval : intervals) {
    auto stored = find_first_after(interval.min);
    for (; stored != max_by_min_.end() && stored->first < interval.max; ++stored) {
      result.push_back(
          {std::max(interval.min, stored->first), std::min(interval.max, stored->second)});
    }
  }
  return result;
}

std::vector<KeyInterval> IntervalSet::get_intervals() const {
  std::vector<KeyInterval> intervals;
  intervals.reserve(max_by_min_.size());
  for (const auto& [min, max] : max_by_min_) intervals.push_back({min, max});
  return intervals;
}

IntervalSet::Edit IntervalSet::plan_addition(const KeyInterval& interval) const {
  Edit edit;
  KeyInterval merged = interval;
  auto stored = find_first_after(interval.min);
  if (stored != max_by_min_.begin() && std::prev(stored)->second == interval.min) --stored;
  for (; stored != max_by_min_.end() && stored->first <= interval.max; ++stored) {
    edit.removed_mins.push_back(stored->first);
    merged = {std::min(merged.min, stored->first), std::max(merged.max, stored->second)};
  }
  edit.inserted.push_back(std::move(merged));
  return edit;
}

IntervalSet::Edit IntervalSet::plan_removal(const KeyInterval& interval) const {
  Edit edit;
  auto stored = find_first_after(interval.min);
  for (; stored != max_by_min_.end() && stored->first < interval.max; ++stored) {
    edit.removed_mins.push_back(stored->first);
    if (stored->first < interval.min) edit.inserted.push_back({stored->first, interval.min});
    if (interval.max < stored->second) edit.inserted.push_back({interval.max, stored->second});
  }
  return edit;
}

void IntervalSet::apply_edit(const Edit& edit) {
  for (const std::string& min : edit.removed_mins) remove_stored(min);
  for (const KeyInterval& interval : edit.inserted) insert_stored(interval.min, interval.max);
}

void IntervalSet::remove_stored(std::string_view min) {
  const auto stored = max_by_min_.find(min);
  if (stored == max_by_min_.end()) return;
  remove_head(stored->second);
  remove_head(min);
  max_by_min_.erase(stored);
}

void IntervalSet::insert_stored(std::string_view min, std::string_view max) {
  remove_stored(min);
  max_by_min_.emplace(min, max);
  add_head(min);
  add_head(max);
}

}  // namespace waybill::shard
