#pragma once

#include "messages/migration.pb.h"
#include "shard/administration/operation_runner.h"
#include "shard/migration/copy_pacer.h"
#include "shard/migration/leftover_cleaner.h"
#include "shard/migration/migration_resolver.h"

namespace waybill::shard {

// Drives a migration from the recipient's primary: copy, catch up, have the donor fence, prepare.
class Recipient {
 public:
  Recipient(ShardContext& context, const rpc::Identity& identity, MigrationResolver& resolver,
            LeftoverCleaner& cleaner);

  // See messages::ReceiveRangeRequest.
  Task<Result<messages::OperationProgress>> receive_range(
      const messages::ReceiveRangeRequest& request);
  void stop_tasks() { runner_.stop_operation(); }

 private:
  Task<Status> run_migration(messages::MigrationDescription migration);
  Task<Status> join_migration(Transaction& transaction,
                              const messages::MigrationDescription& migration);
  Status stage_join(Transaction& transaction,
                    const messages::MigrationDescription& migration) const;
  Task<Status> copy_range(Transaction& transaction,
                          const messages::MigrationDescription& migration);
  Task<Status> fetch_next_chunk(replication::ReplicaSetClient& donor,
                                messages::FetchChunkRequest& request,
                                messages::FetchChunkReply& chunk);
  Task<Status> append_paced_chunk(Transaction& transaction, std::uint64_t migration_id,
                                  messages::FetchChunkReply chunk, CopyPacer& pacer);
  Task<Status> append_chunk(Transaction& transaction, std::uint64_t migration_id,
                            messages::FetchChunkReply& chunk, replication::Urgency urgency);
  MonotonicTime get_call_deadline() const;

  ShardContext& context_;
  MigrationResolver& resolver_;
  LeftoverCleaner& cleaner_;
  // Its own connections, so that chunks delay no other message.
  rpc::Client bulk_client_;
  Counter& received_bytes_;
  OperationRunner runner_;
};

}  // namespace waybill::shard
