#include "storage/store/range_history.h"

#include <iterator>
#include <utility>

namespace waybill::storage {
namespace {

constexpr std::size_t node_overhead_bytes = 128;

std::size_t get_node_bytes(std::string_view begin, std::string_view end) {
  return node_overhead_bytes + begin.size() + end.size();
}

// True if a range that ends at `end` contains `key` or is adjacent to it.
bool reaches_key(std::string_view end, std::string_view key) { return end.empty() || end >= key; }

}  // namespace

void RangeHistory::add_range(KeyRange range) {
  auto next = ends_.upper_bound(range.begin);
  if (next != ends_.begin() && reaches_key(std::prev(next)->second, range.begin)) {
    range.begin = (--next)->first;
  }
  for (; next != ends_.end() && reaches_key(range.end, next->first); next = ends_.erase(next)) {
    const auto& [begin, end] = *next;
    if (!range.end.empty() && reaches_key(end, range.end)) range.end = end;
    byte_count_ -= get_node_bytes(begin, end);
  }
  if (byte_count_ > max_bytes_) {
    ends_.clear();
    byte_count_ = 0;
  }
  byte_count_ += get_node_bytes(range.begin, range.end);
  ends_.emplace(std::move(range.begin), std::move(range.end));
}

bool RangeHistory::contains(std::string_view key) const {
  const auto next = ends_.upper_bound(key);
  if (next == ends_.begin()) return false;
  const std::string& end = std::prev(next)->second;
  return end.empty() || key < end;
}

}  // namespace waybill::storage
