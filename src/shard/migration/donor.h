#pragma once

#include <memory>
#include <span>

#include "messages/migration.pb.h"
#include "shard/migration/migration_resolver.h"
#include "shard/migration/migration_source.h"

namespace waybill::shard {

// Answers the recipient of a migration. The contracts are in messages/migration.proto.
class Donor {
 public:
  Donor(ShardContext& context, MigrationResolver& resolver)
      : context_(context), resolver_(resolver), releases_(context.runtime) {}

  Task<Result<messages::BeginTransferReply>> begin_transfer(
      const messages::BeginTransferRequest& request);
  Task<Result<messages::FetchChunkReply>> fetch_chunk(const messages::FetchChunkRequest& request);

  // See StateMachine::Listener::observe_commit.
  void observe_commit(std::span<const Mutation> mutations);
  // The primary's task that frees the transfer of a finished migration. It never returns.
  Task<> run_release();
  // A transfer must not outlast the primary's term, because a follower collects no changes.
  void end_transfer();

 private:
  struct Transfer {
    Transfer(ShardContext& context, const Collection& collection,
             const messages::BeginTransferRequest& begin_request);

    messages::BeginTransferRequest request;
    std::uint64_t transfer_id;
    MigrationSource source;
    // Held by a fetch, so that its duplicate waits for last_chunk.
    Mutex mutex;
    std::uint64_t last_sequence = 0;
    messages::FetchChunkReply last_chunk;
    bool is_fenced = false;
  };

  static Task<> release_transfer(std::shared_ptr<Transfer> transfer);
  Result<const Collection*> check_transfer(const messages::BeginTransferRequest& request) const;
  Status check_current(const std::shared_ptr<Transfer>& transfer) const;
  Task<Status> commit_fence(const std::shared_ptr<Transfer>& transfer);

  ShardContext& context_;
  MigrationResolver& resolver_;
  // Shared with the fetches in progress.
  std::shared_ptr<Transfer> transfer_;
  TaskGroup releases_;
};

}  // namespace waybill::shard
