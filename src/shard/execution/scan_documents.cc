#include "messages/query_context.h"
#include "shard/execution/compiled_statement.h"
#include "shard/execution/document_cursor.h"
#include "shard/execution/read_authority.h"
#include "shard/execution/reads.h"
#include "shard/execution/scan_output.h"
#include "shard/ownership/ownership_check.h"
#include "shard/statistics/statistics.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

Result<DocumentCursor> open_cursor(const Collection& collection, const KeyAccess& access,
                                   const messages::ScanRequest& request,
                                   const query::QueryContext& query_context) {
  PlanRequest plan_request{.filter = DocumentView(request.filter()),
                           .sort = DocumentView(request.sort()),
                           .hint = get_hint(request.hint()),
                           .explain = request.explain()};
  if (request.has_position()) plan_request.required_index_id = request.position().index_id();
  const DocumentView filter = request.is_filter_implied() ? DocumentView() : plan_request.filter;
  ASSIGN_OR_RETURN(query::Matcher matcher, query::Matcher::compile(filter, query_context));
  ASSIGN_OR_RETURN(DocumentCursor cursor,
                   DocumentCursor::open(collection, get_covered_intervals(collection, access),
                                        std::move(matcher), plan_request));
  if (request.has_position()) cursor.set_position(request.position().key());
  return cursor;
}

// Each result of $unwind adds to the work limit of its document.
bool has_unwind_stage(DocumentView stages) {
  return std::ranges::any_of(stages, [](const document::Field& stage) {
    return stage.value.as_document().get_first_field().name == "$unwind";
  });
}

void describe_progress(const DocumentCursor& cursor, messages::ScanReply& reply) {
  const ScanPlan& plan = cursor.get_plan();
  if (!cursor.is_complete()) {
    messages::ScanPosition& position = *reply.mutable_next_position();
    position.set_index_id(plan.index != nullptr ? plan.index->get_id() : 0);
    position.set_key(cursor.get_position());
  }
  reply.set_examined_keys(cursor.get_examined_key_count());
  reply.set_examined_documents(cursor.get_examined_document_count());
  if (!plan.explanation.empty()) reply.set_plan(plan.explanation);
}

}  // namespace

Task<Result<ScanOutput::Reply>> scan_documents(ShardContext& context,
                                               const messages::ScanRequest& request) {
  const MonotonicTime deadline = context.ownership_check.get_deadline(request.header());
  ReadAuthority authority(context.replica, request.options(), deadline);
  CO_RETURN_IF_ERROR(co_await authority.acquire());

  const std::vector<KeyInterval> intervals = decode_intervals(request.intervals());
  const KeyAccess access{.intervals = intervals,
                         .restrict_to_owned = request.restrict_to_owned(),
                         .is_follower = authority.is_follower()};
  CO_ASSIGN_OR_RETURN(const Collection* collection, co_await context.ownership_check.admit_request(
                                                        request.header(), access, deadline));
  const HybridTime operation_time = context.replica.get_applied_time();
  const query::QueryContext query_context =
      messages::make_query_context(context.runtime, request.let_variables());
  CO_ASSIGN_OR_RETURN(DocumentCursor cursor,
                      open_cursor(*collection, access, request, query_context));
  CO_ASSIGN_OR_RETURN(
      ScanOutput output,
      ScanOutput::compile(request, query_context, context.options, cursor.get_plan().is_sorted));
  if (!output.needs_documents()) cursor.omit_documents();
  if (output.copies_documents() && (request.is_filter_implied() || request.filter().empty())) {
    cursor.expect_fast_visits();
  }
  if (has_unwind_stage(DocumentView(request.stages()))) cursor.avoid_loop_thread();

  std::string first_key;
  const DocumentCursor::Visitor visitor = [&](std::string_view key, std::string_view document) {
    if (first_key.empty()) first_key = key;
    return output.add_match(document);
  };
  // The batch's snapshot is the state that admit_request checked: nothing has suspended since.
  CO_RETURN_IF_ERROR(co_await cursor.read_batch(context, visitor, deadline));
  CO_RETURN_IF_ERROR(co_await authority.confirm());
  if (!first_key.empty())
    context.statistics.record_operation(cursor.get_schema()->incarnation, first_key);

  CO_ASSIGN_OR_RETURN(ScanOutput::Reply reply, output.take_reply());
  describe_progress(cursor, reply.message);
  reply.message.set_operation_time(to_underlying(operation_time));
  co_return reply;
}

}  // namespace waybill::shard
