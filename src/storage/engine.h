#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/delta.h"
#include "storage/disk/ballast.h"
#include "storage/disk/rate_limiter.h"
#include "storage/lz4_codec.h"
#include "storage/types.h"

namespace waybill::storage {

// The blocking, thread-safe key-value interface beneath Store. Damaged data, and data that the
// disk cannot read, give ErrorCode::corruption.

enum class ReadMode : std::uint8_t {
  blocking,
  // Fails with ErrorCode::unavailable instead of waiting for the disk. For the loop thread.
  memory_only,
  // Blocking, for one pass over a long range: reads ahead, and around the page cache.
  streaming,
  // Blocking, for a scan with CachePolicy::bypass that uses only the keys and the sizes of the
  // values. A value's bytes are unspecified, which saves reading the value files.
  sizes,
  // Both `sizes` and `memory_only`.
  sizes_in_memory,
};

constexpr bool may_block(ReadMode mode) {
  return mode != ReadMode::memory_only && mode != ReadMode::sizes_in_memory;
}
constexpr bool needs_only_sizes(ReadMode mode) { return mode >= ReadMode::sizes; }

// Nullopt stands for a value that was not read.
using OptionalValues = std::vector<std::optional<Value>>;

// An unchanging state of an Engine, which must outlive it.
class EngineSnapshot {
 public:
  virtual ~EngineSnapshot() = default;
  // CachePolicy::bypass is for a caller that caches the value itself.
  virtual Result<Value> get(std::string_view key, ReadMode mode, CachePolicy policy) const = 0;
  // Blocks, with the disk reads side by side, for a caller that caches the values. It leaves to
  // get() a key that fails, and may leave one that is large or needs a second disk read.
  virtual OptionalValues get_many(std::span<const std::string> keys) const;
  // On failure, the keys visited so far are a prefix of the complete sequence.
  virtual Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                             const Visitor& visitor) const = 0;
};

// They affect speed only.
struct WriteHints {
  // While this is set and true, the engine may write slowly, to leave CPU and disk to requests.
  const std::atomic<bool>* is_paced = nullptr;
  // The time in which the batch's changes arrived. A slower writer gets a slower pace.
  Duration fill_duration{};
  // If set, the engine increments it whenever the disk has accepted more of the batch, and while it
  // waits for a compaction.
  std::atomic<std::uint64_t>* step_count = nullptr;
  // True if batches arrive so fast that compactions and deletions must run at full speed.
  bool is_bulk = false;
  // True if the entries are likely to be read from the engine, even though little has been so far.
  bool is_read_expected = false;
};

// One atomic write. The ranges are removed first.
struct EngineBatch {
  struct Entry {
    std::string_view key;
    // Nullopt removes the key.
    std::optional<std::string_view> value;
    // Only a ValueFileEngine that has enabled its files accepts a compressed value.
    Compression compression{};

    std::size_t get_byte_count() const { return key.size() + (value ? value->size() : 0); }
  };

  // What an entry's value shares with the key's value before the batch.
  struct Copies {
    std::size_t entry_index = 0;
    std::span<const CommonSpan> spans;
  };

  std::vector<KeyRange> removed_ranges;
  // In ascending key order, without duplicates.
  std::vector<Entry> entries;
  WriteHints hints;
  // Owns the values that no memtable holds in this form.
  std::deque<std::string> buffers{};
  // Of some entries that have a value, in their order. An engine may ignore them.
  std::vector<Copies> copies{};
  // If set, it gets the LZ4 block of each value that the engine compresses. `dictionary` may be
  // null.
  std::function<void(std::size_t entry_index, std::string block,
                     std::shared_ptr<const std::string> dictionary)>
      observe_block{};
};

struct EngineFile {
  std::string name;
  std::uint64_t size = 0;
};

struct EngineStatistics {
  std::uint64_t file_bytes = 0;
  // The files that are not compacted yet, each of which every read consults.
  std::uint64_t level0_file_count = 0;
  std::uint64_t pending_compaction_bytes = 0;
  bool is_requested_compaction_pending = false;
  // Of files that only earlier snapshots use. `file_bytes` omits them.
  std::uint64_t retired_bytes = 0;
};

class Engine {
 public:
  virtual ~Engine() = default;
  // Atomic, and durable when it returns. Meant for large batches: each costs several syncs. After a
  // failure, the next call must repeat the batch.
  virtual Status write(const EngineBatch& batch) = 0;
  virtual std::unique_ptr<EngineSnapshot> create_snapshot() = 0;
  // Creates `directory` with regular files that an EngineFactory can open.
  virtual Status create_checkpoint(const std::string& directory) = 0;
  // The files in the engine's directory that hold its current state.
  virtual std::vector<EngineFile> list_files() = 0;
  // Verifies that the engine would find those files if it were opened again.
  virtual Status verify_file_list() { return {}; }
  // How long reads have been waiting for the disk without any of them ending. Does not block.
  virtual Duration get_read_stall() const { return {}; }
  // Adapts the speed of compactions, and frees the space of removed data. Call it periodically,
  // never during a write.
  virtual EngineStatistics run_maintenance(bool /*is_disk_full*/) { return {}; }
  // Frees the space of the overwritten values in `range` in the background. Requires that the last
  // run_maintenance found no such request pending. Does not block.
  virtual void request_compaction(KeyRange /*range*/) {}
  // Rewrites every file in the background. For the thread of run_maintenance.
  virtual void request_full_compaction() {}
  // Returns the damage, if any, that background work has found since the last call. Does not block.
  virtual Status take_background_damage() { return {}; }
  // Memory beyond the `cache_bytes` of EngineResources, for data that cannot be evicted. Does not
  // block.
  virtual std::uint64_t get_excess_cache_bytes() const { return 0; }
  // Stops changing files. Snapshots stay readable, or fail once the files are removed.
  virtual void stop_background_work() = 0;
};

struct EngineResources {
  using StateCheck = std::function<Status(const EngineSnapshot& state)>;

  // Bounds the engine's own caches.
  std::uint64_t cache_bytes = 0;
  // The memory that the page cache can have at most.
  std::uint64_t page_cache_bytes = UINT64_MAX;
  // The usual size of a full batch, before its large values go to value files.
  std::uint64_t batch_bytes = gibibyte;
  // Paces the engine's background work.
  std::shared_ptr<RateLimiter> limiter = std::make_shared<RateLimiter>();
  // If set, it makes room for the engine's writes on a disk without free space.
  std::shared_ptr<Ballast> ballast;
  // An engine that cannot tell an interrupted write from a damaged one opens the state before it
  // only if this succeeds.
  StateCheck check_earlier_state;
};

struct EngineFactory {
  // Opens the engine in an existing `directory`; an empty directory gives an empty engine.
  // A failure deletes nothing.
  std::function<Result<std::unique_ptr<Engine>>(const std::string& directory,
                                                const EngineResources& resources)>
      open_engine;
  // Reads a file of an engine or of a checkpoint from the disk, and compares each block with the
  // checksum that it was written with.
  std::function<Status(const std::string& directory, const std::string& name,
                       const EngineResources& resources)>
      verify_file;
  // False in the simulator, where a job cannot sleep to pace its I/O.
  bool has_real_threads = false;
};

}  // namespace waybill::storage
