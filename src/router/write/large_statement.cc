#include "router/write/large_statement.h"

#include "document/builder.h"
#include "document/validation.h"
#include "document/value.h"
#include "query/key_selection.h"
#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/write/statement_encoding.h"
#include "router/write/write_command.h"
#include "runtime/task_group.h"

namespace waybill::router {
namespace {

// The statement is targeted again after its wait, so a wrong result costs only memory.
std::optional<std::string> predict_key(const WriteStatement& statement,
                                       const CollectionView& view) {
  if (statement.kind == messages::STATEMENT_KIND_INSERT) {
    Result<std::string> key = view.pattern->extract_shard_key(statement.document);
    if (key.ok()) return *std::move(key);
  } else if (auto point = select_statement_key(statement, view)) {
    return std::move(point->key);
  }
  return std::nullopt;
}

}  // namespace

Task<Result<LargeStatementQueues::Permit>> LargeStatementQueues::acquire_permit(
    const WriteStatement& statement, const CollectionView& view, MonotonicTime deadline) {
  const std::optional<std::string> key = predict_key(statement, view);
  if (!key) co_return Permit();
  const ShardId shard = view.table->find_owner(*key);
  ShardState* state = shards_.find_shard(shard);
  if (state == nullptr || state->health.is_stalled(RequestKind::write)) co_return Permit();
  Mutex& mutex = mutexes_.try_emplace(shard, runtime_).first->second;
  Permit permit = co_await run_with_deadline(runtime_, mutex.lock(), deadline);
  if (permit) co_return std::move(permit);
  co_return make_error(ErrorCode::overloaded,
                       "a write of {} bytes waited for earlier large writes until its deadline",
                       statement.document.bytes().size());
}

Task<Status> wait_until_unfenced(Dispatcher& dispatcher, const WriteStatement& statement,
                                 const CollectionView& view) {
  std::optional<std::string> key = predict_key(statement, view);
  if (!key) co_return Status();
  const ShardId shard = view.table->find_owner(*key);
  messages::GetRequest request;
  dispatcher.fill_header(*view.table, shard, *request.mutable_header());
  request.add_keys(*std::move(key));
  document::Builder projection;
  request.set_projection(projection.append_int32("_id", 1).finish());
  Result<messages::GetReply> reply =
      co_await dispatcher.call_primary(messages::shard_methods::get_documents, shard, request);
  // The write itself reports an error of the document.
  if (reply.ok() || !is_internal_code(reply.error().code)) co_return Status();
  co_return std::move(reply).error();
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
