#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <variant>

#include "storage/inline_key.h"
#include "storage/store/sorted_run.h"
#include "storage/types.h"

namespace waybill::storage {

// Mutations that take effect atomically, in the order in which they were added.
class WriteBatch {
 public:
  struct KeyMutation {
    InlineKey key;
    // Null removes the key.
    Value value;
    CachePolicy cache_policy = CachePolicy::keep;
    // See put_successor.
    std::string_view delta{};
  };
  using Mutation = std::variant<KeyMutation, KeyRange, std::shared_ptr<const SortedRun>>;
  // Most log entries change a document and a session's mark.
  using Mutations = absl::InlinedVector<Mutation, 2>;

  // A null `value` removes the key.
  void put(std::string_view key, Value value, CachePolicy policy = CachePolicy::keep) {
    mutations_.emplace_back(KeyMutation{InlineKey(key), std::move(value), policy});
  }
  void put(std::string_view key, std::string value, CachePolicy policy = CachePolicy::keep) {
    put(key, make_value(std::move(value)), policy);
  }
  // Puts `value`, which `delta` makes of the key's current value, so that a write-back need not
  // store all of it. `delta` is empty if unknown, and must stay valid until the batch is applied.
  void put_successor(std::string_view key, Value value, std::string_view delta) {
    mutations_.emplace_back(
        KeyMutation{InlineKey(key), std::move(value), CachePolicy::keep, delta});
  }
  void remove(std::string_view key) { put(key, Value(), CachePolicy::bypass); }
  // Costs the same for any number of keys, but slows later scans slightly until compaction, so it
  // is not for every request. Requires a non-empty range.end.
  void remove_range(KeyRange range) { mutations_.emplace_back(std::move(range)); }

  // Puts every entry of a SortedRun with CachePolicy::bypass, at a fraction of the time and memory.
  // Requires SortedRun::is_well_formed(*bytes, format).
  void put_run(Value bytes, SortedRun::Format format = SortedRun::Format::plain) {
    mutations_.emplace_back(std::make_shared<const SortedRun>(std::move(bytes), format));
  }

  // For a member that serves few reads: CachePolicy::keep then adds only some keys to the cache.
  // See Options::standby_cache_interval.
  void mark_as_standby() { is_standby_ = true; }
  bool is_standby() const { return is_standby_; }

  bool is_empty() const { return mutations_.empty(); }
  Mutations& get_mutations() { return mutations_; }

 private:
  Mutations mutations_;
  bool is_standby_ = false;
};

}  // namespace waybill::storage
