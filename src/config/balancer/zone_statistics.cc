#include "config/balancer/zone_statistics.h"

#include <algorithm>
#include <string_view>
#include <vector>

namespace waybill::config {
namespace {

using messages::ZoneRange;
using ZoneRanges = google::protobuf::RepeatedPtrField<ZoneRange>;

struct Piece {
  std::string_view min;
  std::string_view max;
  std::string_view zone;
};

// Returns the first range that ends above `key`.
auto find_next_range(const ZoneRanges& ranges, const std::string& key) {
  return std::ranges::upper_bound(ranges, key, {}, &ZoneRange::max);
}

std::vector<Piece> divide_interval(const messages::Interval& interval, const ZoneRanges& ranges) {
  std::vector<Piece> pieces;
  const std::string_view end = interval.max();
  std::string_view position = interval.min();
  for (auto range = find_next_range(ranges, interval.min());
       range != ranges.end() && range->min() < end; ++range) {
    if (position < range->min())
      pieces.push_back({std::exchange(position, range->min()), range->min(), {}});
    const std::string_view max = std::min<std::string_view>(range->max(), end);
    pieces.push_back({std::exchange(position, max), max, range->zone()});
  }
  if (position < end) pieces.push_back({position, end, {}});
  return pieces;
}

}  // namespace

std::map<std::string, messages::CollectionStatistics> divide_by_zone(
    const messages::CollectionStatistics& statistics, const ZoneRanges& ranges) {
  std::map<std::string, messages::CollectionStatistics> parts;
  for (const messages::SegmentStatistics& segment : statistics.segments()) {
    const std::vector<Piece> pieces = divide_interval(segment.interval(), ranges);
    for (const Piece& piece : pieces) {
      messages::CollectionStatistics& part = parts[std::string(piece.zone)];
      messages::SegmentStatistics& added = *part.add_segments();
      added.mutable_interval()->set_min(std::string(piece.min));
      added.mutable_interval()->set_max(std::string(piece.max));
      added.set_document_bytes(segment.document_bytes() / pieces.size());
      part.set_document_bytes(part.document_bytes() + added.document_bytes());
    }
  }
  for (const std::string& key : statistics.sampled_keys()) {
    const auto range = find_next_range(ranges, key);
    const auto part = parts.find(range != ranges.end() && range->min() <= key ? range->zone() : "");
    if (part == parts.end()) continue;
    part->second.add_sampled_keys(key);
    part->second.set_operations_per_second(statistics.operations_per_second() *
                                           part->second.sampled_keys_size() /
                                           statistics.sampled_keys_size());
  }
  return parts;
}

}  // namespace waybill::config
