#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/work_sizes.h"
#include "document/key_encoding.h"
#include "query/key_selection.h"
#include "router/dispatch/collection_view.h"
#include "router/dispatch/shard_partitioner.h"
#include "runtime/runtime.h"

namespace waybill::router {

// The keys that a filter selects, in consecutive windows. A long list of keys is divided, and each
// window has a filter that omits the other keys. So the cost of a request does not depend on the
// length of the list.
class KeyWindows {
 public:
  static constexpr std::size_t max_interval_count = work_sizes::slice_item_count;
  // A list that cannot be divided and has more keys is merged into max_interval_count intervals,
  // because each loop on its way copies it. A shard derives the list again in the background.
  static constexpr std::size_t max_undivided_count = 16'384;

  KeyWindows() = default;
  // One window of sorted and distinct document keys, whose documents need not match.
  explicit KeyWindows(std::vector<std::string> keys);
  // Plans one window unless `may_divide`. Takes time in proportion to the filter's size.
  KeyWindows(std::string filter, document::Collation collation,
             const document::ShardKeyPattern& pattern, bool may_divide);

  // Constructs it in the background if the filter is large.
  static Task<KeyWindows> plan(Runtime& runtime, std::string_view filter,
                               document::Collation collation, const CollectionView& view,
                               bool may_divide);

  // If so, each window must be read in key order: its filter may not bound an index.
  bool is_divided() const { return is_divided_; }
  // See query::KeySelection.
  bool is_exact() const { return selection_.is_exact; }
  bool has_all_keys() const { return has_all_keys_; }
  // True if every window is a short list of document keys.
  bool are_document_keys() const { return selection_.are_document_keys; }

  // An estimate of the memory that it holds.
  std::size_t get_bytes() const {
    return selection_.intervals.size() * sizeof(document::KeyInterval) +
           listed_values_.size() * sizeof(ListedValue) + (filter_ ? filter_->size() : 0);
  }

  bool empty() const { return begin_index_ == end_index_; }
  // Removes the first window in `direction`. Requires !empty().
  IntervalSet take_window(document::Direction direction);
  // True if the filter selects exactly one interval, of which some remains.
  bool is_one_interval() const {
    return is_exact() && selection_.intervals.size() == 1 && !empty();
  }
  // Removes the part of that interval that lies in its first `range_count` ranges in `direction`.
  IntervalSet take_ranges(const routing::RoutingTable& table, document::Direction direction,
                          int range_count);
  // Returns a filter, or no bytes, that equals the whole filter within `window`. Requires
  // is_divided().
  std::string make_filter(const IntervalSet& window) const;

  // Returns the hint of a scan in key order, as requests encode it.
  static std::string make_key_order_hint();

 private:
  // An element of the $in on the first field of the shard key.
  struct ListedValue {
    std::string key;
    document::ValueView value;
  };

  // Fills listed_values_, or returns false if the filter has no such $in at its top level.
  bool index_listed_values(const document::ShardKeyPattern& pattern);
  void merge_intervals();

  // On the heap, so that views survive a move.
  std::unique_ptr<const std::string> filter_;
  query::KeySelection selection_;
  bool has_all_keys_ = false;
  bool is_divided_ = false;
  // The intervals that remain.
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  // The field of the filter that has the $in.
  document::Field listing_field_;
  // By key.
  std::vector<ListedValue> listed_values_;
};

}  // namespace waybill::router
