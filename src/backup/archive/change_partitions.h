#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "backup/archive/document_replay.h"
#include "messages/changes.pb.h"
#include "runtime/file_system.h"

namespace waybill::backup {

// Divides changes among temporary files by their document's _id, so that each part can be replayed
// in memory. Every method blocks, and is thread-safe.
//
//   file  = (checksum:u64 size:u32 block)*          (little-endian)
//   block = (size:u32 Change)*
class ChangePartitions {
 public:
  // Each partition buffers at least this much, so that thousands of them still write large blocks.
  static constexpr std::size_t min_block_bytes = 64 << 10;

  // `directory` exists. Each partition continues its file after the given result of sync_partition,
  // which is zero for a new one.
  ChangePartitions(FileSystem& file_system, std::string directory,
                   std::span<const std::uint64_t> file_bytes);

  Status add_change(const messages::Change& change);
  // Makes the changes so far durable, but not the file's name. Returns the file's size.
  Result<std::uint64_t> sync_partition(std::size_t index);
  // One document's patches are all in one partition, so they can exceed any estimate. After the
  // first `max_patch_bytes`, each therefore has a loader, which is valid until remove_partition.
  Status visit_partition(std::size_t index, std::uint64_t max_patch_bytes,
                         absl::FunctionRef<void(messages::Change, ChangeLoader)> visitor);
  Status remove_partition(std::size_t index);

 private:
  struct Partition {
    std::mutex mutex;
    // Empty, or the room for a header and the next block.
    std::string buffer;
    std::uint64_t file_bytes = 0;
    std::uint64_t synced_bytes = 0;
    bool is_removed = false;
  };

  std::string get_path(std::size_t index) const;
  Result<messages::Change> read_change(std::size_t index, std::uint64_t offset, std::size_t size,
                                       std::uint64_t checksum) const;
  // These two require the partition's mutex.
  Status write_block(std::size_t index);
  Result<std::string> read_block(std::size_t index, std::uint64_t offset) const;

  FileSystem& file_system_;
  std::string directory_;
  std::vector<Partition> partitions_;
};

}  // namespace waybill::backup
