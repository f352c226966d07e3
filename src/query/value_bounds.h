#pragma once

// The encoded values that can satisfy the predicates of a filter: the common basis of shard
// targeting and index planning.

#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "document/key_encoding.h"
#include "document/key_interval.h"
#include "query/match/match_node.h"

namespace waybill::query {

// Returns the least string above every string that starts with `prefix`.
std::string get_prefix_successor(std::string prefix);

// A set of encoded values of one field. An absent field is encoded as null.
class ValueBounds {
 public:
  // Every value.
  ValueBounds() = default;
  static ValueBounds from_points(std::vector<std::string> points);
  static ValueBounds from_intervals(std::vector<document::KeyInterval> intervals);

  // Returns exactly the values, other than arrays, that satisfy `predicate`, or nothing if they
  // cannot be stated. They are encoded with `key_collation`, which can differ from the predicate's.
  static std::optional<ValueBounds> find_exact(const MatchNode& predicate,
                                               Collation key_collation = {});
  // Like find_exact, but may include values that do not satisfy `predicate`.
  // See get_regex_prefix for `reads_escapes`.
  static ValueBounds find_superset(const MatchNode& predicate, Collation key_collation = {},
                                   bool reads_escapes = true);

  bool is_unbounded() const;
  // True if the set is the finite list get_points().
  bool are_points() const { return are_points_; }
  std::span<const std::string> get_points() const { return points_; }
  bool contains(std::string_view key) const;
  std::size_t count_bytes() const;

  ValueBounds intersect(const ValueBounds& other) const;
  // Returns the bounds of the hashes of these values.
  ValueBounds hash_values() const;
  // Returns the bounds of the descending encodings of these values.
  ValueBounds invert_encoding() const;
  // Returns an interval set of the keys that start with one of these values.
  std::vector<document::KeyInterval> get_intervals() const;

  bool operator==(const ValueBounds&) const = default;

 private:
  bool are_points_ = false;
  // Sorted and distinct.
  std::vector<std::string> points_;
  std::vector<document::KeyInterval> intervals_{document::KeyInterval()};
};

// The intersection of many sets. Adding them one by one to a large set would take quadratic time,
// so this intersects the results of equal numbers of sets, as a merge sort does.
template <typename Set, auto intersect>
class Intersection {
 public:
  void add_set(Set set) {
    for (std::size_t count = set_count_++; count % 2 == 1; count /= 2) {
      set = std::invoke(intersect, parts_.back(), set);
      parts_.pop_back();
    }
    parts_.push_back(std::move(set));
  }

  // Returns Set() if none was added.
  Set take_result() {
    if (parts_.empty()) return Set();
    Set result = std::move(parts_.back());
    for (parts_.pop_back(); !parts_.empty(); parts_.pop_back())
      result = std::invoke(intersect, parts_.back(), result);
    return result;
  }

 private:
  absl::InlinedVector<Set, 2> parts_;
  std::size_t set_count_ = 0;
};

using BoundsIntersection = Intersection<ValueBounds, &ValueBounds::intersect>;

// The bounds of a key of several fields.
struct CompoundBounds {
  std::vector<document::KeyInterval> intervals;
  // How many leading fields the intervals enforce, and how many of those are lists of points.
  std::size_t bounded_field_count = 0;
  std::size_t point_field_count = 0;
};

// The most intervals that combinations of several fields' values give for one filter. The branches
// of an $or share it, so that the size of a plan is linear in that of its filter.
inline constexpr std::size_t max_combination_count = 10'000;

// Combines the bounds of each field of a key: every combination of the leading fields' points,
// followed by the intervals of the first field that is not a list of points. It stops before a
// field that multiplies the intervals to more than `combination_limit`.
CompoundBounds combine_bounds(std::span<const ValueBounds> fields, std::size_t combination_limit);

// Returns the predicates that must all hold for `filter` to match.
inline std::span<const MatchNode> get_conjuncts(const MatchNode& filter) {
  return filter.kind == MatchKind::all_of ? std::span(filter.children) : std::span(&filter, 1);
}

}  // namespace waybill::query
