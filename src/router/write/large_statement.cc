#include "router/write/large_statement.h"

#include "document/validation.h"
#include "document/value.h"
#include "query/key_selection.h"
#include "router/evaluation.h"
#include "router/write/write_command.h"
#include "runtime/task_group.h"

namespace waybill::router {
namespace {

// The statement is targeted again after its wait, so a wrong result costs only memory.
std::optional<ShardId> predict_owner(const WriteStatement& statement, const CollectionView& view) {
  if (statement.kind == messages::STATEMENT_KIND_INSERT) {
    const Result<std::string> key = view.pattern->extract_shard_key(statement.document);
    if (key.ok()) return view.table->find_owner(*key);
  } else if (const auto point = query::select_point_key(statement.filter, *view.pattern)) {
    return view.table->find_owner(point->key);
  }
  return std::nullopt;
}

}  // namespace

Task<Result<LargeStatementQueues::Permit>> LargeStatementQueues::acquire_permit(
    const WriteStatement& statement, const CollectionView& view, MonotonicTime deadline) {
  const std::optional<ShardId> shard = predict_owner(statement, view);
  ShardState* state = shard ? shards_.find_shard(*shard) : nullptr;
  if (state == nullptr || state->health.is_stalled(RequestKind::write)) co_return Permit();
  Mutex& mutex = mutexes_.try_emplace(*shard, runtime_).first->second;
  Permit permit = co_await run_with_deadline(runtime_, mutex.lock(), deadline);
  if (permit) co_return std::move(permit);
  co_return make_error(ErrorCode::overloaded,
                       "a write of {} bytes waited for earlier large writes until its deadline",
                       statement.document.bytes().size());
}

Task<> copy_large_document(Runtime& runtime, WriteCommand& command, std::size_t index) {
  WriteStatement& statement = command.statements[index];
  statement.document_copy = co_await copy_in_slices(runtime, statement.document.bytes());
  if (statement.kind != messages::STATEMENT_KIND_INSERT ||
      document::has_leading_id(statement.document)) {
    co_return;
  }
  statement.document_copy = co_await run_in_background(
      runtime, ThreadPool::compute,
      [copy = std::move(statement.document_copy),
       id = command.generated_values->get_object_id(index)] {
        return document::move_id_first(DocumentView(copy), document::Value::make_object_id(id));
      });
}

}  // namespace waybill::router
