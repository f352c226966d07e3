#pragma once

#include "messages/migration.pb.h"
#include "shard/administration/operation_runner.h"
#include "shard/migration/chunk_stream.h"
#include "shard/migration/migration_resolver.h"
#include "shard/migration/orphan_cleaner.h"

namespace waybill::shard {

class ChunkWriter;
struct Collection;
class Statistics;

// Drives a migration from the recipient's primary: copy, catch up, have the donor fence, prepare.
class Recipient {
 public:
  Recipient(LogContext& context, DocumentWriter& document_writer, Statistics& statistics,
            const rpc::Identity& identity, MigrationResolver& resolver, OrphanCleaner& cleaner);

  // See messages::ReceiveRangeRequest.
  Task<Result<messages::OperationProgress>> receive_range(
      const messages::ReceiveRangeRequest& request);
  void stop_tasks() { runner_.stop_operation(); }

 private:
  Task<Status> run_migration(messages::MigrationDescription migration);
  Task<Status> join_migration(WriteBatch& write_batch,
                              const messages::MigrationDescription& migration);
  Status stage_join(WriteBatch& write_batch, const messages::MigrationDescription& migration) const;
  Task<Status> transfer_range(WriteBatch& write_batch,
                              const messages::MigrationDescription& migration);
  Task<Status> copy_range(WriteBatch& write_batch, std::uint64_t migration_id, ChunkStream& stream);
  Task<Status> catch_up(WriteBatch& write_batch, std::uint64_t migration_id, ChunkStream& stream);
  Task<Result<messages::FetchChunkReply>> take_chunk(ChunkStream& stream);
  Result<const Collection*> find_collection(std::uint64_t migration_id) const;
  Task<Status> append_items(WriteBatch& write_batch, std::uint64_t migration_id,
                            ChunkWriter& writer, replication::Urgency urgency,
                            bool is_final = false);

  LogContext& context_;
  DocumentWriter& document_writer_;
  Statistics& statistics_;
  MigrationResolver& resolver_;
  OrphanCleaner& cleaner_;
  // Its own connections, so that chunks delay no other message.
  rpc::Client bulk_client_;
  Counter& received_bytes_;
  OperationRunner runner_;
};

}  // namespace waybill::shard
