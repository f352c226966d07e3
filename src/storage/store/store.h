#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "runtime/delay_gauge.h"
#include "runtime/memory_budget.h"
#include "runtime/task_group.h"
#include "storage/cache/value_cache.h"
#include "storage/disk/data_directory.h"
#include "storage/disk/disk_space.h"
#include "storage/disk/io_budget.h"
#include "storage/options.h"
#include "storage/store/delta_tracker.h"
#include "storage/store/garbage_collector.h"
#include "storage/store/pending_reads.h"
#include "storage/store/probe_policy.h"
#include "storage/store/read_batcher.h"
#include "storage/store/scrubber.h"
#include "storage/store/snapshot.h"
#include "storage/store/state_assembler.h"
#include "storage/store/write_batch.h"
#include "storage/tombstone_span.h"

namespace waybill::storage {

enum class FlushSpeed : std::uint8_t {
  full,
  // As slow as any other write-back, so that it does not delay the log. For a caller on which no
  // request waits.
  paced,
};

// A member's applied state, for the loop thread: a write-back cache over an Engine.
//
// apply() changes memory only. Background jobs write the changes to the engine in atomic batches
// that carry their AppliedPosition, so after a crash the store holds exactly the state at some
// position between get_durable_index() and the last one applied; the log supplies the rest.
// Damaged data fails only the reads that need it, and stays until install_checkpoint replaces it.
class Store {
 public:
  // While it lives, get_cached succeeds for its keys, also across later applies and installs.
  // Destroy it before the Store.
  class Pin;

  // Opens or creates the store in `directory`. Blocks, so call it during start-up. If damage
  // or a full disk prevents that, the result has is_open() false, fails every read and keeps trying
  // to open. Without `check_log`, an interrupted write-back can count as damage.
  static Result<std::unique_ptr<Store>> open(Runtime& runtime, const std::string& directory,
                                             EngineFactory engine_factory, Options options = {},
                                             LogCheck check_log = {});
  ~Store();

  // The store writes only what every release from that version on can open. Without a source, it
  // assumes the newest version.
  void set_version_source(std::function<ClusterVersion()> source) {
    get_cluster_version_ = std::move(source);
  }

  // Applies the batch and sets the position atomically. Requires position.index to be at least the
  // applied index: several batches may name one entry if no suspension separates them.
  void apply(WriteBatch batch, const AppliedPosition& position);
  const AppliedPosition& get_applied_position() const { return state_.position_; }
  std::uint64_t get_applied_index() const { return state_.position_.index; }
  // The log may be trimmed through this index. flush() raises it.
  std::uint64_t get_durable_index() const { return durable_position_.index; }
  bool is_open() const { return !open_error_; }

  // Returns null unless the store does not open, cannot read its own write-back, or has failed a
  // read or a scrub. Damage ends with an install, or when its cause is gone.
  const Error* find_damage() const;
  // Notified when find_damage may have changed.
  Condition& get_damage_condition() { return damage_changed_; }
  // While true, the errors of damaged reads have a non-empty `detail`, which tells a router that no
  // other member would do better.
  void set_is_last_copy(bool is_last_copy) { is_last_copy_ = is_last_copy; }
  // Verifies all files now, because a copy of them was damaged.
  void request_scrub() { scrubber_.request_pass(); }

  // True while unwritten changes exceed their share of cache_bytes. apply() still works, but the
  // caller should wait first.
  bool is_overloaded() const;
  Task<> wait_for_capacity();
  // False well before is_overloaded. Bulk writes wait then, so that they never stall apply().
  bool has_headroom() const;
  Task<> wait_for_headroom();
  // How long is_overloaded() has been true, because the write-back is slow, hangs or fails.
  Duration get_write_back_stall() const;
  // While has_headroom() is false: how long the write-back has made no progress on the disk. Call
  // it several times a second.
  Duration measure_write_back_hang();
  // How long reads have been waiting for the disk without any of them ending.
  Duration get_read_stall() const { return std::max(pending_reads_.get_stall(), get_disk_stall()); }
  // The same for system calls alone, without the wait for a thread.
  Duration get_disk_stall() const { return engine_->get_read_stall(); }
  SpaceShortage get_space_shortage() const { return disk_space_.get_shortage(); }
  // Fails with out_of_disk_space while the disk has at least that shortage.
  Status check_free_space(SpaceShortage shortage = SpaceShortage::inserts) const {
    return disk_space_.check_free_space(shortage);
  }
  // Null removes it.
  void set_space_sharer(SpaceSharer sharer) { disk_space_.set_sharer(std::move(sharer)); }
  // Returns null unless the last write-back found no disk space, even in the ballast.
  const Error* find_space_error() const;
  const std::shared_ptr<Ballast>& get_ballast() const { return disk_space_.get_ballast(); }
  // As of about a second ago.
  std::uint64_t get_file_bytes() const { return file_bytes_; }
  IoBudget& get_io_budget() { return io_budget_; }
  // Makes everything applied before the call durable.
  Task<Status> flush(FlushSpeed speed = FlushSpeed::full);
  // Call it at once after an error with pending_collapse_detail. Returns true if a scan of a new
  // snapshot now skips those tombstones.
  Task<bool> wait_for_collapse();

  // Returns the current value (null if the key is absent), or nullopt if that requires disk I/O.
  std::optional<Value> get_cached(std::string_view key);
  // Returns the value that is current when the task completes. Suspends only if get_cached would
  // fail, and never for memory, so replication and commits can use it. `key` must be valid when the
  // task starts.
  Task<Result<Value>> get(std::string_view key);
  // True if get_cached is very likely to succeed. It costs less, and does not count as a use.
  bool has_cache_entry(std::string_view key) const { return cache_.contains(key); }
  // True if the key has changed since the last write-back began.
  bool is_in_active_memtable(std::string_view key) const {
    const Memtable::Hint hint = cache_.find_hint(key);
    return hint.record != nullptr ? state_.active_.is_since_emptied(hint)
                                  : state_.active_.find(key).has_value();
  }
  // Load the cached values of a batch of keys into the CPU's cache. See ValueCache.
  void queue_prefetch(std::string_view key, PrefetchTarget target = PrefetchTarget::value) {
    cache_.queue_prefetch(key, target);
  }
  void run_prefetches() { cache_.run_prefetches(); }
  // True if the key's value is stored in chunks. Pin at most one such key at a time.
  bool is_large(std::string_view key) const { return chunked_values_->find_value_bytes(key) > 0; }
  bool has_large_values() const { return !chunked_values_->empty(); }
  // Call it before a background job reads `range`. Returns what the job needs of
  // MemoryUse::large_values: one joined value and its visitor's copy.
  std::uint64_t expect_scan(const KeyRange& range);
  // Takes `byte_count` from the value cache for other memory, until the result is destroyed.
  [[nodiscard]] auto charge_memory(std::uint64_t byte_count) {
    charged_bytes_ += byte_count;
    resize_value_cache();
    return absl::Cleanup([this, byte_count] { charged_bytes_ -= byte_count; });
  }
  // Returns false if the disk is overloaded, and a request that would load keys should be refused.
  bool admit_miss() { return read_batcher_.admit_miss(); }
  // Loads `keys`, so that the caller can then read them all from one state without suspending. It
  // waits for their memory, which the result holds.
  Task<Result<Pin>> pin_keys(std::vector<std::string> keys);

  std::uint64_t get_cache_bytes() const { return options_.cache_bytes; }
  std::uint64_t get_min_file_value_bytes() const { return options_.min_file_value_bytes; }

  Snapshot get_snapshot() const;
  // False after an install.
  bool has_engine_of(const Snapshot& snapshot) const {
    return snapshot.generation_ == state_.generation_;
  }
  // These read `snapshot`, and suspend only for disk I/O or a large scan. An error means damage,
  // or that an install removed the snapshot's files.
  Task<Result<Value>> get(Snapshot snapshot, std::string key);
  Task<Result<ScanResult>> scan(Snapshot snapshot, ScanRequest request);
  Task<Result<std::uint64_t>> compute_digest(Snapshot snapshot, KeyRange range);
  // Adds those of `values` that are still current to the value cache. They are results of
  // snapshot.get_and_record. A full cache takes only a few, so that a scan evicts little.
  Task<> cache_base_values(Snapshot snapshot, std::vector<BaseValue> values);
  // Gives the value cache the memory that the memtables and the scan cache do not use. Call it
  // after a scan with CachePolicy::keep.
  void resize_value_cache();
  // Records the damage, if any, that `error` from a direct read of `snapshot` shows.
  void report_read_error(const Snapshot& snapshot, Error& error);

  // Writes a state at or after the current position as immutable files (hard links in RocksDB).
  // They exist until remove_checkpoint or the next open. Awaits a requested scrub, and fails if
  // there is damage.
  Task<Result<Checkpoint>> create_checkpoint();
  // The IoBudget paces a removal that frees disk space, unless the disk is full.
  Task<Status> remove_checkpoint_file(const Checkpoint& checkpoint, std::size_t file_index);
  // Removes the remaining files at once.
  Task<Status> remove_checkpoint(const Checkpoint& checkpoint) {
    return remove_path(checkpoint.directory);
  }
  // Where the caller assembles another member's checkpoint. The caller creates, fills and clears
  // the directory; it survives restarts, so a copy can resume.
  std::string get_staging_directory() const { return directory_->get_staging_path(); }
  // Fill the staging directory from keys and values instead. See StateAssembler.
  Task<Status> add_staged_entries(std::vector<KeyValue> entries, AppliedPosition position);
  Task<Status> finish_staged_entries();
  // The size up to which the caller should collect entries for one add_staged_entries.
  std::uint64_t get_staged_batch_bytes() const { return memtable_limit_bytes_; }
  // Removes all that was staged in either way. It is ordered with the jobs of ThreadPool::bulk.
  Task<Status> remove_staged_files();
  // Verifies every block in the staging directory.
  Task<Status> verify_staged_files();
  // The same for one file, at full speed, for a caller that follows a paced copy.
  Task<Status> verify_staged_file(std::string name) {
    return scrubber_.verify_file(get_staging_directory(), std::move(name), /*is_paced=*/false);
  }
  // Atomically and durably replaces the whole state with the checkpoint of `position` in the
  // staging directory, which must hold exactly its files, each synced and verified. The directory
  // is gone after success. Reads see the old state until the task completes. Do not call apply()
  // meanwhile, and do not cancel the task unless the Store is destroyed next. On failure, the old
  // state remains and the copy must start again.
  Task<Status> install_checkpoint(AppliedPosition position);

 private:
  friend class Snapshot;

  struct PinnedKey {
    std::size_t pin_count = 0;
    // The key's value in the state beneath both memtables; nullopt until it is loaded.
    std::optional<Value> base_value;
  };
  // Shared with the write-back's job.
  struct WriteProgress {
    std::atomic<std::uint64_t> step_count = 0;
    // The job is in a phase that needs no disk.
    std::atomic<bool> is_computing = false;
  };
  // The compressed form of a value that a write-back has stored. The views are of its memtable.
  struct WrittenBlock {
    std::string_view key;
    std::string_view original;
    Value compressed;
  };
  struct WrittenMemtable {
    ScanCache::Version version;
    std::shared_ptr<const EngineSnapshot> base;
    std::vector<WrittenBlock> blocks;
  };
  struct WriteBack {
    AppliedPosition position;
    std::uint64_t flush_number = 0;
    WriteHints hints;
    std::size_t chunk_bytes = 0;
    bool enables_value_files = false;
    bool returns_blocks = false;
    std::shared_ptr<const DeltaTracker> deltas{};
    std::shared_ptr<WriteProgress> progress = std::make_shared<WriteProgress>();
    // When measure_write_back_hang last saw progress.
    std::uint64_t step_count = 0;
    MonotonicTime progress_time{};
  };
  using PinnedKeys = std::map<std::string, PinnedKey, std::less<>>;
  // Nullopt if the read failed.
  using PinnedValues = std::map<std::string, std::optional<Value>>;

  Store(Runtime& runtime, std::shared_ptr<DataDirectory> directory, const Options& options,
        const EngineResources& resources);

  void apply_mutation(WriteBatch::KeyMutation& mutation);
  // Must follow every change of the active memtable: nothing else wakes a write-back that is due.
  void handle_memtable_growth();
  Task<Status> remove_path(std::string path);
  // Returns the values in `base` of the keys that are pinned when the task completes.
  Task<PinnedValues> read_pinned_keys(std::shared_ptr<const EngineSnapshot> base);
  void adopt_engine(OpenedEngine opened, const PinnedValues& pinned_values = {});
  std::optional<Value> find_in_memtables(std::string_view key) const;
  PinnedKeys::value_type& add_pinned_key(Pin& pin, std::string key);
  void add_pinned_keys(Pin& pin, std::vector<std::string> keys);
  void expect_value(std::uint64_t byte_count);
  Task<> charge_pin(Pin& pin, MemoryUse use, std::uint64_t byte_count);
  Task<Status> load_pinned_keys(Pin& pin, bool is_charged);
  // With `is_batched`, it leaves the values that EngineSnapshot::get_many omits.
  Task<Status> read_missing_values(Pin& pin, bool is_batched);
  // Returns true if a collapse that starts at the same key is already running.
  bool report_tombstones(TombstoneSpan span);
  Task<> collapse_tombstones();
  bool may_enable_value_files() const;
  SpacePressure get_space_pressure() const;
  bool is_write_back_due() const;
  Task<> run_write_back();
  Task<> retry_open();
  Task<> run_maintenance();
  Task<> serve_compaction_requests();
  void schedule_write_back(Duration delay);
  std::uint64_t get_unwritten_bytes() const;
  void freeze_active_memtable();
  Task<Status> write_frozen_memtable();
  static Result<WrittenMemtable> write_memtable(const std::shared_ptr<ValueFileEngine>& engine,
                                                ChunkedValues& chunked_values,
                                                ScanCache& scan_cache, const Memtable& memtable,
                                                const WriteBack& write_back);
  Task<> cache_blocks(std::span<WrittenBlock> blocks);
  void retire_frozen_memtable(std::shared_ptr<const EngineSnapshot> base,
                              ScanCache::Version version);

  Runtime& runtime_;
  std::shared_ptr<DataDirectory> directory_;
  Options options_;
  std::shared_ptr<StateAssembler> assembler_ =
      std::make_shared<StateAssembler>(directory_, options_.value_chunk_bytes);
  std::uint64_t memtable_limit_bytes_;
  // The size at which the active memtable is written back.
  std::uint64_t write_back_threshold_bytes_;
  std::shared_ptr<Engine> engine_;
  // The same object, or null if it did not open.
  std::shared_ptr<ValueFileEngine> value_files_;
  std::function<ClusterVersion()> get_cluster_version_ = [] { return newest_cluster_version; };
  std::shared_ptr<ChunkedValues> chunked_values_;
  std::shared_ptr<Caches> caches_;
  ScanCache& scan_cache_ = caches_->scans;
  Snapshot state_;
  ValueCache& cache_ = caches_->values;
  // Of the active memtable.
  DeltaTracker deltas_;
  PinnedKeys pinned_keys_;
  // The last key that get_cached could not read without the disk, until a load begins. Its caller
  // pins it next, which would otherwise repeat the engine's lookup.
  std::string uncached_key_;
  // Of the values that scans have offered to a full cache.
  std::uint64_t full_admission_count_ = 0;
  ProbePolicy probe_policy_{options_.max_probe_failure_share};
  PendingReads pending_reads_;
  ReadBatcher read_batcher_{runtime_};
  // While collapse_tombstones runs. It excludes every key that has been put since then.
  std::optional<TombstoneSpan> tombstone_span_;
  Condition collapse_ended_{runtime_};
  std::uint64_t collapse_count_ = 0;
  // Set while is_overloaded().
  std::optional<MonotonicTime> overload_time_;
  bool is_last_copy_ = false;
  AppliedPosition durable_position_;
  // Applied since the last write-back began.
  std::uint64_t replay_bytes_ = 0;
  // Of those applied or loaded lately: it decays with each write-back.
  std::uint64_t largest_value_bytes_ = 0;
  // Through charge_memory.
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t standby_put_count_ = 0;
  // Of the last batch with a mutation.
  bool is_standby_ = false;
  // The value cache is full, and gets the blocks that write-backs compress.
  bool caches_written_blocks_ = false;
  // After a restart or an install, the engine has values that the value cache has never held.
  bool was_opened_with_data_ = false;
  MonotonicTime write_back_deadline_ = no_deadline;
  MonotonicTime last_write_back_time_{};
  // Read by the storage thread. Cleared as soon as anything may have to wait for the write-back.
  std::shared_ptr<std::atomic<bool>> is_write_back_paced_ = std::make_shared<std::atomic<bool>>();
  std::uint64_t requested_flush_count_ = 0;
  std::uint64_t completed_flush_count_ = 0;
  // The value of requested_flush_count_ after the last request with FlushSpeed::full.
  std::uint64_t full_speed_flush_number_ = 0;
  // Set from when a memtable is frozen until it is written.
  std::optional<WriteBack> write_back_;
  // Of the last attempt.
  std::optional<Error> write_back_error_;
  std::optional<Error> open_error_;
  // Held while the engine is written or replaced.
  Mutex engine_mutex_;
  Condition write_back_due_;
  Condition memtable_written_;
  Condition damage_changed_;
  Scrubber scrubber_;
  Counter& cache_hits_;
  Counter& cache_misses_;
  Counter& disk_reads_;
  Counter& written_bytes_;
  Gauge& cached_bytes_;
  Gauge& scan_cache_bytes_;
  // A write-back adds its memtable's size until the next run_maintenance.
  std::uint64_t file_bytes_ = 0;
  std::uint64_t retired_bytes_ = 0;
  IoBudget io_budget_;
  DiskSpace disk_space_;
  GarbageCollector garbage_collector_;
  DelayGauge write_back_delay_{runtime_, "write_back_stall",
                               [this] { return get_write_back_stall(); }};
  DelayGauge read_delay_{runtime_, "disk_read", [this] { return get_read_stall(); }};
  TaskGroup tasks_;
};

class Store::Pin {
 public:
  Pin() = default;
  Pin(Pin&& other) noexcept { *this = std::move(other); }
  Pin& operator=(Pin&& other) noexcept {
    std::swap(owner_, other.owner_);
    std::swap(keys_, other.keys_);
    std::swap(charges_, other.charges_);
    return *this;
  }
  ~Pin() {
    for (const auto& key : keys_) {
      if (--key->second.pin_count == 0) owner_->erase(key);
    }
  }

  // False if it has loaded at most two small values.
  bool is_charged() const { return !charges_.empty(); }

 private:
  friend class Store;

  std::uint64_t count_value_bytes() const;

  PinnedKeys* owner_ = nullptr;
  std::vector<PinnedKeys::iterator> keys_;
  std::vector<MemoryCharge> charges_;
};

}  // namespace waybill::storage
