#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replication/entry.h"
#include "replication/options.h"
#include "replication/protocol.h"
#include "rpc/client.h"
#include "runtime/file_system.h"
#include "runtime/task_group.h"
#include "storage/disk/io_budget.h"

namespace waybill::replication {

// Copies one checkpoint from a CheckpointServer into a directory, as a stream of chunks with a
// window in bytes. A chunk is requested again only after its connection has failed, so a slow link
// never carries it twice. A chunk that the directory already holds, from any earlier attempt, is
// compared by checksum and not transferred.
class CheckpointCopy {
 public:
  // Returns the index after which the source must keep its log, or nullopt if it need not.
  using StagedIndexSource = std::function<std::optional<LogIndex>()>;
  using FileVerifier = std::function<Task<Status>(std::string name)>;

  CheckpointCopy(Runtime& runtime, const Options& options, rpc::Client& client, rpc::Peer source,
                 std::string directory, storage::IoBudget& budget,
                 StagedIndexSource get_staged_index, std::function<bool()> is_source_primary);

  // Asks the source to create a checkpoint of at least `minimum_index`.
  Task<Result<LogPosition>> request_checkpoint(const std::string& member_name,
                                               LogIndex minimum_index,
                                               bool accepts_diverged_source = false);
  // See CheckpointManifest.
  bool may_have_diverged() const { return manifest_.may_have_diverged(); }
  // On success, the directory holds exactly the checkpoint's files, each synced and accepted by
  // `verify_file`. That runs beside the copy of the later files.
  Task<Status> copy_files(FileVerifier verify_file);
  // Suspends until the source would keep the entries after the staged index without this copy.
  Task<> wait_until_unpinned();
  // Lets the source delete the checkpoint and trim its log. With `was_damaged`, it also verifies
  // its own files.
  Task<> release_checkpoint(bool was_damaged);

  std::uint64_t get_copied_bytes() const { return copied_bytes_; }
  std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  // Used only by the jobs of one ordered thread pool, which may outlive the copy.
  class Destination;

  bool has_source_failed() const;
  Task<> run_updates();
  Task<Result<CheckpointUpdateReply>> send_update(bool was_damaged = false);
  int count_copied_files() const;
  Task<Status> run_worker();
  Task<Status> verify_files(const FileVerifier& verify_file);
  Task<Status> copy_chunk(ChunkRequest request);
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_source(rpc::Method<Request, Reply> method, const Request& request);

  Runtime& runtime_;
  const Options& options_;
  rpc::Client& client_;
  rpc::Peer source_;
  std::shared_ptr<Destination> destination_;
  storage::IoBudget& budget_;
  StagedIndexSource get_staged_index_;
  std::function<bool()> is_source_primary_;
  std::uint64_t checkpoint_id_;
  CheckpointManifest manifest_;
  bool needs_files_ = true;
  bool is_released_ = false;
  // Of the source's last reply, other than to an update.
  MonotonicTime progress_time_;
  // Of its last reply to an update.
  MonotonicTime update_time_;
  // The next chunk that no worker has taken.
  int next_file_index_ = 0;
  std::uint64_t next_offset_ = 0;
  // The file index of each chunk that a worker has taken and not stored.
  std::multiset<int> pending_file_indexes_;
  bool has_failed_ = false;
  Condition chunk_ended_;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
  Counter& transferred_bytes_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
