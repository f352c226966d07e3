#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "messages/migration.pb.h"
#include "shard/migration/migration_resolver.h"
#include "shard/migration/migration_source.h"

namespace waybill::shard {

// Answers the recipient of a migration. The contracts are in messages/migration.proto.
class Donor {
 public:
  using ChunkReply = rpc::SharedReply<messages::FetchChunkReply>;

  Donor(LogContext& context, MigrationResolver& resolver)
      : context_(context), resolver_(resolver) {}

  Task<Result<messages::BeginTransferReply>> begin_transfer(
      const messages::BeginTransferRequest& request);
  Task<Result<ChunkReply>> fetch_chunk(const messages::FetchChunkRequest& request);

  // See StateMachine::Listener::observe_commit.
  void observe_commit(std::span<const Mutation> mutations);
  // The primary's task that frees the transfer of a finished migration. It never returns.
  Task<> run_release();
  // A transfer must not outlast the primary's term, because a follower collects no changes.
  void end_transfer();

 private:
  struct Transfer {
    Transfer(LogContext& context, const Collection& collection,
             const messages::BeginTransferRequest& begin_request);

    messages::BeginTransferRequest request;
    std::uint64_t transfer_id;
    MigrationSource source;
    // The chunks that are not acknowledged, by sequence.
    std::map<std::uint64_t, MigrationSource::Chunk> retained_chunks;
    std::size_t retained_bytes = 0;
    std::uint64_t last_sequence = 0;
    // A fetch is producing the chunk after last_sequence.
    bool is_producing = false;
    Condition changed;
    bool is_fenced = false;
    // After the fence: when the last chunk was requested, and how long the recipient has worked.
    std::optional<MonotonicTime> last_fetch_time;
    Duration fenced_duration{};
  };

  Result<const Collection*> check_transfer(const messages::BeginTransferRequest& request) const;
  Status check_current(const std::shared_ptr<Transfer>& transfer) const;
  Task<Status> produce_chunk(const std::shared_ptr<Transfer>& transfer,
                             const messages::FetchChunkRequest& request);
  // Fails once the fenced transfer has taken so long that the waiting requests could time out.
  Status check_fenced_duration(Transfer& transfer) const;
  Task<Status> commit_fence(const std::shared_ptr<Transfer>& transfer);

  LogContext& context_;
  MigrationResolver& resolver_;
  // Shared with the fetches in progress.
  std::shared_ptr<Transfer> transfer_;
};

}  // namespace waybill::shard
