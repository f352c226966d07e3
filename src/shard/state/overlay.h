#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "replication/entry.h"
#include "runtime/scheduler.h"
#include "shard/state/log_entry.h"

namespace waybill::shard {

// The primary's writes that are not applied yet. The *latest state* is the Store beneath them, and
// writes are evaluated against it, so updates to one document need not wait for each other.
//
// Range removals are not visible here. They accompany catalog changes that make the removed keys
// unreachable, and background writers wait until a catalog change is applied. Sorted runs hold
// index entries, which writes read only by range, or the documents of a bulk load, which nothing
// reads by key before they are applied unless they are also staged one by one. So find_value does
// not see them.
class Overlay {
 public:
  // Latest values by storage key; null for a removed key.
  using Changes = std::map<std::string, storage::Value, std::less<>>;

  // Collects the pending and all future writes to a range. These changes, over a Store snapshot
  // taken with no suspension since construction, are the range's latest state at any later time.
  class Watch : public ListHook<> {
   public:
    // It skips a run with more than `max_run_entry_count` entries in `range`.
    Watch(Overlay& overlay, storage::KeyRange range, std::size_t max_run_entry_count = SIZE_MAX);
    // False if it has skipped a run.
    bool is_complete() const { return is_complete_; }
    const Changes& get_changes() const { return changes_; }

   private:
    friend class Overlay;

    void collect_mutation(const Mutation& mutation);

    storage::KeyRange range_;
    std::size_t max_run_entry_count_;
    Changes changes_;
    bool is_complete_ = true;
  };

  // Returns the pending value of `key` (null if removed), or nullopt if there is none.
  std::optional<storage::Value> find_value(std::string_view key) const;

  // Returns the pending writes to `range`, in time logarithmic in the number of other writes.
  Changes find_changes(const storage::KeyRange& range);

  // Adds a mutation to the next entry. Call seal_entry before the next suspension.
  void stage_mutation(Mutation mutation);
  // Of the staged keys and whole values.
  std::size_t get_staged_bytes() const { return staged_bytes_; }
  std::string encode_staged() const;
  // Records that the staged mutations were appended at `index`.
  void seal_entry(replication::LogIndex index);

  // Replaces `mutations` with those of the entry at `index`, and removes them. Returns false, and
  // changes nothing, unless this member sealed that entry.
  bool take_entry(replication::LogIndex index, std::vector<Mutation>& mutations);
  // Visits the keys of the next `entry_count` entries for take_entry. Returns false if there is
  // none.
  bool visit_next_keys(std::size_t entry_count,
                       absl::FunctionRef<void(std::string_view key)> visitor) const;
  void clear();

 private:
  struct SealedEntry {
    replication::LogIndex index;
    std::size_t mutation_count;
  };

  struct KeyHash {
    std::size_t operator()(std::string_view key) const { return compute_checksum(key); }
  };

  // Of those that may change `range`, in ascending order.
  std::vector<std::size_t> list_mutation_numbers(const storage::KeyRange& range);
  void unorder_first_mutation();

  // In log order; the last staged_count_ belong to no entry yet.
  std::deque<Mutation> mutations_;
  std::deque<SealedEntry> entries_;
  std::size_t staged_count_ = 0;
  std::size_t staged_bytes_ = 0;
  // The last mutation of each key. Each map key views that mutation's key.
  absl::flat_hash_map<std::string_view, const Mutation*, KeyHash> last_mutations_;
  // The first ordered_count_ mutations. Only find_changes adds to them, so that writes without
  // range reads do not pay for the order. Equal keys are in log order.
  std::size_t ordered_count_ = 0;
  std::multimap<std::string_view, std::size_t> ordered_numbers_;
  std::deque<std::size_t> run_numbers_;
  // Mutations are numbered in log order; this is the number of the first in mutations_.
  std::size_t first_number_ = 0;
  IntrusiveList<Watch> watches_;
};

}  // namespace waybill::shard
