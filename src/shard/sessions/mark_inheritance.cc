#include "shard/sessions/mark_inheritance.h"

#include "messages/config_methods.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {
namespace {

using messages::config_methods::read_inherited_marks;

messages::ReadInheritedMarksRequest make_request(const Schema& schema) {
  messages::ReadInheritedMarksRequest request;
  request.set_name(schema.name);
  request.set_incarnation(to_underlying(schema.incarnation));
  return request;
}

// An existing mark has passed the inherited one, or is that one.
Status stage_missing_mark(WriteBatch& write_batch, IncarnationId incarnation,
                          const messages::SessionMark& source) {
  std::string key = make_high_water_mark_key(incarnation, source.session());
  ASSIGN_OR_RETURN(const storage::Value existing, write_batch.read(key));
  if (existing) return {};
  const std::int64_t now_ms = write_batch.get_context().catalog.get_logged_time_ms();
  write_batch.put(std::move(key), make_inherited_mark(source, now_ms).SerializeAsString(),
                  MutationKind::put_uncached);
  return {};
}

Task<Status> store_marks(LogContext& context, IncarnationId incarnation,
                         const messages::ReadMarksReply& reply) {
  WriteBatch write_batch(context);
  auto next = reply.marks().begin();
  const WriteBatch::Step step = [&]() -> Status {
    const Collection* collection = context.catalog.find_collection(incarnation);
    if (collection == nullptr) return Error{ErrorCode::namespace_not_found};
    if (next != reply.marks().end()) {
      ASSIGN_OR_RETURN(next,
                       write_batch.stage_slice(next, reply.marks().end(), [&](const auto& mark) {
                         return stage_missing_mark(write_batch, incarnation, mark);
                       }));
    }
    return {};
  };
  while (next != reply.marks().end()) {
    CO_RETURN_IF_ERROR(co_await write_batch.run_step(step, replication::Urgency::batched));
  }
  co_return co_await write_batch.wait_for_commit();
}

}  // namespace

MarkInheritance::MarkInheritance(LogContext& context, rpc::Client& client)
    : context_(context),
      config_(context.runtime, client, context.options.config_set, context.options.client) {
  config_.follow_members();
}

Task<Result<std::optional<HighWaterMark>>> MarkInheritance::read_mark(
    std::shared_ptr<const Schema> schema, std::string session, MonotonicTime deadline) {
  WAYBILL_PROBE(context_.runtime, "shard_inherited_mark_read");
  messages::ReadInheritedMarksRequest request = make_request(*schema);
  request.set_session(std::move(session));
  config_.expect_set_id(context_.catalog.get_config_set_id());
  const Result<messages::ReadMarksReply> reply = co_await config_.call_primary_idempotent(
      read_inherited_marks, request,
      std::min(deadline,
               context_.runtime.get_deadline_after(context_.options.migration_call_timeout)));
  if (!reply.ok()) {
    co_return make_error(ErrorCode::shard_behind,
                         "cannot check the session against the dropped {}: {}", schema->name,
                         reply.error().message);
  }
  if (reply->marks().empty()) co_return std::nullopt;
  co_return make_inherited_mark(reply->marks(0), 0);
}

Task<> MarkInheritance::run_pulls() {
  Catalog& catalog = context_.catalog;
  while (true) {
    std::vector<std::shared_ptr<const Schema>> schemas;
    for (const auto& [incarnation, collection] : catalog.get_collections()) {
      // A shard without ranges does not hear of a rename.
      const bool is_receiving = catalog.get_migration().phase() != MigrationRecord::NONE &&
                                catalog.get_migration().incarnation() == to_underlying(incarnation);
      if (lacks_inherited_marks(collection) && (is_receiving || !collection.owned.empty())) {
        schemas.push_back(collection.schema);
      }
    }
    if (schemas.empty()) co_await catalog.wait_for_change();
    for (const std::shared_ptr<const Schema>& schema : schemas) {
      const Status status = co_await pull_marks(schema);
      if (!status.ok()) co_await sleep_for(context_.runtime, context_.options.retry_delay);
    }
  }
}

Task<Status> MarkInheritance::pull_marks(std::shared_ptr<const Schema> schema) {
  messages::ReadInheritedMarksRequest request = make_request(*schema);
  config_.expect_set_id(context_.catalog.get_config_set_id());
  do {
    CO_ASSIGN_OR_RETURN(
        const messages::ReadMarksReply reply,
        co_await config_.call_primary_idempotent(
            read_inherited_marks, request,
            context_.runtime.get_deadline_after(context_.options.migration_call_timeout)));
    CO_RETURN_IF_ERROR(co_await store_marks(context_, schema->incarnation, reply));
    request.set_resume_key(reply.resume_key());
  } while (!request.resume_key().empty());

  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&] {
    const Collection* collection = context_.catalog.find_collection(schema->incarnation);
    if (collection == nullptr) return Status();
    WAYBILL_PROBE(context_.runtime, "shard_inherited_marks_pulled");
    CollectionRecord record = collection->record;
    record.set_has_inherited_marks(true);
    stage_collection(write_batch, schema->incarnation, record);
    return Status();
  };
  co_return co_await write_batch.commit_step(step);
}

}  // namespace waybill::shard
