#include "query/text/search.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/protocol/client_error.h"
#include "router/protocol/namespace_name.h"
#include "router/read/let_variables.h"
#include "router/read/text_search.h"
#include "router/transaction/transaction_write.h"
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

Task<Status> append_large_results(Context& context, WriteCommand command) {
  context.reply = co_await run_in_background(
      context.services.runtime, ThreadPool::compute,
      [reply = std::exchange(context.reply, {}), command = std::move(command)]() mutable {
        append_results(reply, command);
        command.statements.clear();
        return std::move(reply);
      });
  co_return {};
}

Progress reply_to_batch(Context& context, WriteCommand& command) {
  if (context.connection.large_request) return append_large_results(context, std::move(command));
  append_results(context.reply, command);
  return {};
}

Progress reply_to_find_and_modify(Context& context, WriteCommand& command) {
  const WriteStatement& statement = command.statements.front();
  CHECK(statement.result.has_value(), "a successful write left its statement without a result");
  const messages::StatementResult& result = *statement.result;
  if (result.has_error()) {
    context.error_details = result.error().details();
    return Error{static_cast<ErrorCode>(result.error().code()), result.error().message()};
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
    return add_status(
        append_large_document(context.services.runtime, reply, "value", result.document()));
  }
  reply.append_value("value", result.document().empty()
                                  ? document::null_value
                                  : DocumentView(result.document()).as_value());
  return {};
}

// Parses, executes and answers one write command.
class WriteOperation final : public Operation {
 public:
  using Parser = Result<WriteCommand> (*)(Request&);
  // A task that it returns is the command's last.
  using Replier = Progress (*)(Context&, WriteCommand&);

  WriteOperation(Context& context, ReusedMessages& messages, Parser parse_command,
                 Replier append_reply)
      : context_(context),
        messages_(messages),
        parse_command_(parse_command),
        append_reply_(append_reply),
        command_(context.connection.large_request ? WriteCommand()
                                                  : parse_command(context.request)) {}

  Progress run_step(Status task_status) override {
    switch (stage_) {
      case Stage::unstarted:
        RETURN_IF_ERROR(check_collection_is_writable(context_.request.collection_name));
        stage_ = Stage::parsed;
        if (context_.connection.large_request) return parse_large_command();
        [[fallthrough]];
      case Stage::parsed:
        if (!command_.ok()) return std::move(command_).error();
        RETURN_IF_ERROR(authorize_options(context_, *command_));
        pin_variables(context_, *command_, variables_);
        stage_ = Stage::checked;
        if (std::ranges::any_of(command_->statements, needs_catalog)) return prepare_statements();
        [[fallthrough]];
      case Stage::checked:
        RETURN_IF_ERROR(std::exchange(task_status, {}));
        if (context_.transaction) {
          stage_ = Stage::executing_in_transaction;
          return execute_transaction_write(context_, *command_);
        }
        executor_.emplace(context_, *command_, messages_);
        stage_ = Stage::executing;
        [[fallthrough]];
      case Stage::executing: {
        Progress progress = executor_->run_step(std::move(task_status));
        if (!progress.is_done()) return progress;
        RETURN_IF_ERROR(progress.take_status());
        stage_ = Stage::replying;
        return append_reply_(context_, *command_);
      }
      case Stage::executing_in_transaction:
        RETURN_IF_ERROR(std::move(task_status));
        stage_ = Stage::replying;
        return append_reply_(context_, *command_);
      case Stage::replying:
        break;
    }
    return task_status;
  }

 private:
  enum class Stage : std::uint8_t {
    unstarted,
    parsed,
    checked,
    executing,
    executing_in_transaction,
    replying
  };

  static bool has_text_search(const WriteStatement& statement) {
    return !query::text::find_text_operand(statement.filter).is_missing();
  }
  static bool needs_catalog(const WriteStatement& statement) {
    return statement.collation || has_text_search(statement);
  }

  Task<Status> prepare_statements() {
    for (const WriteStatement& statement : command_->statements) {
      if (!statement.collation || statement.collation->is_simple()) continue;
      CO_RETURN_IF_ERROR(co_await require_collation_support(context_, *statement.collation));
      break;
    }
    if (std::ranges::none_of(command_->statements, has_text_search)) co_return Status();
    Result<std::string> variables =
        co_await bind_text_index(context_, context_.request.collection_name, variables_);
    if (!variables.ok() && variables.error().code == ErrorCode::index_not_found &&
        context_.request.transaction_number && !context_.transaction) {
      const auto refusal = std::make_shared<const Error>(variables.error());
      for (WriteStatement& statement : command_->statements) {
        if (has_text_search(statement) && !statement.is_multi) statement.refusal = refusal;
      }
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(variables_, std::move(variables));
    command_->let_variables = DocumentView(variables_);
    co_return Status();
  }

  Task<Status> parse_large_command() {
    command_ = co_await run_in_background(
        context_.services.runtime, ThreadPool::compute,
        [parse_command = parse_command_, request = context_.request,
         owner = context_.connection.large_request]() mutable { return parse_command(request); });
    co_return {};
  }

  Context& context_;
  ReusedMessages& messages_;
  Parser parse_command_;
  Replier append_reply_;
  Stage stage_ = Stage::unstarted;
  // For a large request, parse_large_command sets it.
  Result<WriteCommand> command_;
  std::string variables_;
  std::optional<WriteExecutor> executor_;
};

}  // namespace

Operation& create_insert(Context& context, OperationStorage& storage) {
  return storage.create_operation<WriteOperation>(context, storage.messages, parse_insert,
                                                  reply_to_batch);
}

Operation& create_update(Context& context, OperationStorage& storage) {
  if (context.request.collection_name == "config.collections") {
    return storage.create_operation<TaskOperation>(update_collection_balancing(context));
  }
  return storage.create_operation<WriteOperation>(context, storage.messages, parse_update,
                                                  reply_to_batch);
}

Operation& create_delete(Context& context, OperationStorage& storage) {
  return storage.create_operation<WriteOperation>(context, storage.messages, parse_delete,
                                                  reply_to_batch);
}

Operation& create_find_and_modify(Context& context, OperationStorage& storage) {
  return storage.create_operation<WriteOperation>(context, storage.messages, parse_find_and_modify,
                                                  reply_to_find_and_modify);
}

}  // namespace waybill::router
