#pragma once

// Conversions of the interval sets of document/key_interval.h whose bounds are bounds of ranges.

#include <span>
#include <vector>

#include "document/key_interval.h"
#include "messages/shard.pb.h"

namespace waybill::messages {

using Intervals = google::protobuf::RepeatedPtrField<Interval>;

inline std::vector<document::KeyInterval> decode_interval_set(const Intervals& encoded) {
  std::vector<document::KeyInterval> intervals;
  intervals.reserve(encoded.size());
  for (const Interval& interval : encoded) intervals.push_back({interval.min(), interval.max()});
  document::normalize_intervals(intervals);
  return intervals;
}

inline Intervals encode_interval_set(std::span<const document::KeyInterval> intervals) {
  Intervals encoded;
  for (const document::KeyInterval& interval : intervals) {
    Interval& added = *encoded.Add();
    added.set_min(interval.min);
    added.set_max(interval.max);
  }
  return encoded;
}

}  // namespace waybill::messages
