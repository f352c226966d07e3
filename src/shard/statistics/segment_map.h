#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/key_head.h"
#include "messages/shard_administration.pb.h"
#include "shard/ownership/interval_set.h"

namespace waybill::shard {

// An amount of documents, or a change of one.
struct Size {
  std::int64_t bytes = 0;
  std::int64_t count = 0;

  Size operator+(Size other) const { return {bytes + other.bytes, count + other.count}; }
  Size operator-(Size other) const { return {bytes - other.bytes, count - other.count}; }
  bool operator==(const Size&) const = default;
};

struct MeasuredInterval {
  KeyInterval interval;
  Size size;
};

// The sizes of disjoint intervals of a collection's owned keys. A scan measures a segment once, and
// writes keep it exact. Owned keys that no segment covers are unmeasured.
class SegmentMap {
 public:
  SegmentMap() = default;
  SegmentMap(SegmentMap&&) = default;
  SegmentMap& operator=(SegmentMap&&) = default;

  // Adds `change` to the segment of `key`, if there is one.
  void add_size(std::string_view key, Size change);
  // Replaces the segments that overlap `measured`. Above `max_bytes` it counts as indivisible.
  void insert_segment(const MeasuredInterval& measured, std::int64_t max_bytes);
  void remove_segments(const KeyInterval& interval);
  void remove_unowned_segments(const IntervalSet& owned);
  // Joins adjacent segments that together hold at most `max_bytes`.
  void merge_segments(std::int64_t max_bytes);

  std::optional<KeyInterval> find_unmeasured(const IntervalSet& owned) const;
  // Finds a segment above `max_bytes` that has grown enough since its scan to be divisible.
  std::optional<KeyInterval> find_oversized(std::int64_t max_bytes) const;
  // Finds a segment from a checkpoint whose later inserts and deletes no journal lists.
  std::optional<KeyInterval> find_inexact() const;
  // Finds a segment from a checkpoint, whose bytes may lack the last updates before a failover.
  // Takes the highest, where increasing keys are inserted, and subtracts it from `budget_bytes`.
  std::optional<KeyInterval> find_inherited(std::int64_t& budget_bytes) const;

  Size get_total() const;
  void export_segments(messages::CollectionStatistics& statistics) const;
  void import_segments(const messages::CollectionStatistics& statistics);

 private:
  struct Segment {
    std::string max;
    Size size;
    std::int64_t measured_bytes = 0;
    bool is_inherited = false;
    bool is_count_exact = true;
  };

  // Every write searches these, in place of the nodes and keys of segments_.
  struct SearchIndex {
    // Of both bounds of each segment.
    std::vector<KeyHead> bound_heads;
    std::vector<Segment*> segments;
    // Searches since the last change. The vectors are empty until these pay for filling them.
    std::size_t search_count = 0;
  };

  Segment* find_segment(std::string_view key);

  std::map<std::string, Segment, std::less<>> segments_;
  SearchIndex index_;
};

}  // namespace waybill::shard
