#include "router/commands/handlers.h"
#include "router/evaluation.h"
#include "router/protocol/client_error.h"
#include "router/protocol/namespace_name.h"
#include "router/read/let_variables.h"
#include "router/write/write_executor.h"

namespace waybill::router {
namespace {

void append_write_errors(document::Builder& reply, const WriteCommand& command) {
  bool has_error = false;
  for (std::size_t index = 0; index < command.statements.size(); ++index) {
    const std::optional<messages::StatementResult>& result = command.statements[index].result;
    if (!result || !result->has_error()) continue;
    if (!std::exchange(has_error, true)) reply.begin_array("writeErrors");
    reply.begin_document("")
        .append_int32("index", static_cast<std::int32_t>(index))
        .append_int32("code", result->error().code());
    append_error_message(reply, result->error().message());
    reply.append_fields(DocumentView(result->error().details())).end_nested();
  }
  if (has_error) reply.end_nested();
}

void append_upserted_ids(document::Builder& reply, const WriteCommand& command) {
  bool has_upsert = false;
  for (std::size_t index = 0; index < command.statements.size(); ++index) {
    const std::optional<messages::StatementResult>& result = command.statements[index].result;
    if (!result || result->upserted_id().empty()) continue;
    if (!std::exchange(has_upsert, true)) reply.begin_array("upserted");
    reply.begin_document("")
        .append_int32("index", static_cast<std::int32_t>(index))
        .append_fields(DocumentView(result->upserted_id()))
        .end_nested();
  }
  if (has_upsert) reply.end_nested();
}

// Makes `command` refer to `storage` if its variables need one value on every shard.
void pin_variables(Context& context, WriteCommand& command, std::string& storage) {
  if (command.statements.front().kind == messages::STATEMENT_KIND_INSERT) return;
  storage = make_let_variables(context, command.let_variables);
  if (!storage.empty()) command.let_variables = DocumentView(storage);
}

void append_results(document::Builder& reply, const WriteCommand& command) {
  std::uint64_t count = 0;
  std::uint64_t modified_count = 0;
  for (const WriteStatement& statement : command.statements) {
    if (!statement.result) continue;
    count += statement.result->count();
    modified_count += statement.result->modified_count();
  }
  reply.append_integer("n", static_cast<std::int64_t>(count));
  if (command.statements.front().kind == messages::STATEMENT_KIND_UPDATE) {
    reply.append_integer("nModified", static_cast<std::int64_t>(modified_count));
    append_upserted_ids(reply, command);
  }
  append_write_errors(reply, command);
}

using BatchParser = Result<WriteCommand> (*)(Request&);

Task<Result<WriteCommand>> parse_large_batch(Context& context, BatchParser parse_command) {
  co_return co_await run_in_background(
      context.services.runtime, ThreadPool::compute,
      [parse_command, request = context.request,
       owner = context.connection.large_request]() mutable { return parse_command(request); });
}

Task<> append_large_results(Context& context, WriteCommand command) {
  context.reply = co_await run_in_background(
      context.services.runtime, ThreadPool::compute,
      [reply = std::exchange(context.reply, {}), command = std::move(command)]() mutable {
        append_results(reply, command);
        command.statements.clear();
        return std::move(reply);
      });
}

Task<Status> run_batch(Context& context, BatchParser parse_command) {
  CO_RETURN_IF_ERROR(check_collection_is_writable(context.request.collection_name));
  const bool is_large = context.connection.large_request != nullptr;
  Result<WriteCommand> command = is_large ? co_await parse_large_batch(context, parse_command)
                                          : parse_command(context.request);
  if (!command.ok()) co_return std::move(command).error();
  std::string variables;
  pin_variables(context, *command, variables);
  // Held until the statement's memory has been freed with the reply's construction.
  LargeStatementQueues::Permit permit;
  CO_RETURN_IF_ERROR(co_await execute_write(context, *command, &permit));
  if (is_large) {
    co_await append_large_results(context, *std::move(command));
  } else {
    append_results(context.reply, *command);
  }
  co_return {};
}

}  // namespace

Task<Status> run_insert(Context& context) { return run_batch(context, parse_insert); }

Task<Status> run_update(Context& context) {
  if (context.request.collection_name == "config.collections")
    return update_collection_balancing(context);
  return run_batch(context, parse_update);
}

Task<Status> run_delete(Context& context) { return run_batch(context, parse_delete); }

Task<Status> run_find_and_modify(Context& context) {
  CO_RETURN_IF_ERROR(check_collection_is_writable(context.request.collection_name));
  CO_ASSIGN_OR_RETURN(WriteCommand command, parse_find_and_modify(context.request));
  std::string variables;
  pin_variables(context, command, variables);
  CO_RETURN_IF_ERROR(co_await execute_write(context, command));
  const WriteStatement& statement = command.statements.front();
  CHECK(statement.result.has_value(), "a successful write left its statement without a result");
  const messages::StatementResult& result = *statement.result;
  if (result.has_error()) {
    context.error_details = result.error().details();
    co_return Error{static_cast<ErrorCode>(result.error().code()), result.error().message()};
  }
  document::Builder& reply = context.reply;
  reply.begin_document("lastErrorObject")
      .append_integer("n", static_cast<std::int64_t>(result.count()));
  if (statement.kind == messages::STATEMENT_KIND_UPDATE) {
    reply.append_boolean("updatedExisting", result.count() > 0 && result.upserted_id().empty())
        .append_value("upserted", DocumentView(result.upserted_id()).get("_id"));
  }
  reply.end_nested();
  if (result.document().size() > max_inline_bytes) {
    co_await append_large_document(context.services.runtime, reply, "value", result.document());
    co_return {};
  }
  reply.append_value("value", result.document().empty()
                                  ? document::null_value
                                  : DocumentView(result.document()).as_value());
  co_return {};
}

}  // namespace waybill::router
