#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <span>

#include "messages/transaction.pb.h"
#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"
#include "storage/store/memtable.h"

namespace waybill::shard {

// The primary's undo buffer: the previous value of each document and index entry that clients have
// changed lately. The state at a time is the applied state with the later changes undone. It is in
// memory, and records only while snapshots are in use.
class VersionHistory {
 public:
  // When an entry's changes take effect, if that precedes the entry.
  struct CommitOrigin {
    HybridTime time{};
    // Both are zero unless another shard has decided the commit.
    std::uint32_t coordinator_shard_id = 0;
    HybridTime prepare_time{};
  };

  // `context` is first used by keep_recording.
  VersionHistory(Runtime& runtime, LogContext& context)
      : context_(context), build_mutex_(runtime), tasks_(runtime) {}

  bool is_recording() const { return is_recording_; }
  // Records the changes after the applied state for at least Options::snapshot_window.
  void keep_recording();
  // Call it just before the entry of `entry_time` is applied, if is_recording().
  Status record_entry(std::span<const Mutation> mutations, HybridTime entry_time,
                      CommitOrigin origin);
  void clear();

  // Fails unless the state of `intervals` at the snapshot's time can be computed. The methods below
  // require its success, with no suspension since.
  Status check_readable(const messages::SnapshotContext& snapshot, const Schema& schema,
                        std::span<const KeyInterval> intervals) const;
  // Fails if `name` may have had a collection at `time`, although it has none now.
  Status check_absent_name(HybridTime time, std::string_view name) const;

  bool is_changed_after(HybridTime time, std::string_view storage_key) const {
    return find_first_version(time, storage_key) != nullptr;
  }
  // False only if no document of `range` has changed after `time`.
  bool may_be_changed_after(HybridTime time, const storage::KeyRange& range) const;
  // Fails if an uncertain version that the shard decided itself may be in `range`.
  Status check_certain(const messages::SnapshotContext& snapshot,
                       const storage::KeyRange& range) const;
  // Returns the document at the snapshot's time, or nullopt if that is the applied one.
  Result<std::optional<storage::Value>> find_document(const messages::SnapshotContext& snapshot,
                                                      std::string_view storage_key) const;
  // Returns what turns the applied documents of `intervals`, and their index entries, into those of
  // the snapshot. Returns nullopt after a bounded amount of work; call it again then.
  Result<std::optional<storage::Memtable>> build_undo(const messages::SnapshotContext& snapshot,
                                                      const Schema& schema,
                                                      std::span<const KeyInterval> intervals);
  Mutex& get_build_mutex() { return build_mutex_; }
  // False only if no entry of a unique index with this storage key, without its document key, was
  // removed after `time`.
  bool may_be_released_after(HybridTime time, std::string_view unique_key) const;

 private:
  // Versions are numbered in log order, from 1.
  using VersionNumber = std::uint64_t;

  struct Version {
    std::size_t get_byte_count() const;

    // Of a document.
    std::string key;
    storage::Value previous_value;
    // The changes of its index entries, as in Mutation::index_entries.
    storage::Value index_entries;
    // Its keys in last_removal_numbers_.
    std::vector<std::uint64_t> removal_hashes;
    // Rises along the versions of one key, and does not exceed entry_time.
    CommitOrigin origin;
    HybridTime entry_time{};
    MonotonicTime record_time;
    // Of the last document whose key has the same hash.
    VersionNumber previous_number = 0;
  };

  // A change that no snapshot of an earlier time can read across.
  struct CatalogEvent {
    enum class Kind : std::uint8_t { creation, schema_change, range_arrival, name_end };

    Kind kind = Kind::creation;
    IncarnationId incarnation{};
    KeyInterval interval;
    std::string name;
    HybridTime time{};
    MonotonicTime record_time;
  };

  struct Undo {
    storage::Memtable changes;
    std::uint64_t key_bytes = 0;
    VersionNumber next_number = 0;
    // In the index_entries of that version.
    std::size_t next_offset = 0;
    // The earliest prepare_time of `changes`, by coordinator_shard_id.
    std::map<std::uint32_t, HybridTime> prepare_times;
    MonotonicTime use_time;
  };

  VersionNumber get_end_number() const { return first_number_ + versions_.size(); }
  // Of the first entry after `time`.
  VersionNumber find_first_number(HybridTime time) const;
  const Version* find_first_version(HybridTime time, std::string_view storage_key) const;
  Status check_horizon(HybridTime time) const;
  void record_document(std::span<const Mutation> index_entries, const Mutation& mutation,
                       Version version);
  // Returns false if `remaining_count`, of keys, has ended within the version.
  static bool undo_version(const Version& version, Undo& undo, std::int64_t& remaining_count);
  bool is_empty_since_creation(IncarnationId incarnation) const;
  Status record_collection(const Mutation& mutation, CatalogEvent event);
  void record_ownership(const Mutation& mutation, CatalogEvent event);
  std::uint64_t get_max_bytes() const;
  std::uint64_t sum_undo_bytes() const;
  void evict_first_version();
  void evict_undos(MonotonicTime min_use_time);
  Task<> run_eviction();

  LogContext& context_;
  bool is_recording_ = false;
  MonotonicTime use_time_;
  // Every change after it is recorded.
  HybridTime horizon_{};
  std::deque<Version> versions_;
  VersionNumber first_number_ = 1;
  std::uint64_t byte_count_ = 0;
  // By the hash of a document's key.
  absl::flat_hash_map<std::uint64_t, VersionNumber> last_numbers_;
  std::deque<CatalogEvent> catalog_events_;
  // By the hash of a removed unique entry's storage key without its document key.
  absl::flat_hash_map<std::uint64_t, VersionNumber> last_removal_numbers_;
  // By the snapshot's time, and the encoded keys that they cover.
  std::map<std::pair<HybridTime, std::string>, Undo> undos_;
  Mutex build_mutex_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
