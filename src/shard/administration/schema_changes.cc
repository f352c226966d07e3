#include "shard/administration/schema_changes.h"

#include "shard/ownership/catalog.h"

namespace waybill::shard {

using messages::OperationProgress;

Task<Result<OperationProgress>> SchemaChanges::set_indexes(
    const messages::SetIndexesRequest& request) {
  const routing::CollectionMetadata& metadata = request.metadata();
  const IncarnationId incarnation{metadata.incarnation()};
  // A repair omits the backfills, so the coordinator's request follows it as another operation.
  const std::uint64_t repair_id = 2 * metadata.index_version() + 1;
  const auto runner = index_builds_.find(incarnation);
  const std::uint64_t last_id = runner == index_builds_.end() ? 0 : runner->second->get_id();
  if (!request.is_repair() && last_id == repair_id && !runner->second->has_outcome()) {
    co_return make_error(ErrorCode::cancelled, "the indexes of {} are being repaired",
                         metadata.name());
  }
  const std::uint64_t id =
      request.is_repair() && last_id != repair_id + 1 ? repair_id : repair_id + 1;
  co_return co_await poll_operation(
      index_builds_, incarnation, id, request.wait_ms(), /*may_be_required=*/true,
      build_indexes(context_, document_writer_, metadata, request.is_repair()));
}

Task<Result<OperationProgress>> SchemaChanges::rekey_collection(
    const messages::RekeyCollectionRequest& request) {
  return poll_operation(rekeyings_, IncarnationId{request.metadata().incarnation()},
                        request.operation_id(), request.wait_ms(), request.is_repair(),
                        rekey_documents(context_, document_writer_, backlogs_, request));
}

Task<Result<OperationProgress>> SchemaChanges::poll_operation(
    Runners& runners, IncarnationId incarnation, std::uint64_t id, std::uint32_t wait_ms,
    bool may_be_required, Task<Status> operation) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  std::erase_if(runners, [&](const auto& entry) {
    const bool is_dropped = context_.catalog.is_dropped(entry.first);
    if (is_dropped) entry.second->stop_operation();
    return is_dropped;
  });
  std::shared_ptr<OperationRunner>& stored = runners[incarnation];
  if (!stored) stored = std::make_shared<OperationRunner>(context_);
  const std::shared_ptr<OperationRunner> runner = stored;
  if (id > runner->get_id()) runner->start_operation(id, std::move(operation));
  CO_ASSIGN_OR_RETURN(OperationProgress progress, co_await runner->poll_operation(id, wait_ms));
  if (may_be_required && ErrorCode{progress.error().code()} == ErrorCode::out_of_disk_space &&
      runner->get_id() == id) {
    runner->stop_operation();
  }
  co_return progress;
}

void SchemaChanges::observe_commit(std::span<const Mutation> mutations) {
  for (RekeyingBacklog* backlog : backlogs_) backlog->collect_changes(mutations);
}

void SchemaChanges::stop_tasks() {
  for (Runners* runners : {&index_builds_, &rekeyings_}) {
    for (const auto& [incarnation, runner] : *runners) runner->stop_operation();
    runners->clear();
  }
}

}  // namespace waybill::shard
