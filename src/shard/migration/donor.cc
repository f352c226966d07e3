#include "shard/migration/donor.h"

#include "shard/ownership/catalog_changes.h"

namespace waybill::shard {

Donor::Transfer::Transfer(ShardContext& context, const Collection& collection,
                          const messages::BeginTransferRequest& begin_request)
    : request(begin_request),
      transfer_id(context.runtime.generate_random()),
      source(context, collection, decode_interval(begin_request.interval())),
      mutex(context.runtime) {}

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
  if (transfer_) releases_.spawn(release_transfer(std::exchange(transfer_, nullptr)));
}

Task<> Donor::release_transfer(std::shared_ptr<Transfer> transfer) {
  co_await transfer->source.wait_until_idle();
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

Task<Result<messages::FetchChunkReply>> Donor::fetch_chunk(
    const messages::FetchChunkRequest& request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  const std::shared_ptr<Transfer> transfer = transfer_;
  if (!transfer || transfer->transfer_id != request.transfer_id()) {
    WAYBILL_PROBE(context_.runtime, "shard_fetch_of_ended_transfer_refused");
    co_return make_error(ErrorCode::migration_finished, "the donor's primary has no migration {}",
                         request.migration_id());
  }
  const Mutex::Lock lock = co_await transfer->mutex.lock();
  if (request.sequence() == transfer->last_sequence) co_return transfer->last_chunk;
  if (request.sequence() != transfer->last_sequence + 1) {
    co_return make_error(ErrorCode::bad_value, "chunk {} was requested after chunk {}",
                         request.sequence(), transfer->last_sequence);
  }
  if (request.requires_fence() && !transfer->is_fenced) {
    CO_RETURN_IF_ERROR(co_await commit_fence(transfer));
  }
  CO_ASSIGN_OR_RETURN(messages::FetchChunkReply chunk,
                      co_await transfer->source.take_chunk(request.chunk_bytes()));
  CO_RETURN_IF_ERROR(check_current(transfer));
  chunk.set_is_final(transfer->is_fenced && chunk.is_caught_up());
  chunk.set_logged_time_ms(context_.catalog.get_logged_time_ms());
  transfer->last_sequence = request.sequence();
  transfer->last_chunk = chunk;
  co_return chunk;
}

}  // namespace waybill::shard
