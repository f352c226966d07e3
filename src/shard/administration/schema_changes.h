#pragma once

#include <map>
#include <memory>

#include "shard/administration/operation_runner.h"
#include "shard/administration/rekeying_backlog.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;

// Builds the indexes that `metadata` adds, under live writes, and drops those that it omits.
Task<Status> build_indexes(LogContext& context, DocumentWriter& document_writer,
                           routing::CollectionMetadata metadata, bool is_repair);

// Copies the collection under its new shard key under live writes, and switches in one entry.
// Logs a failure before it returns it.
Task<Status> rekey_documents(LogContext& context, DocumentWriter& document_writer,
                             RekeyingBacklogs& backlogs, messages::RekeyCollectionRequest request);

// Runs index builds and re-keyings, one of each per incarnation. The contracts are in
// messages/shard_administration.proto.
class SchemaChanges {
 public:
  SchemaChanges(LogContext& context, DocumentWriter& document_writer)
      : context_(context), document_writer_(document_writer) {}

  Task<Result<messages::OperationProgress>> set_indexes(const messages::SetIndexesRequest& request);
  Task<Result<messages::OperationProgress>> rekey_collection(
      const messages::RekeyCollectionRequest& request);
  void observe_commit(std::span<const Mutation> mutations);
  void stop_tasks();

 private:
  // Polls share a runner, so that it can be erased while they wait.
  using Runners = std::map<IncarnationId, std::shared_ptr<OperationRunner>>;

  // Starts `operation` unless operation `id` or a later one has started, and polls it. With
  // `may_be_required`, one that has run out of disk space starts again at the next poll, because no
  // operation follows a failed repair or a failed rebuild of a global index.
  Task<Result<messages::OperationProgress>> poll_operation(Runners& runners,
                                                           IncarnationId incarnation,
                                                           std::uint64_t id, std::uint32_t wait_ms,
                                                           bool may_be_required,
                                                           Task<Status> operation);

  LogContext& context_;
  DocumentWriter& document_writer_;
  RekeyingBacklogs backlogs_;
  Runners index_builds_;
  Runners rekeyings_;
};

}  // namespace waybill::shard
