#pragma once

// RocksDB keeps a value in one block, and a compaction holds two copies of the current block of
// each of its inputs. So a large value is stored in chunks, under keys that readers never see:
//
//   key                                  marker_prefix, u64 size of the value
//   0xFF 0xFF "c" escaped_key u32 index  a chunk
//   0xFF 0xFF "s" key                    u64 size of the value, u64 number of chunks
//
// Numbers are big-endian. See journal/memory_bound.md.

#include <map>
#include <mutex>

#include "storage/engine.h"

namespace waybill::storage {

// Returns a snapshot that joins the chunks, and that keeps `engine` open.
std::shared_ptr<const EngineSnapshot> create_owning_snapshot(const std::shared_ptr<Engine>& engine);

// The values of one engine that are stored in chunks. Thread-safe, with one writer.
class ChunkedValues {
 public:
  // Blocks.
  static Result<std::shared_ptr<ChunkedValues>> load(Engine& engine);

  // Engine::write, with each value above `chunk_bytes` in chunks. Restores `batch` before it
  // returns. No such value may be compressed.
  Status write_batch(Engine& engine, EngineBatch& batch, std::size_t chunk_bytes);
  // Returns zero unless the engine has the value in chunks. Does not block.
  std::uint64_t find_value_bytes(std::string_view key) const;
  // Returns at least the size of the largest such value in `range`, and zero if it has none.
  std::uint64_t bound_value_bytes(const KeyRange& range) const;
  bool empty() const { return is_empty_; }

 private:
  struct Size {
    std::uint64_t byte_count = 0;
    std::uint64_t chunk_count = 0;
  };
  using Sizes = std::map<std::string, Size, std::less<>>;
  class Split;

  // Only the writer changes sizes_, so it reads them without the lock.
  mutable std::mutex mutex_;
  Sizes sizes_;
  // Of all values since the load.
  std::uint64_t max_value_bytes_ = 0;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace waybill::storage
