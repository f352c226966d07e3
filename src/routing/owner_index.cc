#include "routing/owner_index.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::routing {
namespace {

constexpr std::uint64_t padding_value = std::numeric_limits<std::uint64_t>::max();

}  // namespace

OwnerIndex::OwnerIndex(std::string_view lowest_bound, std::string_view highest_bound,
                       ShardId first_owner)
    : common_prefix_(lowest_bound.begin(), std::ranges::mismatch(lowest_bound, highest_bound).in1),
      levels_(1),
      owners_{first_owner} {
  append_value(levels_.front(), 0, 0);
}

void OwnerIndex::append_value(Level& level, std::size_t index, std::uint64_t value) {
  if (index % fanout == 0) level.emplace_back().values.fill(padding_value);
  level.back().values[index % fanout] = value;
}

// The padding with zeros keeps the order: a lower value means a lower key.
std::uint64_t OwnerIndex::extract_value(std::string_view key) const {
  key.remove_prefix(common_prefix_.size());
  if (key.size() >= sizeof(std::uint64_t)) return load_big_endian<std::uint64_t>(key.data());
  std::array<char, sizeof(std::uint64_t)> bytes{};
  std::ranges::copy(key, bytes.begin());
  return load_big_endian<std::uint64_t>(bytes.data());
}

void OwnerIndex::add_range(std::string_view min, ShardId owner) {
  append_value(levels_.front(), owners_.size(), extract_value(min));
  owners_.push_back(owner);
}

void OwnerIndex::finish() {
  while (levels_.back().size() > 1) {
    Level parent;
    for (std::size_t index = 0; index < levels_.back().size(); ++index) {
      append_value(parent, index, levels_.back()[index].values.front());
    }
    levels_.push_back(std::move(parent));
  }
}

std::optional<ShardId> OwnerIndex::find_owner(std::string_view key) const {
  if (!key.starts_with(common_prefix_)) return std::nullopt;
  const std::uint64_t value = extract_value(key);
  if (value == padding_value) return std::nullopt;
  // Of the last value that is at most `value`, which is also the index of a node in the next level.
  std::size_t index = 0;
  for (const Level& level : levels_ | std::views::reverse) {
    if (&level == levels_.data()) prefetch_line(&owners_[index * fanout]);
    std::size_t count = 0;
    for (const std::uint64_t other : level[index].values) count += other <= value ? 1 : 0;
    index = index * fanout + count - 1;
  }
  if (levels_.front()[index / fanout].values[index % fanout] == value) return std::nullopt;
  return owners_[index];
}

}  // namespace waybill::routing
