#pragma once

#include <memory>
#include <string>
#include <vector>

#include "replication/entry.h"
#include "replication/options.h"
#include "replication/protocol.h"
#include "replication/rate_limiter.h"
#include "rpc/client.h"
#include "runtime/file_system.h"
#include "runtime/task_group.h"

namespace waybill::replication {

// Copies one checkpoint from a CheckpointServer into a directory: pipelined, checksummed and
// throttled. A chunk that the directory already holds, from any earlier attempt, is compared by
// checksum and not transferred again.
class CheckpointCopy {
 public:
  CheckpointCopy(Runtime& runtime, const Options& options, rpc::Client& client, rpc::Peer source,
                 std::string directory);

  // Asks the source to create a checkpoint of at least `minimum_index`.
  Task<Result<LogPosition>> request_checkpoint(const std::string& member_name,
                                               LogIndex minimum_index);
  // On success, the directory holds exactly the checkpoint's files, each synced.
  Task<Status> copy_files();
  // Lets the source delete the checkpoint before it expires. With `was_damaged`, the source also
  // verifies its own files.
  Task<> release_checkpoint(bool was_damaged);

  std::uint64_t get_copied_bytes() const { return copied_bytes_; }
  std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  struct LocalFile {
    // Open while its chunks are copied.
    std::unique_ptr<File> file;
    std::uint64_t reusable_bytes = 0;
    std::uint64_t remaining_bytes = 0;
  };

  Status prepare_directory();
  Task<Status> run_worker();
  Task<Status> copy_chunk(ChunkRequest request);
  Task<Result<ChunkReply>> fetch_chunk(const ChunkRequest& request);

  Runtime& runtime_;
  const Options& options_;
  rpc::Client& client_;
  rpc::Peer source_;
  std::string directory_;
  std::uint64_t checkpoint_id_;
  CheckpointManifest manifest_;
  std::vector<LocalFile> files_;
  // The next chunk that no worker has taken.
  std::size_t next_file_index_ = 0;
  std::uint64_t next_offset_ = 0;
  RateLimiter rate_limiter_;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
  Counter& transferred_bytes_;
};

}  // namespace waybill::replication
