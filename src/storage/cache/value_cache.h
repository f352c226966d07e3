#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/scheduler.h"
#include "storage/cache/value_compressor.h"
#include "storage/store/memtable.h"

namespace waybill::storage {

enum class PrefetchTarget : std::uint8_t {
  entry,  // Enough to replace or remove the key's value.
  value,  // The value's bytes too.
};

// Current values by key, absent keys included, with S3-FIFO eviction: a new entry stays
// only if it is used again while it is on probation, or soon after its eviction from there. Once
// the cache is full, an entry that stays is compressed unless it is used all the time. Every
// operation takes amortized constant time, also the removal of a range. Only View is for other
// threads.
class ValueCache {
  struct Invalidations;

 public:
  // The values of more keys would evict one another from the CPU's cache.
  static constexpr std::size_t max_prefetch_count = 96;

  // Finds the values that were current when the view was created and are still cached. Any thread
  // may use it while the cache lives. It does not affect eviction.
  class View {
   public:
    // Returns nullopt on a miss. A default-constructed view always misses.
    std::optional<Value> find(std::string_view key) const;

   private:
    friend class ValueCache;

    const ValueCache* cache_ = nullptr;
    std::uint64_t put_count_ = 0;
    std::shared_ptr<const Invalidations> invalidations_;
  };

  ValueCache(std::uint64_t capacity_bytes, std::size_t tracked_range_removals)
      : capacity_bytes_(capacity_bytes), tracked_range_removals_(tracked_range_removals) {}

  // Returns nullopt on a miss.
  std::optional<Value> find(std::string_view key);
  // True if the key has an entry, even an invalidated one. Does not count as a use.
  bool contains(std::string_view key) const;
  // Returns the key's hint, which is empty without a valid entry. Does not count as a use.
  Memtable::Hint find_hint(std::string_view key) const;
  // Returns the hint that is stored with the key; the reference is valid until the next call.
  // With `awaits_block`, the cache leaves the value's compression to adopt_block.
  Memtable::Hint& put(std::string_view key, Value value, bool awaits_block = false);
  // Replaces the key's value with `compressed`, a result of make_compressed_value, if its bytes are
  // those at the address of `original` and it is not used all the time.
  void adopt_block(std::string_view key, std::string_view original, Value compressed);
  void invalidate_key(std::string_view key);
  void invalidate_range(KeyRange range);

  // A lookup is a chain of four CPU cache misses. run_prefetches follows the chains of all queued
  // keys side by side, so their misses overlap. Neither call changes any result.
  void queue_prefetch(std::string_view key, PrefetchTarget target);
  void run_prefetches();

  View create_view() const;

  void set_capacity(std::uint64_t capacity_bytes) {
    capacity_bytes_ = capacity_bytes;
    evict_entries(0);
  }
  bool has_evicted() const { return !eviction_records_.empty(); }
  // True if a few more entries would cause evictions.
  bool is_full() const { return byte_count_ >= capacity_bytes_ - capacity_bytes_ / 16; }
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct HashedKey {
    std::string_view key;
    std::uint64_t hash;
  };
  // Matches the first entry with the same hash, without reading that entry.
  struct ApproximateKey {
    std::uint64_t hash;
  };
  struct Entry : ListHook<> {
    std::string_view get_key() const { return {key.data(), key.size()}; }

    std::uint64_t hash = 0;
    absl::InlinedVector<char, 40> key;
    Value value;
    Memtable::Hint hint;
    // The entry is unaffected by the first `epoch` range invalidations.
    std::uint64_t epoch = 0;
    // The cache's put_count_ after `value` was stored.
    std::uint64_t put_number = 0;
    // Uses since the entry was stored, less its passes through a queue; saturates.
    std::uint8_t use_count = 0;
    bool is_on_probation = false;
    bool was_compression_tried = false;
    // The size before compression; zero unless `value` is compressed.
    std::uint16_t original_size = 0;
  };
  // With the hash here, neither a rehash nor a collision reads an entry.
  struct Slot {
    std::uint64_t hash;
    std::unique_ptr<Entry> entry;
  };
  struct Hash {
    using is_transparent = void;
    std::size_t operator()(const HashedKey& key) const { return key.hash; }
    std::size_t operator()(const ApproximateKey& key) const { return key.hash; }
    std::size_t operator()(const Slot& slot) const { return slot.hash; }
  };
  struct Equal {
    using is_transparent = void;
    bool operator()(const Slot& slot, const HashedKey& key) const {
      return slot.hash == key.hash && slot.entry->get_key() == key.key;
    }
    bool operator()(const Slot& slot, const ApproximateKey& key) const {
      return slot.hash == key.hash;
    }
    bool operator()(const Slot& left, const Slot& right) const {
      return left.hash == right.hash && left.entry->key == right.entry->key;
    }
  };
  struct Table {
    Entry* find_entry(const HashedKey& key) const;
    void prefetch_slot(std::uint64_t hash) const;

    // The loop thread holds it to change the set, or an entry's value, size, epoch or put_number. A
    // View holds it to read them.
    mutable std::mutex mutex;
    absl::flat_hash_set<Slot, Hash, Equal> entries;
  };
  struct Invalidations {
    // True if the entry may be in a range that was invalidated after its epoch.
    bool cover_entry(const Entry& entry) const;

    // The number of range invalidations so far, and the most recent ones.
    std::uint64_t epoch = 0;
    std::deque<KeyRange> ranges;
  };

  Table& get_table(std::uint64_t hash) { return tables_[hash >> 56]; }
  const Table& get_table(std::uint64_t hash) const { return tables_[hash >> 56]; }
  std::size_t& get_entry_count(std::string_view key) {
    return entry_counts_[key.empty() ? 0 : static_cast<std::uint8_t>(key.front())];
  }
  void add_entry_bytes(const Entry& entry);
  void subtract_entry_bytes(const Entry& entry);
  std::uint16_t& get_eviction_record(std::uint64_t hash);
  // Erases the entry and returns false if a removed range contains it.
  bool revalidate_entry(Entry& entry);
  void reclaim_invalidated_entries();
  Value get_value(const Entry& entry) const;
  void move_to_queue(Entry& entry, bool is_on_probation);
  void compress_entry(Entry& entry);
  void set_compressed_value(Entry& entry, Value compressed);
  void erase_entry(Entry& entry);
  void evict_entries(std::uint64_t required_bytes);

  std::uint64_t capacity_bytes_;
  std::size_t tracked_range_removals_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t put_count_ = 0;
  // Immutable, because views share it.
  std::shared_ptr<const Invalidations> invalidations_ = std::make_shared<Invalidations>();
  // What reclaim_invalidated_entries has yet to check since the last invalidation.
  std::size_t unchecked_entry_count_ = 0;
  ValueCompressor compressor_;
  std::uint64_t probation_bytes_ = 0;
  IntrusiveList<Entry> probation_queue_;
  IntrusiveList<Entry> main_queue_;
  // Fingerprints of keys that were evicted on probation, by hash. Empty until the first of them.
  std::vector<std::uint16_t> eviction_records_;
  // By the first byte of the key. Kinds of keys that are never cached, such as index entries, then
  // cost no table lookup when they are written.
  std::array<std::size_t, 256> entry_counts_{};
  absl::InlinedVector<std::pair<std::uint64_t, PrefetchTarget>, max_prefetch_count> prefetches_;
  // Partitioned so that no rehash stalls the loop, and a View rarely holds the mutex that it needs.
  std::array<Table, 256> tables_;
};

}  // namespace waybill::storage
