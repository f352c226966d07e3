#pragma once

// The encoded values that can satisfy the predicates of a filter: the common basis of shard
// targeting and index planning.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "document/key_encoding.h"
#include "document/key_interval.h"
#include "query/match/match_node.h"

namespace waybill::query {

// A set of encoded values of one field. An absent field is encoded as null.
class ValueBounds {
 public:
  // Every value.
  ValueBounds() = default;
  static ValueBounds from_points(std::vector<std::string> points);
  static ValueBounds from_intervals(std::vector<document::KeyInterval> intervals);

  // Returns exactly the values, other than arrays, that satisfy `predicate`, or nothing if they
  // cannot be stated.
  static std::optional<ValueBounds> find_exact(const MatchNode& predicate);
  // Like find_exact, but may include values that do not satisfy `predicate`.
  static ValueBounds find_superset(const MatchNode& predicate);

  bool is_unbounded() const;
  // True if the set is the finite list get_points().
  bool are_points() const { return are_points_; }
  std::span<const std::string> get_points() const { return points_; }
  bool contains(std::string_view key) const;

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

// The bounds of a key of several fields.
struct CompoundBounds {
  std::vector<document::KeyInterval> intervals;
  // How many leading fields the intervals enforce, and how many of those are lists of points.
  std::size_t bounded_field_count = 0;
  std::size_t point_field_count = 0;
};

// Combines the bounds of each field of a key: every combination of the leading fields' points,
// followed by the intervals of the first field that is not a list of points.
CompoundBounds combine_bounds(std::span<const ValueBounds> fields);

// Returns the predicates that must all hold for `filter` to match.
inline std::span<const MatchNode> get_conjuncts(const MatchNode& filter) {
  return filter.kind == MatchKind::all_of ? std::span(filter.children) : std::span(&filter, 1);
}

}  // namespace waybill::query
