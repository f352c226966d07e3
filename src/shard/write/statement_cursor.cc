#include "shard/write/statement_cursor.h"

#include "query/work_budget.h"
#include "shard/read/plan_selection.h"

namespace waybill::shard {
namespace {

Result<DocumentCursor> open_cursor(const CompiledStatement& statement, const Collection& collection,
                                   std::vector<KeyInterval> intervals,
                                   StatementCursor::Order order) {
  PlanRequest request = statement.make_plan_request();
  request.requires_key_order = order == StatementCursor::Order::by_key;
  if (!statement.get_statement().is_multi()) {
    request.limit = 1;
    request.merge_policy = MergePolicy::all;
  }
  return DocumentCursor::open(collection, std::move(intervals), statement.get_matcher(), request);
}

}  // namespace

Status StatementCursor::open(const Collection& collection, std::vector<KeyInterval> intervals,
                             Order order) {
  close();
  const messages::Statement& statement = statement_->get_statement();
  is_slow_ |= statement.filter().size() + statement.sort().size() + statement.hint().size() >=
              context_.options.large_document_bytes;
  if (!is_slow_) {
    const query::WorkBudget budget(Scheduler::get_quantum());
    Result<DocumentCursor> cursor = open_cursor(*statement_, collection, intervals, order);
    is_slow_ = query::WorkBudget::is_exhausted();
    if (!is_slow_) {
      RETURN_IF_ERROR(cursor);
      const bool is_selected = !cursor->has_alternatives() || try_select_plan(context_, *cursor);
      (is_selected ? cursor_ : unselected_cursor_) = *std::move(cursor);
      return {};
    }
  }
  deferred_.emplace(collection, std::move(intervals), order);
  return {};
}

Task<Status> StatementCursor::open_in_background() {
  if (deferred_) CO_RETURN_IF_ERROR(co_await plan_in_background());
  DocumentCursor cursor = *std::exchange(unselected_cursor_, std::nullopt);
  if (cursor.has_alternatives()) co_await select_plan_in_background(context_, cursor);
  cursor_ = std::move(cursor);
  co_return Status();
}

Task<Status> StatementCursor::plan_in_background() {
  Runtime& runtime = context_.runtime;
  WAYBILL_PROBE(runtime, "shard_write_planned_in_background");
  if (get_work_class(runtime) == WorkClass::point) set_work_class(runtime, WorkClass::bulk);
  auto plan = [statement = statement_, input = *std::exchange(deferred_, std::nullopt)]() mutable {
    return open_cursor(*statement, input.collection, std::move(input.intervals), input.order);
  };
  CO_ASSIGN_OR_RETURN(unselected_cursor_,
                      co_await run_in_background(runtime, ThreadPool::compute, std::move(plan)));
  unselected_cursor_->avoid_loop_thread();
  co_return Status();
}

void StatementCursor::close() {
  if (cursor_) cursor_->record_index_use();
  if (is_slow_ && cursor_) destroy_in_background(context_.runtime, *std::move(cursor_));
  cursor_.reset();
  unselected_cursor_.reset();
  deferred_.reset();
}

}  // namespace waybill::shard
