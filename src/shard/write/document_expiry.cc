#include "shard/write/document_expiry.h"

#include "messages/query_context.h"
#include "runtime/clock_checks.h"
#include "shard/write/document_writer.h"
#include "shard/write/match_batch.h"

namespace waybill::shard {
namespace {

struct ExpiryPass {
  std::shared_ptr<const Schema> schema;
  std::string filter;
  document::Collation collation;
};

// Deletes the matches that are owned, and neither fenced nor locked; a later pass, here or on the
// recipient of a migration, finds the others. Returns false if the slice was full before the last
// match.
Result<bool> delete_matches(DocumentWriter& document_writer, WriteBatch& write_batch,
                            const ExpiryPass& pass, const MatchBatch& batch,
                            std::uint64_t shard_version) {
  const Catalog& catalog = write_batch.get_context().catalog;
  const Collection* collection = catalog.find_collection(pass.schema->incarnation);
  if (collection == nullptr || collection->schema != pass.schema ||
      collection->record.shard_version() != shard_version) {
    return make_error(ErrorCode::cancelled, "the indexes or ranges of {} changed",
                      pass.schema->name);
  }
  const KeyInterval* fence = catalog.find_fence(pass.schema->incarnation, true);
  ASSIGN_OR_RETURN(const MatchBatch::Matches matches, batch.get_latest_matches());
  const auto stage_removal = [&](const auto& match) -> Status {
    const auto& [key, document] = match;
    if (fence != nullptr && fence->contains(key)) return {};
    if (catalog.get_locks().find_holder(pass.schema->make_document_key(key)) != nullptr) return {};
    return document_writer.stage_document_write(write_batch, *collection, {key, document, nullptr});
  };
  ASSIGN_OR_RETURN(const auto next,
                   write_batch.stage_slice(matches.begin(), matches.end(), stage_removal));
  return next == matches.end();
}

Task<Status> run_pass(LogContext& context, DocumentWriter& document_writer,
                      const ExpiryPass& pass) {
  const Collection* collection = context.catalog.find_collection(pass.schema->incarnation);
  if (collection == nullptr) co_return Status();
  const std::uint64_t shard_version = collection->record.shard_version();
  const PlanRequest plan_request{.filter = document::DocumentView(pass.filter),
                                 .collation = pass.collation};
  CO_ASSIGN_OR_RETURN(query::Matcher matcher,
                      query::Matcher::compile(plan_request.filter, {.collation = pass.collation}));
  CO_ASSIGN_OR_RETURN(DocumentCursor cursor,
                      DocumentCursor::open(*collection, collection->owned.get_intervals(),
                                           std::move(matcher), plan_request));
  while (!cursor.is_complete()) {
    MatchBatch batch;
    CO_RETURN_IF_ERROR(co_await batch.read_batch(context, cursor, context.options.slice_documents));
    WriteBatch write_batch(context);
    bool is_batch_deleted = false;
    const WriteBatch::Step step = [&]() -> Status {
      ASSIGN_OR_RETURN(is_batch_deleted,
                       delete_matches(document_writer, write_batch, pass, batch, shard_version));
      return {};
    };
    while (!is_batch_deleted) CO_RETURN_IF_ERROR(co_await write_batch.run_step(step));
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
  }
  co_return Status();
}

std::vector<ExpiryPass> plan_passes(const LogContext& context, WallTime now) {
  const std::int64_t now_ms = to_milliseconds(now.time_since_epoch());
  std::vector<ExpiryPass> passes;
  for (const auto& [incarnation, collection] : context.catalog.get_collections()) {
    // A config service of an earlier release does not suspend the expiry of a building index.
    if (!collection.record.building_index_ids().empty()) continue;
    // An outdated copy of a lost range could expire documents whose dates have since changed.
    if (!collection.lost.empty()) continue;
    for (auto& [filter, collation] : collection.schema->indexes.get_expiry_filters(now_ms)) {
      passes.push_back({collection.schema, std::move(filter), collation});
    }
  }
  return passes;
}

// Returns no pass unless another host agrees with the time.
Task<std::vector<ExpiryPass>> plan_checked_passes(const LogContext& context) {
  Runtime& runtime = context.runtime;
  const WallTime start_time = runtime.get_wall_time();
  if (!runtime.get_agreed_clock().is_confirmed() || plan_passes(context, start_time).empty())
    co_return {};
  if (!co_await check_time_with_peer(runtime, no_deadline)) co_return {};
  // The time may have been corrected before the check's reading, or have jumped after it.
  co_return plan_passes(context, std::min(start_time, runtime.get_wall_time()));
}

}  // namespace

Task<> run_document_expiry(LogContext& context, DocumentWriter& document_writer) {
  while (true) {
    co_await sleep_for(context.runtime, context.options.document_expiry_interval);
    const std::vector<ExpiryPass> passes = co_await plan_checked_passes(context);
    for (const ExpiryPass& pass : passes) {
      const Status status = co_await run_pass(context, document_writer, pass);
      if (!status.ok()) {
        WAYBILL_LOG(context.runtime, debug, "document_expiry_stopped", "{}",
                    status.error().to_string());
      }
    }
  }
}

}  // namespace waybill::shard
