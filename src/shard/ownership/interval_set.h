#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_head.h"
#include "shard/conversions.h"

namespace waybill::shard {

// A set of keys, held as intervals that neither overlap nor touch.
class IntervalSet {
 public:
  // Stored intervals to remove, by lower bound, and then to insert.
  struct Edit {
    std::vector<std::string> removed_mins;
    std::vector<KeyInterval> inserted;
  };

  bool empty() const { return max_by_min_.empty(); }
  bool contains(std::string_view key) const;
  bool contains(const KeyInterval& interval) const;
  bool overlaps(const KeyInterval& interval) const;
  // True if `interval` contains every key of this set.
  bool is_within(const KeyInterval& interval) const {
    return empty() || (interval.min <= max_by_min_.begin()->first &&
                       max_by_min_.rbegin()->second <= interval.max);
  }
  // Returns the part of an interval set that is in this set.
  std::vector<KeyInterval> intersect(std::span<const KeyInterval> intervals) const;
  std::vector<KeyInterval> get_intervals() const;

  // Return the edit that adds or removes the keys of `interval`, without changing the set.
  Edit plan_addition(const KeyInterval& interval) const;
  Edit plan_removal(const KeyInterval& interval) const;
  void apply_edit(const Edit& edit);
  // The two parts of an Edit.
  void remove_stored(std::string_view min);
  void insert_stored(std::string_view min, std::string_view max);

 private:
  using Map = std::map<std::string, std::string, std::less<>>;

  // Returns the first interval whose upper bound is above `key`.
  Map::const_iterator find_first_after(std::string_view key) const;

  void add_head(std::string_view bound);
  void remove_head(std::string_view bound);

  Map max_by_min_;
  // Of both bounds of each interval, sorted. Every request searches it.
  std::vector<KeyHead> bound_heads_;
};

}  // namespace waybill::shard
