#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/engine.h"
#include "storage/store/memtable_page.h"
#include "storage/store/run_stack.h"

namespace waybill::storage {

// An ordered set of mutations that overrides older data. It is a two-level copy-on-write tree:
// copying takes constant time, and other threads may read a copy while the original changes.
class Memtable {
  using Record = MemtableRecord;

 public:
  // Remembers where put() stored a key, so that the next put() of that key needs no search. It
  // expires by itself when the memtable is copied or emptied, or a range is removed.
  struct Hint {
    Record* record = nullptr;
    std::uint64_t generation = 0;
  };
  // Iterates over a range of the data beneath a memtable.
  using Source = RunStack::Source;

  // `page_entries` is from 2 to MemtablePage::capacity.
  explicit Memtable(std::size_t page_entries = MemtablePage::capacity)
      : page_entries_(page_entries) {}

  // A null `value` removes the key. `hint` is empty or the result of the key's last put().
  Hint put(std::string_view key, Value value, Hint hint);
  // Starts to load the page of `key` into the CPU's cache.
  void prefetch_page(std::string_view key) const;
  // Puts every entry of `run`, normally without copying any.
  void put_run(const std::shared_ptr<const SortedRun>& run);
  // Returns the content as a memtable that must not be changed, and leaves this one empty.
  Memtable take_content();
  // Requires a non-empty range.end.
  void remove_range(const KeyRange& range);

  // Returns nullopt if older data decides, and a null Value if the memtable removes the key.
  std::optional<Value> find(std::string_view key) const;
  // Visits `range` of the result of applying this memtable to `older`, which iterates in the same
  // direction.
  Status visit_merged(const KeyRange& range, Direction direction, const Source& older,
                      const Visitor& visitor) const;
  // The batch refers to this memtable's memory. A compressed value of a run stays so unless it
  // exceeds `max_compressed_value_bytes`.
  EngineBatch to_engine_batch(const WriteHints& hints = {},
                              std::size_t max_compressed_value_bytes = 0) const;
  // Empties the memtable, which takes milliseconds if no copy remains. For a background thread.
  void free_content(const WriteHints& hints);

  // True if `hint`, which is not empty, is of a put() since the last take_content.
  bool is_since_emptied(Hint hint) const { return hint.generation >= first_generation_; }
  // The number of put() calls so far that replaced the result of an earlier one.
  std::uint64_t get_overwrite_count() const { return overwrite_count_; }
  // Approximate memory use.
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  // A key's first bytes, zero-padded, as big-endian words. Most comparisons end here, in
  // contiguous memory, without a cache miss on the key itself.
  using Prefix = std::array<std::uint64_t, 6>;
  // Never empty.
  using Page = MemtablePage;
  struct alignas(64) PageReference {
    Prefix last_prefix;
    std::shared_ptr<Page> page;
  };
  struct Root {
    std::vector<PageReference> pages;
    // Sorted, disjoint, and older than every record.
    std::vector<KeyRange> removed_ranges;
    // Older than every removed range.
    RunStack runs;
    // Pages within removed ranges. Freeing them takes milliseconds, so they stay, and count as
    // memory, until the memtable is destroyed.
    std::vector<std::shared_ptr<Page>> removed_pages;
  };
  // A record's location. One past the last record is {pages.size(), 0}.
  struct Position {
    std::size_t page = 0;
    std::size_t offset = 0;

    auto operator<=>(const Position&) const = default;
  };
  class Cursor;

  static Prefix make_prefix(std::string_view key);
  // These require a root.
  Position find_lower_bound(std::string_view key) const;
  // Returns the index of the first page whose last key is not below `key`, or the number of pages.
  std::size_t find_page(std::string_view key) const;
  // Like visit_merged, but `older` includes the runs.
  Status visit_above_runs(const KeyRange& range, Direction direction, const Source& older,
                          const Visitor& visitor) const;
  // Visits the entries of the runs that no removed range covers, removals too. `visitor` must
  // return true.
  void visit_runs(RunStack::EntryVisitor visitor) const;
  bool is_in_removed_range(std::string_view key) const;
  // Returns the parts of `range` outside the removed ranges, in ascending order.
  std::vector<KeyRange> subtract_removed_ranges(const KeyRange& range) const;
  void add_removed_range(KeyRange range);
  void split_page(std::size_t index);
  Root& get_mutable_root();
  Page& get_mutable_page(std::size_t index);

  std::size_t page_entries_;
  // Null while the memtable is empty.
  std::shared_ptr<Root> root_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t overwrite_count_ = 0;
  // Records stored in this generation are in no copy, provided that the root is not shared.
  std::uint64_t generation_ = 1;
  std::uint64_t first_generation_ = 1;
};

}  // namespace waybill::storage
