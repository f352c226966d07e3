#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace waybill::document {

// Every encoded key is greater than key_space_min and less than key_space_max.
inline constexpr std::string_view key_space_min = "";
inline constexpr std::string_view key_space_max = "\xff";

// The encoded keys from `min`, inclusive, to `max`, exclusive. The default holds every key.
struct KeyInterval {
  std::string min{key_space_min};
  std::string max{key_space_max};

  bool empty() const { return min >= max; }
  bool contains(std::string_view key) const { return min <= key && key < max; }
  bool contains(const KeyInterval& other) const { return min <= other.min && other.max <= max; }
  bool overlaps(const KeyInterval& other) const { return min < other.max && other.min < max; }
  bool operator==(const KeyInterval&) const = default;
};

// Returns the interval of the keys that are `prefix` followed by zero or more encoded values.
inline KeyInterval make_prefix_interval(std::string_view prefix) {
  return {std::string(prefix), std::string(prefix).append(key_space_max)};
}

// The result may be empty.
KeyInterval intersect_intervals(const KeyInterval& left, const KeyInterval& right);

// An interval set is a sorted vector of non-empty, disjoint intervals.
// Makes an interval set of arbitrary intervals; merges those that overlap or touch.
void normalize_intervals(std::vector<KeyInterval>& intervals);
std::vector<KeyInterval> intersect_interval_sets(std::span<const KeyInterval> left,
                                                 std::span<const KeyInterval> right);
std::vector<KeyInterval> subtract_interval_sets(std::span<const KeyInterval> left,
                                                std::span<const KeyInterval> right);
bool interval_set_contains(std::span<const KeyInterval> intervals, std::string_view key);

}  // namespace waybill::document
