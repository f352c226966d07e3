#include "shard/migration/recipient.h"

#include "messages/lost_ranges.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "shard/migration/chunk_writer.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/statistics/statistics.h"

namespace waybill::shard {
namespace {

using messages::MigrationDescription;
using replication::Urgency;

messages::Interval get_interval(const MigrationDescription& migration) {
  return encode_interval({migration.min(), migration.max()});
}

messages::BeginTransferRequest make_begin_request(const MigrationDescription& migration) {
  messages::BeginTransferRequest request;
  request.set_migration_id(migration.id());
  request.set_incarnation(migration.collection().incarnation());
  *request.mutable_interval() = get_interval(migration);
  request.set_key_version(migration.collection().key_version());
  return request;
}

}  // namespace

Recipient::Recipient(LogContext& context, DocumentWriter& document_writer, Statistics& statistics,
                     const rpc::Identity& identity, MigrationResolver& resolver,
                     OrphanCleaner& cleaner)
    : context_(context),
      document_writer_(document_writer),
      statistics_(statistics),
      resolver_(resolver),
      cleaner_(cleaner),
      bulk_client_(context.runtime, identity),
      received_bytes_(context.runtime.get_metrics().get_counter(
          "waybill_migration_received_bytes_total", "Bytes that migrations copied to this shard.")),
      runner_(context) {}

Task<Result<messages::OperationProgress>> Recipient::receive_range(
    const messages::ReceiveRangeRequest& request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  const std::uint64_t id = request.migration().id();
  if (id > runner_.get_id()) runner_.start_operation(id, run_migration(request.migration()));
  co_return co_await runner_.poll_operation(id, request.wait_ms());
}

Task<Status> Recipient::run_migration(MigrationDescription migration) {
  WriteBatch write_batch(context_);
  Status status = co_await join_migration(write_batch, migration);
  if (status.ok()) status = co_await transfer_range(write_batch, migration);
  if (status.ok()) {
    resolver_.propose_commit(migration.id());
    co_return status;
  }
  const std::string reason = status.error().to_string();
  WAYBILL_LOG(context_.runtime, warning, "migration_failed", "id={} {}", migration.id(), reason);
  // Config aborts on this answer, and needs its code to tell that another attempt is pointless.
  const ErrorCode code = status.error().code;
  if (code == ErrorCode::exceeded_memory_limit || code == ErrorCode::out_of_disk_space ||
      code == ErrorCode::range_lost) {
    co_return status;
  }
  resolver_.propose_abort(migration.id(), reason);
  co_return make_error(ErrorCode::operation_failed, "migration {} failed: {}", migration.id(),
                       reason);
}

Task<Status> Recipient::join_migration(WriteBatch& write_batch,
                                       const MigrationDescription& migration) {
  co_await wait_for_previous_migration(context_, migration.id());
  CO_RETURN_IF_ERROR(co_await cleaner_.remove_orphaned_ranges(
      IncarnationId{migration.collection().incarnation()}));
  const WriteBatch::Step step = [&] { return stage_join(write_batch, migration); };
  co_return co_await write_batch.commit_step(step);
}

Status Recipient::stage_join(WriteBatch& write_batch, const MigrationDescription& migration) const {
  const routing::CollectionMetadata& metadata = migration.collection();
  const IncarnationId incarnation{metadata.incarnation()};
  const KeyInterval interval{migration.min(), migration.max()};
  RETURN_IF_ERROR(check_joinable(context_.catalog, migration.id(), incarnation));
  RETURN_IF_ERROR(Schema::compile(metadata));

  const Collection* collection = context_.catalog.find_collection(incarnation);
  CollectionRecord record = collection != nullptr ? collection->record : CollectionRecord();
  if (!record.orphaned_ranges().empty()) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the recipient has not deleted an earlier range of {}", metadata.name());
  }
  if (collection == nullptr || collection->owned.empty()) {
    // A shard without ranges has no documents, and hears of no index change or re-keying.
    if (collection != nullptr) stage_unused_layout_removal(write_batch, *collection->schema);
    *record.mutable_metadata() = metadata;
    record.set_has_current_keys(true);
    record.clear_building_index_ids();
    stage_collection(write_batch, incarnation, record);
  } else if (collection->owned.overlaps(interval) || !record.building_index_ids().empty() ||
             record.metadata().key_version() != metadata.key_version() ||
             record.metadata().index_version() != metadata.index_version()) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the recipient's ranges or indexes of {} conflict with the migration",
                      metadata.name());
  }
  MigrationRecord joined = context_.catalog.get_migration();
  joined.set_phase(MigrationRecord::RECEIVING);
  joined.set_id(migration.id());
  joined.set_incarnation(metadata.incarnation());
  *joined.mutable_interval() = get_interval(migration);
  stage_migration(write_batch, joined);
  statistics_.discard_segments(incarnation, interval);
  statistics_.stage_checkpoint(write_batch, incarnation);
  return {};
}

Task<Status> Recipient::transfer_range(WriteBatch& write_batch,
                                       const MigrationDescription& migration) {
  namespace methods = messages::shard_methods;
  const Options& options = context_.options;
  replication::ReplicaSetClient donor(context_.runtime, bulk_client_,
                                      messages::make_replica_set(migration.donor()),
                                      options.client);
  const messages::BeginTransferRequest begin_request = make_begin_request(migration);
  CO_ASSIGN_OR_RETURN(const messages::BeginTransferReply transfer,
                      co_await donor.call_primary_idempotent(
                          methods::begin_transfer, begin_request,
                          context_.runtime.get_deadline_after(options.migration_call_timeout)));
  messages::FetchChunkRequest request;
  request.set_migration_id(migration.id());
  request.set_transfer_id(transfer.transfer_id());
  ChunkStream stream(context_.runtime, options, donor, std::move(request),
                     migration.max_bytes_per_second() != 0 ? migration.max_bytes_per_second()
                                                           : options.migration_bytes_per_second);
  CO_RETURN_IF_ERROR(co_await copy_range(write_batch, migration.id(), stream));
  co_return co_await catch_up(write_batch, migration.id(), stream);
}

Task<Status> Recipient::copy_range(WriteBatch& write_batch, std::uint64_t migration_id,
                                   ChunkStream& stream) {
  CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection(migration_id));
  const std::string document_prefix = collection->schema->document_prefix;
  const auto stage_item = [&](WriteBatch& batch, const Collection& current, const LoadItem& item) {
    const std::string_view key = std::string_view(item.key).substr(document_prefix.size());
    return document_writer_.stage_change(batch, current, {key, nullptr, item.document},
                                         make_migration_rules());
  };
  LoadPipeline pipeline(
      context_,
      {document_writer_.get_load_dictionaries(), [&] { return find_collection(migration_id); },
       stage_item, make_migration_rules(), nullptr, storage::IoConsumer::migration},
      context_.options.migration_window_bytes);
  std::size_t uncommitted_bytes = 0;
  while (stream.is_copying()) {
    CO_ASSIGN_OR_RETURN(messages::FetchChunkReply chunk, co_await take_chunk(stream));
    const std::size_t chunk_bytes = chunk.ByteSizeLong();
    ChunkWriter writer(document_writer_, chunk);
    CO_RETURN_IF_ERROR(co_await (
        chunk.holds_changes() ? pipeline.finish_loads()
                              : pipeline.add_documents(writer.extract_documents(document_prefix))));
    if (writer.is_complete()) continue;
    CO_RETURN_IF_ERROR(context_.replica.check_free_space());
    co_await context_.store.get_io_budget().acquire_bytes(storage::IoConsumer::migration,
                                                          chunk_bytes);
    CO_RETURN_IF_ERROR(co_await append_items(write_batch, migration_id, writer, Urgency::batched));
    uncommitted_bytes += chunk_bytes;
    if (uncommitted_bytes < context_.options.migration_window_bytes) continue;
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
    uncommitted_bytes = 0;
  }
  CO_RETURN_IF_ERROR(co_await pipeline.finish_loads());
  // Whatever commits before the fence is requested does not lengthen the pause.
  co_return co_await write_batch.wait_for_commit();
}

// Requests the fence once few changes remain, or once another round would not reduce them.
Task<Status> Recipient::catch_up(WriteBatch& write_batch, std::uint64_t migration_id,
                                 ChunkStream& stream) {
  std::uint64_t previous_bytes = std::numeric_limits<std::uint64_t>::max();
  for (bool is_converging = true; is_converging;) {
    CO_ASSIGN_OR_RETURN(messages::FetchChunkReply chunk, co_await take_chunk(stream));
    const std::uint64_t change_bytes = chunk.ByteSizeLong() + chunk.backlog_bytes();
    is_converging = change_bytes > context_.options.migration_chunk_bytes &&
                    change_bytes < (chunk.is_caught_up() ? previous_bytes / 2 : previous_bytes);
    previous_bytes = change_bytes;
    ChunkWriter writer(document_writer_, chunk);
    CO_RETURN_IF_ERROR(
        co_await append_items(write_batch, migration_id, writer, Urgency::immediate));
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
  }
  // Clients wait from here on.
  set_work_class(context_.runtime, WorkClass::point);
  stream.require_fence();
  while (true) {
    CO_ASSIGN_OR_RETURN(messages::FetchChunkReply chunk, co_await take_chunk(stream));
    ChunkWriter writer(document_writer_, chunk);
    CO_RETURN_IF_ERROR(co_await append_items(write_batch, migration_id, writer, Urgency::immediate,
                                             chunk.is_final()));
    if (chunk.is_final()) co_return co_await write_batch.wait_for_commit();
  }
}

Task<Result<messages::FetchChunkReply>> Recipient::take_chunk(ChunkStream& stream) {
  Result<messages::FetchChunkReply> chunk = co_await stream.take_chunk();
  if (chunk.ok()) received_bytes_.increment(chunk->ByteSizeLong());
  co_return chunk;
}

Result<const Collection*> Recipient::find_collection(std::uint64_t migration_id) const {
  const Catalog& catalog = context_.catalog;
  if (!catalog.is_migration_active(migration_id))
    return make_error(ErrorCode::migration_finished, "migration {} was aborted", migration_id);
  const MigrationRecord& record = catalog.get_migration();
  CHECK(record.phase() == MigrationRecord::RECEIVING, "migration {} receives a chunk in phase={}",
        migration_id, int{record.phase()});
  return catalog.find_collection(IncarnationId{record.incarnation()});
}

Task<Status> Recipient::append_items(WriteBatch& write_batch, std::uint64_t migration_id,
                                     ChunkWriter& writer, Urgency urgency, bool is_final) {
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection(migration_id));
    RETURN_IF_ERROR(writer.stage_items(write_batch, *collection));
    if (is_final && writer.is_complete()) {
      MigrationRecord record = context_.catalog.get_migration();
      record.set_phase(MigrationRecord::PREPARED);
      stage_migration(write_batch, record);
    }
    return {};
  };
  while (true) {
    CO_RETURN_IF_ERROR(co_await write_batch.run_step(step, urgency));
    if (writer.is_complete()) co_return Status();
  }
}

}  // namespace waybill::shard
