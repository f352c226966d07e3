#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/scheduler.h"
#include "storage/layer.h"

namespace waybill::storage {

// Current values by key, absent keys included, with CLOCK eviction. Every operation takes
// amortized constant time, also the removal of a range.
class ValueCache {
 public:
  ValueCache(std::uint64_t capacity_bytes, std::size_t tracked_range_removals)
      : capacity_bytes_(capacity_bytes), tracked_range_removals_(tracked_range_removals) {}

  // Returns nullopt on a miss.
  std::optional<Value> find(std::string_view key);
  // Returns the hint that is stored with the key; the reference is valid until the next call.
  Layer::Hint& put(std::string_view key, Value value);
  void invalidate_key(std::string_view key);
  void invalidate_range(KeyRange range);

  void set_capacity(std::uint64_t capacity_bytes) {
    capacity_bytes_ = capacity_bytes;
    evict_entries(0);
  }
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct HashedKey {
    std::string_view key;
    std::uint64_t hash;
  };
  struct Entry : ListHook<> {
    std::string_view get_key() const { return {key.data(), key.size()}; }

    std::uint64_t hash = 0;
    absl::InlinedVector<char, 40> key;
    Value value;
    Layer::Hint hint;
    // The entry is unaffected by the first `epoch` range invalidations.
    std::uint64_t epoch = 0;
    bool was_referenced = false;
  };
  using EntryPointer = std::unique_ptr<Entry>;
  struct Hash {
    using is_transparent = void;
    std::size_t operator()(const HashedKey& key) const { return key.hash; }
    std::size_t operator()(const EntryPointer& entry) const { return entry->hash; }
  };
  struct Equal {
    using is_transparent = void;
    bool operator()(const EntryPointer& entry, const HashedKey& key) const {
      return entry->get_key() == key.key;
    }
    bool operator()(const EntryPointer& left, const EntryPointer& right) const {
      return left->key == right->key;
    }
  };
  using Table = absl::flat_hash_set<EntryPointer, Hash, Equal>;

  Table& get_table(std::uint64_t hash) { return tables_[hash >> 56]; }
  std::size_t& get_entry_count(std::string_view key) {
    return entry_counts_[key.empty() ? 0 : static_cast<std::uint8_t>(key.front())];
  }
  Entry* find_entry(const HashedKey& key);
  bool is_invalidated(const Entry& entry) const;
  void erase_entry(Entry& entry);
  void evict_entries(std::uint64_t required_bytes);

  std::uint64_t capacity_bytes_;
  std::size_t tracked_range_removals_;
  std::uint64_t byte_count_ = 0;
  // The number of range invalidations so far, and the most recent ones.
  std::uint64_t epoch_ = 0;
  std::deque<KeyRange> invalidated_ranges_;
  IntrusiveList<Entry> eviction_queue_;
  // By the first byte of the key. Kinds of keys that are never cached, such as index entries, then
  // cost no table lookup when they are written.
  std::array<std::size_t, 256> entry_counts_{};
  // Partitioned so that no rehash stalls the loop.
  std::array<Table, 256> tables_;
};

}  // namespace waybill::storage
