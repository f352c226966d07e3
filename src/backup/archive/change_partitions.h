#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>
#include <vector>

#include "messages/changes.pb.h"
#include "runtime/file_system.h"

namespace waybill::backup {

// Divides changes among temporary files by their document's _id, so that each part can be replayed
// in memory. Every method blocks. Threads may add changes at once, and then drain different
// partitions at once.
class ChangePartitions {
 public:
  // Each partition buffers at least this much, so that thousands of them still write large blocks.
  static constexpr std::size_t min_block_bytes = 64 << 10;

  // `directory` exists.
  ChangePartitions(FileSystem& file_system, std::string directory, std::size_t partition_count)
      : file_system_(file_system), directory_(std::move(directory)), partitions_(partition_count) {}

  Status add_change(const messages::Change& change);
  // Visits the changes of one partition, and deletes its file.
  Status drain_partition(std::size_t index, absl::FunctionRef<void(messages::Change)> visitor);

 private:
  struct Block {
    std::size_t size;
    std::uint64_t checksum;
  };
  struct Partition {
    std::mutex mutex;
    // Serialized changes, each after its size.
    std::string buffer;
    // The content of the file. Each block was once the buffer.
    std::vector<Block> blocks;
    std::uint64_t file_bytes = 0;
  };

  std::string get_path(std::size_t index) const;

  FileSystem& file_system_;
  std::string directory_;
  std::vector<Partition> partitions_;
};

}  // namespace waybill::backup
