#include "config/balancer/boundary_policy.h"

#include <algorithm>

namespace waybill::config {
namespace {

// A merged range holds at most this fraction of max_range_bytes, or the second fraction of what the
// limit has grown by. The latter joins the ranges that were split when the collection was smaller.
constexpr std::uint64_t merged_size_divisor = 64;
constexpr std::uint64_t merged_growth_divisor = 2;

void add_mergeable_runs(const routing::RoutingTable& table, const document::KeyInterval& sparse,
                        RoutingVersion settled_version,
                        std::vector<document::KeyInterval>& merges) {
  std::string_view run_min;
  std::size_t run_length = 0;
  table.visit_ranges(sparse.min, sparse.max, [&](const routing::RangeView& range) {
    if (range.min < sparse.min || range.max > sparse.max || range.version > settled_version) {
      run_length = 0;
      return true;
    }
    ++run_length;
    if (run_length == 1) run_min = range.min;
    if (run_length == 2) merges.push_back({std::string(run_min), {}});
    if (run_length >= 2) merges.back().max = range.max;
    return true;
  });
}

}  // namespace

RangeLimits::RangeLimits(const BalancerOptions& options, std::uint64_t collection_bytes)
    : split_bytes(std::max(options.max_range_bytes, collection_bytes / options.target_range_count)),
      merge_bytes(std::max(options.max_range_bytes / merged_size_divisor,
                           (split_bytes - options.max_range_bytes) / merged_growth_divisor)) {}

std::vector<std::string> choose_split_keys(const RangeLimits& limits,
                                           const routing::RoutingTable& table,
                                           const messages::CollectionStatistics& statistics) {
  std::vector<std::string> keys;
  if (statistics.document_bytes() <= limits.split_bytes) return keys;
  const auto& segments = statistics.segments();
  for (auto first = segments.begin(); first != segments.end();) {
    // A segment counts toward the range in which it begins.
    const routing::RangeView range = table.find_range(first->interval().min());
    std::uint64_t range_bytes = 0;
    auto end = first;
    for (; end != segments.end() && end->interval().min() < range.max; ++end) {
      range_bytes += end->document_bytes();
    }
    std::uint64_t piece_bytes = 0;
    for (; range_bytes > limits.split_bytes && first != end; ++first) {
      if (piece_bytes >= limits.split_bytes / 2) {
        keys.push_back(first->interval().min());
        piece_bytes = 0;
      }
      piece_bytes += first->document_bytes();
    }
    first = end;
  }
  return keys;
}

document::KeyInterval take_merge_window(const routing::RoutingTable& table, std::size_t range_count,
                                        std::string& position) {
  const routing::RangeView first = table.find_range(position);
  routing::RangeView last = first;
  table.visit_ranges(first.min, document::key_space_max, [&](const routing::RangeView& range) {
    last = range;
    return --range_count > 0;
  });
  position = last.max == document::key_space_max ? document::key_space_min : last.min;
  return {std::string(first.min), std::string(last.max)};
}

std::vector<document::KeyInterval> choose_merges(const RangeLimits& limits,
                                                 const routing::RoutingTable& table,
                                                 const messages::CollectionStatistics& statistics,
                                                 RoutingVersion settled_version,
                                                 const document::KeyInterval& window) {
  const std::uint64_t max_bytes = limits.merge_bytes;
  std::vector<document::KeyInterval> merges;
  const auto& segments = statistics.segments();
  for (auto next = segments.begin(); next != segments.end();) {
    document::KeyInterval sparse{next->interval().min(), next->interval().max()};
    std::uint64_t bytes = next->document_bytes();
    for (++next; next != segments.end() && next->interval().min() == sparse.max &&
                 bytes + next->document_bytes() <= max_bytes;
         ++next) {
      bytes += next->document_bytes();
      sparse.max = next->interval().max();
    }
    if (bytes > max_bytes || !sparse.overlaps(window)) continue;
    add_mergeable_runs(table, {std::max(sparse.min, window.min), std::min(sparse.max, window.max)},
                       settled_version, merges);
  }
  return merges;
}

}  // namespace waybill::config
