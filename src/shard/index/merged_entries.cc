#include "shard/index/merged_entries.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "shard/conversions.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

using document::KeyInterval;

// A prefix's first read has the least size, because a limit often ends the scan early.
constexpr std::size_t min_chunk_entry_count = 4;
constexpr std::size_t max_chunk_entry_count = 256;
constexpr std::size_t max_chunk_bytes = 32 * kibibyte;

// The entries of one prefix, which it reads in chunks.
class PrefixReader {
 public:
  // `interval` is within the prefix interval of plan.common_prefix.
  PrefixReader(const ScanPlan& plan, const std::string& prefix, const KeyInterval& interval)
      : plan_(&plan),
        prefix_size_(prefix.size()),
        unread_{prefix + interval.min.substr(plan.common_prefix.size()),
                prefix + interval.max.substr(plan.common_prefix.size())} {}

  bool has_entry() const { return next_index_ < entries_.size(); }
  // The part of the entry after its prefix.
  const std::string& get_suffix() const { return entries_[next_index_].first; }
  const std::string& get_value() const { return entries_[next_index_].second; }

  // Moves to the first or the next entry.
  Status advance_entry(std::size_t index_prefix_size, EntryReader read_entries) {
    if (has_entry()) ++next_index_;
    if (has_entry() || unread_.empty()) return {};
    const std::size_t max_count =
        std::clamp(4 * entries_.size(), min_chunk_entry_count, max_chunk_entry_count);
    entries_.clear();
    next_index_ = 0;
    std::size_t byte_count = 0;
    const KeyInterval interval = std::exchange(unread_, {.max = {}});
    return read_entries(interval, [&](std::string_view key, std::string_view value) {
      key.remove_prefix(index_prefix_size);
      entries_.emplace_back(key.substr(prefix_size_), value);
      byte_count += key.size();
      if (entries_.size() < max_count && byte_count < max_chunk_bytes) return true;
      unread_ = plan_->direction == document::Direction::ascending
                    ? KeyInterval{get_next_key(key), interval.max}
                    : KeyInterval{interval.min, std::string(key)};
      return false;
    });
  }

 private:
  const ScanPlan* plan_;
  std::size_t prefix_size_;
  KeyInterval unread_;
  std::vector<std::pair<std::string, std::string>> entries_;
  std::size_t next_index_ = 0;
};

}  // namespace

std::string get_merged_entry(const ScanPlan& plan, std::string entry) {
  const auto next = std::ranges::upper_bound(plan.merged_prefixes, entry);
  if (next != plan.merged_prefixes.begin() && entry.starts_with(*std::prev(next)))
    entry.replace(0, std::prev(next)->size(), plan.common_prefix);
  return entry;
}

Status visit_merged_entries(const ScanPlan& plan, std::string_view index_prefix,
                            const KeyInterval& interval, EntryReader read_entries,
                            const storage::Visitor& visitor) {
  const KeyInterval remaining =
      document::intersect_intervals(interval, document::make_prefix_interval(plan.common_prefix));
  if (remaining.empty()) return {};
  std::vector<PrefixReader> heap;
  const auto add_reader = [&](const std::string& prefix) {
    PrefixReader reader(plan, prefix, remaining);
    Status status = reader.advance_entry(index_prefix.size(), read_entries);
    if (reader.has_entry()) heap.push_back(std::move(reader));
    return status;
  };
  for (const std::string& prefix : plan.merged_prefixes) RETURN_IF_ERROR(add_reader(prefix));
  // An equality on null usually has no other prefix with an entry, and then needs no copies.
  if (heap.empty()) return read_entries(remaining, visitor);
  RETURN_IF_ERROR(add_reader(plan.common_prefix));

  const auto is_after = [&](const PrefixReader& left, const PrefixReader& right) {
    return plan.direction == document::Direction::ascending
               ? left.get_suffix() > right.get_suffix()
               : left.get_suffix() < right.get_suffix();
  };
  std::ranges::make_heap(heap, is_after);
  std::string key = concatenate_key(index_prefix, plan.common_prefix);
  const std::size_t suffix_offset = key.size();
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, is_after);
    PrefixReader& reader = heap.back();
    if (std::string_view(key).substr(suffix_offset) != reader.get_suffix()) {
      key.replace(suffix_offset, std::string::npos, reader.get_suffix());
      if (!visitor(key, reader.get_value())) break;
    }
    RETURN_IF_ERROR(reader.advance_entry(index_prefix.size(), read_entries));
    if (reader.has_entry()) {
      std::ranges::push_heap(heap, is_after);
    } else {
      heap.pop_back();
    }
  }
  return {};
}

}  // namespace waybill::shard
