#include "shard/write/statement_cursor.h"

#include "query/work_budget.h"

namespace waybill::shard {
namespace {

Result<DocumentCursor> open_cursor(const CompiledStatement& statement, const Collection& collection,
                                   std::vector<KeyInterval> intervals,
                                   StatementCursor::Order order) {
  PlanRequest request = statement.make_plan_request();
  request.requires_key_order = order == StatementCursor::Order::by_key;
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
      ASSIGN_OR_RETURN(cursor_, std::move(cursor));
      return {};
    }
  }
  deferred_.emplace(collection, std::move(intervals), order);
  return {};
}

Task<Status> StatementCursor::open_in_background() {
  Runtime& runtime = context_.runtime;
  WAYBILL_PROBE(runtime, "shard_write_planned_in_background");
  if (get_work_class(runtime) == WorkClass::point) set_work_class(runtime, WorkClass::bulk);
  auto plan = [statement = statement_, input = *std::exchange(deferred_, std::nullopt)]() mutable {
    return open_cursor(*statement, input.collection, std::move(input.intervals), input.order);
  };
  CO_ASSIGN_OR_RETURN(cursor_,
                      co_await run_in_background(runtime, ThreadPool::compute, std::move(plan)));
  cursor_->avoid_loop_thread();
  co_return Status();
}

void StatementCursor::close() {
  if (is_slow_ && cursor_) destroy_in_background(context_.runtime, *std::move(cursor_));
  cursor_.reset();
  deferred_.reset();
}

}  // namespace waybill::shard
