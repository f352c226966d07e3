#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/engine.h"

namespace waybill::storage {

// An ordered set of mutations that overrides older data. It is a two-level copy-on-write tree:
// copying takes constant time, and other threads may read a copy while the original changes.
class Layer {
 public:
  // Iterates over a range of the data beneath a layer.
  using Source = std::function<Status(const KeyRange&, const Visitor&)>;

  explicit Layer(std::size_t page_entries = 64) : page_entries_(page_entries) {}

  // A null `value` removes the key.
  void put(std::string key, Value value);
  // Requires a non-empty range.end.
  void remove_range(const KeyRange& range);

  // Returns nullopt if older data decides, and a null Value if the layer removes the key.
  std::optional<Value> find(std::string_view key) const;
  // Visits `range` of the result of applying this layer to `older`, which iterates in the same
  // direction.
  Status visit_merged(const KeyRange& range, Direction direction, const Source& older,
                      const Visitor& visitor) const;
  // The batch refers to this layer's memory.
  EngineBatch to_engine_batch() const;

  // Approximate memory use.
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct Record {
    std::string key;
    Value value;
  };
  using RecordPointer = std::shared_ptr<const Record>;
  // Sorted by key and never empty.
  using Page = std::vector<RecordPointer>;
  struct Root {
    std::vector<std::shared_ptr<Page>> pages;
    // Sorted, disjoint, and older than every record.
    std::vector<KeyRange> removed_ranges;
  };
  // A record's location. One past the last record is {pages.size(), 0}.
  struct Position {
    std::size_t page = 0;
    std::size_t offset = 0;

    auto operator<=>(const Position&) const = default;
  };
  class Cursor;

  // These three require a root.
  Position find_lower_bound(std::string_view key) const;
  bool is_in_removed_range(std::string_view key) const;
  // Returns the parts of `range` outside the removed ranges, in ascending order.
  std::vector<KeyRange> subtract_removed_ranges(const KeyRange& range) const;
  void add_removed_range(KeyRange range);
  Root& get_mutable_root();
  Page& get_mutable_page(std::size_t index);

  std::size_t page_entries_;
  // Null while the layer is empty.
  std::shared_ptr<Root> root_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace waybill::storage
