#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "storage/cache/scan_cache.h"
#include "storage/cache/value_cache.h"
#include "storage/engine.h"
#include "storage/store/memtable.h"

namespace waybill::storage {

class Store;

struct ScanRequest {
  KeyRange range;
  Direction direction = Direction::ascending;
  // The scan ends with the entry that reaches either limit. Both must be positive.
  std::size_t max_entries = 1024;
  std::size_t max_bytes = mebibyte;
  // For bulk reads: not even the entries that are in memory are read on the loop thread.
  bool avoids_loop_thread = false;
  // A scan that meets damage returns the entries before it, if there are any, as an incomplete
  // result.
  bool stops_before_damage = false;
};

struct KeyValue {
  std::string key;
  std::string value;
};

struct ScanResult {
  std::vector<KeyValue> entries;
  // False if a limit ended the scan; remaining_range, which may hold no key, is then unread.
  bool is_complete = true;
  KeyRange remaining_range;
};

// A value that a Snapshot has read from the engine.
struct BaseValue {
  std::string key;
  Value value;
};

// A background job that reads a snapshot may outlive the Store, so they share these.
struct Caches {
  Caches(std::uint64_t scan_cache_bytes, const Options& options)
      : scans(scan_cache_bytes, options),
        values(options.cache_bytes, options.tracked_range_removals) {}

  ScanCache scans;
  ValueCache values;
};

// An unchanging state of a Store. Taking or copying one costs a few reference counts. It pins old
// data in memory and on disk while it lives. Create and destroy it on the loop thread.
//
// The reads below block, so call them in a background job (or in the simulator's checkers). On the
// loop thread, pass the snapshot to Store::get or Store::scan.
class Snapshot {
 public:
  const AppliedPosition& get_position() const { return position_; }

  Result<Value> get(std::string_view key, ReadMode mode = ReadMode::blocking) const;
  // Like a blocking get. Appends a small value that no cache held to `base_values`, for
  // Store::cache_base_values.
  Result<Value> get_and_record(std::string_view key, std::vector<BaseValue>& base_values) const;
  // With CachePolicy::keep, a repeated ascending scan leaves its range in the scan cache.
  Status visit_range(const KeyRange& range, Direction direction, const Visitor& visitor,
                     ReadMode mode = ReadMode::blocking,
                     CachePolicy policy = CachePolicy::bypass) const;
  // Returns a hash of the keys and values in `range`, equal for equal content on any engine.
  Result<std::uint64_t> compute_digest(const KeyRange& range = {}) const;

  // Returns this state with `changes` on top. Its position has term 0, so it equals no applied one.
  Snapshot with_overrides(Memtable changes) const;

  // False if a write-back has ended between the two.
  bool has_same_base(const Snapshot& other) const { return base_ == other.base_; }
  // Returns about the most memory of memtables that this holds and `later` does not.
  std::uint64_t estimate_unshared_bytes(const Snapshot& later) const;

 private:
  friend class Store;

  std::optional<Value> find_in_memory(std::string_view key) const;
  Status visit_inline(const KeyRange& range, Direction direction, const Visitor& visitor,
                      ReadMode mode, CachePolicy policy) const;
  Status visit_merged(const KeyRange& range, Direction direction, const Visitor& visitor,
                      ReadMode mode, CachePolicy policy) const;

  // Of with_overrides, which replace the reads of the other members.
  struct Overrides;

  std::shared_ptr<const Overrides> overrides_;
  AppliedPosition position_;
  // `active_` overrides `frozen_`, which overrides `base_`.
  Memtable active_;
  Memtable frozen_;
  std::shared_ptr<const EngineSnapshot> base_;
  ValueCache::View cached_values_;
  // Only memory_only reads use it.
  Store* store_ = nullptr;
  std::shared_ptr<Caches> caches_;
  ScanCache::Version base_version_{};
  // Of the engine; rises when a checkpoint replaces it.
  std::uint64_t generation_ = 0;
  // Mutations since the store was opened.
  std::uint64_t mutation_count_ = 0;
  std::uint64_t mutation_bytes_ = 0;
};

}  // namespace waybill::storage
