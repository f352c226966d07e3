#include "shard/migration/donor.h"

#include "base/work_sizes.h"
#include "messages/lost_ranges.h"
#include "shard/global_index/lost_holders.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/transaction/drain.h"

namespace waybill::shard {

Donor::Transfer::Transfer(LogContext& context, const Collection& collection,
                          const messages::BeginTransferRequest& begin_request)
    : request(begin_request),
      transfer_id(context.runtime.generate_random()),
      source(context, collection, decode_interval(begin_request.interval())),
      changed(context.runtime) {}

Result<const Collection*> Donor::check_transfer(
    const messages::BeginTransferRequest& request) const {
  const IncarnationId incarnation{request.incarnation()};
  RETURN_IF_ERROR(check_joinable(context_.catalog, request.migration_id(), incarnation));
  const Collection* collection = context_.catalog.find_collection(incarnation);
  if (collection == nullptr || !collection->owned.contains(decode_interval(request.interval())) ||
      collection->record.metadata().key_version() != request.key_version()) {
    return make_error(ErrorCode::migration_finished,
                      "the donor does not own the range of migration {}", request.migration_id());
  }
  if (collection->lost.overlaps(decode_interval(request.interval()))) {
    return messages::make_lost_range_error(context_.replica.get_replica_set().name(),
                                           collection->schema->name);
  }
  RETURN_IF_ERROR(check_no_lost_holders(context_, *collection));
  return collection;
}

Task<Result<messages::BeginTransferReply>> Donor::begin_transfer(
    const messages::BeginTransferRequest& request) {
  co_await wait_for_previous_migration(context_, request.migration_id());
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  if (!transfer_ || transfer_->request.migration_id() < request.migration_id()) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, check_transfer(request));
    end_transfer();
    transfer_ = std::make_shared<Transfer>(context_, *collection, request);
  }
  if (transfer_->request.migration_id() != request.migration_id()) {
    co_return make_error(ErrorCode::migration_finished, "migration {} follows migration {}",
                         transfer_->request.migration_id(), request.migration_id());
  }
  messages::BeginTransferReply reply;
  reply.set_transfer_id(transfer_->transfer_id);
  co_return reply;
}

void Donor::observe_commit(std::span<const Mutation> mutations) {
  if (transfer_) transfer_->source.collect_changes(mutations);
}

Task<> Donor::run_release() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    co_await context_.catalog.wait_for_change();
    if (transfer_ &&
        (transfer_->request.migration_id() <= catalog.get_migration().last_finished_id() ||
         catalog.is_dropped(IncarnationId{transfer_->request.incarnation()}))) {
      end_transfer();
    }
  }
}

void Donor::end_transfer() {
  if (transfer_) std::exchange(transfer_, nullptr)->changed.notify_all();
}

Status Donor::check_current(const std::shared_ptr<Transfer>& transfer) const {
  const std::uint64_t id = transfer->request.migration_id();
  if (transfer != transfer_) {
    return make_error(ErrorCode::migration_finished, "the donor has ended migration {}", id);
  }
  if (transfer->source.has_overflowed()) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the changes during migration {} exceed max_migration_backlog_bytes={}", id,
                      context_.options.max_migration_backlog_bytes);
  }
  return {};
}

Task<Status> Donor::commit_fence(const std::shared_ptr<Transfer>& transfer) {
  const messages::BeginTransferRequest& request = transfer->request;
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    RETURN_IF_ERROR(check_current(transfer));
    // An earlier fetch may have appended the fence and failed to see it commit.
    if (context_.catalog.is_migration_active(request.migration_id())) return {};
    RETURN_IF_ERROR(check_transfer(request));
    RETURN_IF_ERROR(drain_before_departure(write_batch, IncarnationId{request.incarnation()},
                                           decode_interval(request.interval())));
    MigrationRecord record = context_.catalog.get_migration();
    record.set_phase(MigrationRecord::FENCED);
    record.set_id(request.migration_id());
    record.set_incarnation(request.incarnation());
    *record.mutable_interval() = request.interval();
    stage_migration(write_batch, record);
    context_.catalog.block_requests(IncarnationId{request.incarnation()},
                                    decode_interval(request.interval()));
    resolver_.propose_abort(request.migration_id(), "the donor's fence had no decision in time",
                            context_.options.fence_decision_delay);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  transfer->is_fenced = true;
  transfer->source.stop_collecting();
  co_return Status();
}

Status Donor::check_fenced_duration(Transfer& transfer) const {
  const Options& options = context_.options;
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  // A longer gap is a fault, after which another attempt can succeed.
  transfer.fenced_duration += std::min<Duration>(now - transfer.last_fetch_time.value_or(now),
                                                 options.fence_decision_delay);
  transfer.last_fetch_time = now;
  const Duration max_duration = options.request_timeout / 2;
  if (transfer.fenced_duration <= max_duration) return {};
  // The config service does not repeat a migration that fails with this code.
  return make_error(ErrorCode::exceeded_memory_limit,
                    "the changes during migration {} exceed what the recipient applies in {} ms",
                    transfer.request.migration_id(), to_milliseconds(max_duration));
}

Task<Status> Donor::produce_chunk(const std::shared_ptr<Transfer>& transfer,
                                  const messages::FetchChunkRequest& request) {
  if (request.requires_fence() && !transfer->is_fenced) {
    CO_RETURN_IF_ERROR(co_await commit_fence(transfer));
  }
  if (transfer->is_fenced) CO_RETURN_IF_ERROR(check_fenced_duration(*transfer));
  co_await context_.replica.wait_for_maintenance_turn();
  MigrationSource::Chunk chunk;
  if (transfer->retained_bytes < context_.options.migration_window_bytes) {
    // The recipient must apply each chunk after the fence within fence_decision_delay.
    const std::uint64_t max_bytes =
        transfer->is_fenced
            ? std::min<std::uint64_t>(request.chunk_bytes(), work_sizes::slice_bytes)
            : request.chunk_bytes();
    CO_ASSIGN_OR_RETURN(chunk, co_await transfer->source.take_chunk(max_bytes));
  }
  CO_RETURN_IF_ERROR(check_current(transfer));
  if (transfer->is_fenced && chunk.byte_count > 0) resolver_.record_progress();
  messages::FetchChunkReply& message = chunk.reply.message;
  message.set_is_final(transfer->is_fenced && message.is_caught_up());
  message.set_logged_time_ms(context_.catalog.get_logged_time_ms());
  context_.replica.record_maintenance_bytes(chunk.byte_count);
  transfer->retained_bytes += chunk.byte_count;
  transfer->retained_chunks.emplace(++transfer->last_sequence, std::move(chunk));
  co_return Status();
}

Task<Result<Donor::ChunkReply>> Donor::fetch_chunk(const messages::FetchChunkRequest& request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  const std::shared_ptr<Transfer> transfer = transfer_;
  if (!transfer || transfer->transfer_id != request.transfer_id()) {
    WAYBILL_PROBE(context_.runtime, "shard_fetch_of_ended_transfer_refused");
    co_return make_error(ErrorCode::migration_finished, "the donor's primary has no migration {}",
                         request.migration_id());
  }
  auto& chunks = transfer->retained_chunks;
  while (!chunks.empty() && chunks.begin()->first <= request.acknowledged_sequence()) {
    transfer->retained_bytes -= chunks.extract(chunks.begin()).mapped().byte_count;
  }
  while (request.sequence() > transfer->last_sequence) {
    CO_RETURN_IF_ERROR(check_current(transfer));
    if (transfer->is_producing || request.sequence() != transfer->last_sequence + 1) {
      co_await transfer->changed.wait();
      continue;
    }
    transfer->is_producing = true;
    const Status status = co_await produce_chunk(transfer, request);
    transfer->is_producing = false;
    transfer->changed.notify_all();
    CO_RETURN_IF_ERROR(status);
  }
  const auto chunk = chunks.find(request.sequence());
  if (chunk == chunks.end()) {
    co_return make_error(ErrorCode::bad_value, "chunk {} was requested after its acknowledgement",
                         request.sequence());
  }
  co_return chunk->second.reply;
}

}  // namespace waybill::shard
