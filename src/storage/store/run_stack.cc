#include "storage/store/run_stack.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "storage/rocksdb/tombstone_limit.h"

namespace waybill::storage {
namespace {

using Runs = std::span<const std::shared_ptr<const SortedRun>>;

// Returns the index of the first of the sorted, disjoint `runs` that ends at or after `key`.
std::size_t find_run(Runs runs, std::string_view key) {
  const auto is_before = [key](const auto& run) { return run->get_last_key() < key; };
  return std::size_t(std::ranges::partition_point(runs, is_before) - runs.begin());
}

bool overlaps_any(Runs runs, const SortedRun& run) {
  const std::size_t index = find_run(runs, run.get_first_key());
  return index < runs.size() && runs[index]->get_first_key() <= run.get_last_key();
}

// Iterates over the entries of sorted, disjoint runs in a key range.
class RunCursor {
 public:
  RunCursor(Runs runs, const KeyRange& range, Direction direction, bool visits_removals)
      : runs_(runs),
        visits_removals_(visits_removals),
        is_ascending_(direction == Direction::ascending),
        first_(find_lower_bound(range.begin)),
        last_(range.end.empty() ? Position{runs.size(), 0} : find_lower_bound(range.end)) {}

  bool is_exhausted() const { return first_ >= last_; }
  // Requires !is_exhausted().
  SortedRun::Entry get_entry() const {
    const Position position = is_ascending_ ? first_ : get_previous(last_);
    return (*runs_[position.run])[position.offset];
  }

  // Visits the entries that come before `limit`, or all if it is nullopt. Returns false if the
  // visitor ended the iteration.
  bool visit_until(std::optional<std::string_view> limit, RunStack::EntryVisitor visitor) {
    for (; !is_exhausted(); advance()) {
      const SortedRun::Entry entry = get_entry();
      if (limit && (is_ascending_ ? entry.key >= *limit : entry.key <= *limit)) break;
      const bool is_visited = visits_removals_ || !entry.is_removal();
      if (!(is_visited ? visitor(entry) : TombstoneLimit::count_skipped_keys())) return false;
    }
    return true;
  }

 private:
  // One past the last entry is {runs_.size(), 0}.
  struct Position {
    std::size_t run = 0;
    std::size_t offset = 0;

    auto operator<=>(const Position&) const = default;
  };

  Position find_lower_bound(std::string_view key) const {
    const std::size_t run = find_run(runs_, key);
    if (run == runs_.size() || key <= runs_[run]->get_first_key()) return {run, 0};
    return {run, runs_[run]->find_lower_bound(key)};
  }

  Position get_previous(Position position) const {
    if (position.offset > 0) return {position.run, position.offset - 1};
    return {position.run - 1, runs_[position.run - 1]->size() - 1};
  }

  void advance() {
    if (!is_ascending_) {
      last_ = get_previous(last_);
    } else if (++first_.offset == runs_[first_.run]->size()) {
      first_ = {first_.run + 1, 0};
    }
  }

  Runs runs_;
  bool visits_removals_;
  bool is_ascending_;
  Position first_;
  Position last_;
};

}  // namespace

bool RunStack::add_run(std::shared_ptr<const SortedRun> run) {
  std::size_t level_index = levels_.size();
  while (level_index > 0 && !overlaps_any(levels_[level_index - 1], *run)) --level_index;
  if (level_index >= max_level_count && run->size() < min_exempt_entry_count) return false;
  Level& level = level_index < levels_.size() ? levels_[level_index] : levels_.emplace_back();
  const auto position = level.begin() + std::ptrdiff_t(find_run(level, run->get_first_key()));
  level.insert(position, std::move(run));
  return true;
}

std::optional<SortedRun::Entry> RunStack::find(std::string_view key) const {
  for (const Level& level : levels_ | std::views::reverse) {
    const std::size_t index = find_run(level, key);
    if (index == level.size() || key < level[index]->get_first_key()) continue;
    const SortedRun& run = *level[index];
    if (const SortedRun::Entry entry = run[run.find_lower_bound(key)]; entry.key == key) {
      return entry;
    }
  }
  return std::nullopt;
}

Status RunStack::visit_merged(const KeyRange& range, Direction direction, const Source& older,
                              const Visitor& visitor) const {
  std::string buffer;
  const auto visit_value = [&](const SortedRun::Entry& entry) {
    return visitor(entry.key, entry.compression.decode_value(entry.value, buffer));
  };
  return visit_levels(levels_, range, direction, older, visit_value, false);
}

void RunStack::visit_entries(const KeyRange& range, EntryVisitor visitor) const {
  const Source visit_nothing = [](const KeyRange&, const Visitor&) { return Status(); };
  CHECK(visit_levels(levels_, range, Direction::ascending, visit_nothing, visitor, true).ok());
}

Status RunStack::visit_levels(std::span<const Level> levels, const KeyRange& range,
                              Direction direction, const Source& older, EntryVisitor visitor,
                              bool visits_removals) {
  if (levels.empty()) {
    return older(
        range, [&](std::string_view key, std::string_view value) { return visitor({key, value}); });
  }
  RunCursor cursor(levels.back(), range, direction, visits_removals);
  levels = levels.first(levels.size() - 1);
  if (cursor.is_exhausted()) {
    return visit_levels(levels, range, direction, older, visitor, visits_removals);
  }
  bool is_continuing = true;
  const auto merge_entry = [&](const SortedRun::Entry& entry) {
    is_continuing = cursor.visit_until(entry.key, visitor);
    const bool is_overridden = !cursor.is_exhausted() && cursor.get_entry().key == entry.key;
    if (is_continuing && !is_overridden) is_continuing = visitor(entry);
    return is_continuing;
  };
  RETURN_IF_ERROR(visit_levels(levels, range, direction, older, merge_entry, visits_removals));
  if (is_continuing) cursor.visit_until(std::nullopt, visitor);
  return {};
}

}  // namespace waybill::storage
