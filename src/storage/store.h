#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/task_group.h"
#include "storage/data_directory.h"
#include "storage/options.h"
#include "storage/snapshot.h"
#include "storage/value_cache.h"
#include "storage/write_batch.h"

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
// A failed write or damaged data stops the node through Runtime::stop_on_fatal_error.
class Store {
 public:
  // While it lives, get_cached succeeds for its keys, also across later applies and installs.
  // Destroy it before the Store.
  class Pin;

  // Opens or creates the store in `directory`. Blocks, so call it during start-up. Corrupt data is
  // set aside and the store opens empty, with was_reset_after_corruption() true.
  static Result<std::unique_ptr<Store>> open(Runtime& runtime, const std::string& directory,
                                             EngineFactory engine_factory, Options options = {});
  ~Store();

  // Applies the batch and sets the position atomically. Requires position.index to be at least the
  // applied index: several batches may name one entry if no suspension separates them.
  void apply(WriteBatch batch, const AppliedPosition& position);
  const AppliedPosition& get_applied_position() const { return state_.position_; }
  std::uint64_t get_applied_index() const { return state_.position_.index; }
  // The log may be trimmed through this index. flush() raises it.
  std::uint64_t get_durable_index() const { return durable_position_.index; }
  bool was_reset_after_corruption() const { return was_reset_after_corruption_; }

  // True while unwritten changes exceed their share of cache_bytes. apply() still works, but the
  // caller should wait first.
  bool is_overloaded() const;
  Task<> wait_for_capacity();
  // Makes everything applied before the call durable.
  Task<Status> flush(FlushSpeed speed = FlushSpeed::full);

  // Returns the current value (null if the key is absent), or nullopt if that requires disk I/O.
  std::optional<Value> get_cached(std::string_view key);
  // Returns the value that is current when the task completes. Suspends only if get_cached would
  // fail. `key` must be valid when the task starts.
  Task<Result<Value>> get(std::string_view key);
  // Load the cached values of a batch of keys into the CPU's cache. See ValueCache.
  void queue_prefetch(std::string_view key, PrefetchTarget target = PrefetchTarget::value) {
    cache_.queue_prefetch(key, target);
  }
  void run_prefetches() { cache_.run_prefetches(); }
  // Loads `keys`, so that the caller can then read them all from one state without suspending.
  Task<Result<Pin>> pin_keys(std::vector<std::string> keys);

  Snapshot get_snapshot() const;
  // These read `snapshot`, and suspend only for disk I/O or a large scan. An error means that the
  // node is stopping or that an install removed the snapshot's files.
  Task<Result<Value>> get(Snapshot snapshot, std::string key);
  Task<Result<ScanResult>> scan(Snapshot snapshot, ScanRequest request);
  Task<Result<std::uint64_t>> compute_digest(Snapshot snapshot, KeyRange range);
  // Gives the value cache the memory that the layers and the scan cache do not use. Call it after a
  // scan with CachePolicy::keep.
  void resize_value_cache();
  // Stops the node if `error`, from a direct read of `snapshot`, shows that the data is corrupt.
  void report_read_error(const Snapshot& snapshot, const Error& error);

  // Writes a state at or after the current position as immutable files (hard links in RocksDB).
  // They exist until remove_checkpoint or the next open.
  Task<Result<Checkpoint>> create_checkpoint();
  Task<Status> remove_checkpoint(std::string checkpoint_directory);
  // Where the caller assembles another member's checkpoint. The caller creates, fills and clears
  // the directory; it survives restarts, so a copy can resume.
  std::string get_staging_directory() const { return directory_.get_staging_path(); }
  // Atomically and durably replaces the whole state with the checkpoint in the staging directory,
  // which must hold exactly its files, each synced. The directory is gone after success. Reads see
  // the old state until the task completes. Do not call apply() meanwhile, and do not cancel the
  // task unless the Store is destroyed next. On failure, the old state remains and the copy must
  // start again.
  Task<Status> install_checkpoint();

 private:
  struct PinnedKey {
    std::size_t pin_count = 0;
    // The key's value in the state beneath both layers; nullopt until it is loaded.
    std::optional<Value> base_value;
  };
  using PinnedKeys = std::map<std::string, PinnedKey, std::less<>>;

  Store(Runtime& runtime, DataDirectory directory, const Options& options);

  void apply_mutation(WriteBatch::KeyMutation& mutation);
  void adopt_engine(OpenedEngine opened);
  std::optional<Value> find_in_layers(std::string_view key) const;
  PinnedKeys::value_type& add_pinned_key(Pin& pin, std::string key);
  Task<Status> load_pinned_keys(const Pin& pin);
  bool is_write_back_due() const;
  Task<> run_write_back();
  void stop_on_engine_error(const Error& error);
  Task<Status> write_active_layer();
  void retire_frozen_layer(std::shared_ptr<const EngineSnapshot> base, ScanCache::Version version);

  Runtime& runtime_;
  DataDirectory directory_;
  Options options_;
  std::uint64_t layer_limit_bytes_;
  // The size at which the active layer is written back.
  std::uint64_t write_back_threshold_bytes_;
  std::shared_ptr<Engine> engine_;
  ScanCache scan_cache_;
  Snapshot state_;
  ValueCache cache_;
  PinnedKeys pinned_keys_;
  // The last key that get_cached could not read without the disk, until a load begins. Its caller
  // pins it next, which would otherwise repeat the engine's lookup.
  std::string uncached_key_;
  AppliedPosition durable_position_;
  // Applied since the last write-back began.
  std::uint64_t replay_bytes_ = 0;
  std::uint64_t standby_put_count_ = 0;
  // Of the last batch with a mutation.
  bool is_standby_ = false;
  // After a restart or an install, the engine has values that the value cache has never held.
  bool was_opened_with_data_ = false;
  MonotonicTime write_back_deadline_ = no_deadline;
  MonotonicTime last_write_back_time_{};
  // Read by the storage thread. Cleared as soon as anything may have to wait for the write-back.
  std::atomic<bool> is_write_back_paced_ = false;
  std::uint64_t requested_flush_count_ = 0;
  std::uint64_t completed_flush_count_ = 0;
  // The value of requested_flush_count_ after the last request with FlushSpeed::full.
  std::uint64_t full_speed_flush_number_ = 0;
  bool was_reset_after_corruption_ = false;
  // Held while the engine is written or replaced.
  Mutex engine_mutex_;
  Condition write_back_due_;
  Condition layer_written_;
  Counter& cache_hits_;
  Counter& cache_misses_;
  Counter& disk_reads_;
  Counter& written_bytes_;
  Gauge& cached_bytes_;
  Gauge& scan_cache_bytes_;
  TaskGroup tasks_;
};

class Store::Pin {
 public:
  Pin() = default;
  Pin(Pin&& other) noexcept { *this = std::move(other); }
  Pin& operator=(Pin&& other) noexcept {
    std::swap(owner_, other.owner_);
    std::swap(keys_, other.keys_);
    return *this;
  }
  ~Pin() {
    for (const auto& key : keys_) {
      if (--key->second.pin_count == 0) owner_->erase(key);
    }
  }

 private:
  friend class Store;

  PinnedKeys* owner_ = nullptr;
  std::vector<PinnedKeys::iterator> keys_;
};

}  // namespace waybill::storage
