#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/store/sorted_run.h"

namespace waybill::storage {

// Sorted runs of which a later one overrides an earlier one. Copies share the runs.
class RunStack {
 public:
  // Iterates over a range of the data beneath the runs.
  using Source = std::function<Status(const KeyRange&, const Visitor&)>;
  // Returns false to end the iteration.
  using EntryVisitor = absl::FunctionRef<bool(const SortedRun::Entry& entry)>;

  // Every read within the range of the runs searches each level.
  static constexpr std::size_t max_level_count = 16;
  // A run of this size may exceed max_level_count, because putting its entries one by one would
  // stall the loop. A memtable holds few such runs.
  static constexpr std::size_t min_exempt_entry_count = 32'768;

  bool empty() const { return levels_.empty(); }
  // Returns false and adds nothing if a smaller run would need more than max_level_count levels.
  bool add_run(std::shared_ptr<const SortedRun> run);

  std::optional<SortedRun::Entry> find(std::string_view key) const;
  // Visits the latest entry of each key in `range`, in ascending order, removals too. The entries
  // stay valid while the stack lives.
  void visit_entries(const KeyRange& range, EntryVisitor visitor) const;
  // Visits `range` of the result of applying the runs to `older`, which iterates in the same
  // direction.
  Status visit_merged(const KeyRange& range, Direction direction, const Source& older,
                      const Visitor& visitor) const;

 private:
  // Sorted, with disjoint key ranges.
  using Level = std::vector<std::shared_ptr<const SortedRun>>;

  static Status visit_levels(std::span<const Level> levels, const KeyRange& range,
                             Direction direction, const Source& older, EntryVisitor visitor,
                             bool visits_removals);

  // A level overrides those before it.
  std::vector<Level> levels_;
};

}  // namespace waybill::storage
