#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/engine.h"
#include "storage/options.h"
#include "storage/store/range_history.h"

namespace waybill::storage {

// Copies of key ranges of an Engine, merged and decompressed, for repeated ascending scans. A
// *segment* holds every entry of its range in contiguous memory. Thread-safe. See
// journal/scan_cache.md.
class ScanCache {
 public:
  // Identifies a state of the engine. Each write starts a new one.
  enum class Version : std::uint64_t {};

  struct Request {
    const EngineSnapshot& base;
    // The version of `base`.
    Version version;
    const KeyRange& range;
    ReadMode mode;
    // CachePolicy::bypass reads existing segments and adds none.
    CachePolicy policy;
  };

  ScanCache(std::uint64_t capacity_bytes, const Options& options);
  ~ScanCache();

  // Equivalent to request.base.visit_range in ascending order.
  Status visit_range(const Request& request, const Visitor& visitor);

  // Call after the engine has written `batch` and before its new state is read. Drops the segments
  // that no scan has read since the previous call, and replaces those that `batch` changes. Returns
  // the version of the new state.
  Version apply_batch(const EngineBatch& batch);
  // Drops every segment, after the engine was replaced.
  Version invalidate_all();

  std::uint64_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

 private:
  class Segment;
  class Loader;
  struct Slot {
    std::shared_ptr<const Segment> segment;
    // The segment is valid from first_version to version_.
    Version first_version{};
    Version last_read_version{};
  };
  using Slots = std::list<Slot>;
  struct Lookup {
    // The segment that contains the key or else is the next after it; null if there is none.
    std::shared_ptr<const Segment> segment;
    // True if a segment ends at the key.
    bool follows_segment = false;
  };

  Lookup find_segment(std::string_view key, Version version);
  // Returns whether a scan should copy a segment that starts at `begin`.
  bool admit_segment(std::string_view begin, Version version);
  // Does nothing unless slot.first_version is current.
  void insert_segment(Slot slot);
  // Requires mutex_. The caller destroys `removed` after it has released the mutex.
  void remove_slot(Slots::iterator slot, Slots& removed);

  const std::uint64_t capacity_bytes_;
  const std::size_t segment_bytes_;
  const std::size_t min_scan_entries_;
  std::atomic<std::uint64_t> byte_count_ = 0;

  // Guards the members below.
  std::mutex mutex_;
  Version version_{};
  // The least recently read is first. The ranges are disjoint.
  Slots slots_;
  // By the beginning of the range, which the segment owns.
  std::map<std::string_view, Slots::iterator> slots_by_key_;
  // What scans have read from the engine. A range that is scanned only once is not worth a copy.
  RangeHistory read_ranges_;
  std::uint64_t full_admission_count_ = 0;
};

}  // namespace waybill::storage
