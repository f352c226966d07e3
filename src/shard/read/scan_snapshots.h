#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "document/key_interval.h"
#include "runtime/task_group.h"
#include "storage/store/store.h"

namespace waybill::shard {

// The states from which index scans read their next batches, on this member and in any role. Each
// lasts until its router releases it, or until one of the bounds below ends it. A scan then
// continues through the log; see moved_documents.h.
class ScanSnapshots {
 public:
  static constexpr std::size_t max_count = 16'384;
  static constexpr Duration idle_timeout = std::chrono::minutes(30);

  struct Entry {
    storage::Snapshot snapshot;
    // The document keys of the scan, all of which the shard owned in `snapshot`.
    std::vector<document::KeyInterval> intervals;
    std::uint64_t key_version = 0;
    MonotonicTime last_use_time;
  };

  ScanSnapshots(Runtime& runtime, storage::Store& store)
      : runtime_(runtime), store_(store), tasks_(runtime, WorkClass::point) {}

  // Returns the identifier of `entry`, or zero if it is not kept.
  std::uint64_t add_entry(Entry entry);
  // Returns null if the entry has ended. The result is valid until the next suspension.
  const Entry* find_entry(std::uint64_t id);
  void release_entry(std::uint64_t id);

 private:
  Task<> run_eviction();
  // Returns the memory that the remaining entries keep from being freed.
  std::uint64_t evict_entries();
  std::uint64_t estimate_retained_bytes() const;
  // Least recently used first.
  std::vector<std::uint64_t> list_ids_by_use() const;

  Runtime& runtime_;
  storage::Store& store_;
  // Identifiers increase, from a start that differs between processes.
  std::map<std::uint64_t, Entry> entries_;
  std::uint64_t last_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
