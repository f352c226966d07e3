#include "shard/index/merged_entries.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "shard/conversions.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

using document::KeyInterval;
// Merged entries and their values.
using Entries = std::vector<std::pair<std::string, std::string>>;

// Of all prefixes together, between two visits.
constexpr std::size_t chunk_entry_count = 256;

// Requires bounds that start with a prefix of the same size.
KeyInterval replace_prefix(const KeyInterval& interval, const std::string& prefix) {
  return {prefix + interval.min.substr(prefix.size()), prefix + interval.max.substr(prefix.size())};
}

// Reads the first entries of `interval`, in the plan's order, and shortens it to what they cover.
Result<Entries> read_chunk(const ScanPlan& plan, std::size_t index_prefix_size,
                           KeyInterval& interval, EntryReader read_entries) {
  const bool is_ascending = plan.direction == document::Direction::ascending;
  const std::size_t max_count = chunk_entry_count / (plan.merged_prefixes.size() + 1);
  Entries entries;
  const auto read_prefix = [&](const std::string& prefix) {
    std::size_t count = 0;
    return read_entries(
        replace_prefix(interval, prefix), [&](std::string_view key, std::string_view value) {
          entries.emplace_back(get_merged_entry(plan, std::string(key.substr(index_prefix_size))),
                               value);
          if (++count < max_count) return true;
          if (is_ascending) {
            interval.max = get_next_key(entries.back().first);
          } else {
            interval.min = entries.back().first;
          }
          return false;
        });
  };
  RETURN_IF_ERROR(read_prefix(plan.null_prefix));
  for (const std::string& prefix : plan.merged_prefixes) RETURN_IF_ERROR(read_prefix(prefix));
  std::erase_if(entries, [&](const auto& entry) { return !interval.contains(entry.first); });
  std::ranges::sort(entries);
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  if (!is_ascending) std::ranges::reverse(entries);
  return entries;
}

}  // namespace

std::string get_merged_entry(const ScanPlan& plan, std::string entry) {
  const auto is_prefix = [&](const std::string& prefix) { return entry.starts_with(prefix); };
  if (std::ranges::any_of(plan.merged_prefixes, is_prefix))
    entry.replace(0, plan.null_prefix.size(), plan.null_prefix);
  return entry;
}

Status visit_merged_entries(const ScanPlan& plan, std::string_view index_prefix,
                            const KeyInterval& interval, EntryReader read_entries,
                            const storage::Visitor& visitor) {
  KeyInterval remaining =
      document::intersect_intervals(interval, document::make_prefix_interval(plan.null_prefix));
  if (remaining.empty()) return {};
  // Most indexes have no such entry, and need no copies.
  bool has_merged_entry = false;
  for (const std::string& prefix : plan.merged_prefixes) {
    RETURN_IF_ERROR(read_entries(replace_prefix(remaining, prefix),
                                 [&](std::string_view /*key*/, std::string_view /*value*/) {
                                   has_merged_entry = true;
                                   return false;
                                 }));
  }
  if (!has_merged_entry) return read_entries(remaining, visitor);
  while (!remaining.empty()) {
    KeyInterval chunk = remaining;
    ASSIGN_OR_RETURN(const Entries entries,
                     read_chunk(plan, index_prefix.size(), chunk, read_entries));
    for (const auto& [entry, value] : entries) {
      if (!visitor(concatenate_key(index_prefix, entry), value)) return {};
    }
    if (plan.direction == document::Direction::ascending) {
      remaining.min = std::move(chunk.max);
    } else {
      remaining.max = std::move(chunk.min);
    }
  }
  return {};
}

}  // namespace waybill::shard
