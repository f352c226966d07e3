#include "router/write/statement_encoding.h"

#include <limits>

#include "document/validation.h"
#include "document/value.h"
#include "query/matcher.h"
#include "query/projection.h"
#include "query/sort.h"
#include "router/evaluation.h"

namespace waybill::router {
namespace {

void set_optional_bytes(DocumentView document, messages::Statement& message,
                        std::string* (messages::Statement::*get_field)()) {
  if (!document.empty()) (message.*get_field)()->assign(document.bytes());
}

void copy_document(WriteStatement& statement, std::string& target) {
  if (statement.document_copy.empty()) {
    target.assign(statement.document.bytes());
  } else {
    target = std::exchange(statement.document_copy, {});
  }
}

// `original` is the client's document, or null if that equals the message's.
Result<ShardKeyOrigin> set_document_key(const document::ShardKeyPattern& pattern,
                                        const DocumentView* original,
                                        messages::Statement& message) {
  ASSIGN_OR_RETURN(*message.mutable_key(),
                   pattern.extract_document_key(DocumentView(message.document())));
  if (original == nullptr) return ShardKeyOrigin::client;
  ASSIGN_OR_RETURN(const std::string original_key, pattern.extract_shard_key(*original));
  return original_key == pattern.get_shard_key(message.key()) ? ShardKeyOrigin::client
                                                              : ShardKeyOrigin::generated;
}

// Returns the syntax error of an update or a delete. The order decides which one is reported, and
// is MongoDB's.
Status compile_statement(const messages::Statement& statement, const query::QueryContext& context) {
  const DocumentView filter(statement.filter());
  if (statement.kind() == messages::STATEMENT_KIND_UPDATE) {
    ASSIGN_OR_RETURN(
        const query::Update update,
        query::Update::compile({filter, DocumentView(statement.document()), statement.is_pipeline(),
                                DocumentView(statement.array_filters()), statement.is_upsert()},
                               context));
    if (statement.is_multi() && update.is_replacement()) {
      return make_error(ErrorCode::failed_to_parse,
                        "multi update is not supported for replacement-style update");
    }
  }
  RETURN_IF_ERROR(query::Matcher::compile(filter, context));
  RETURN_IF_ERROR(query::Sort::compile(DocumentView(statement.sort())));
  RETURN_IF_ERROR(
      query::Projection::compile(DocumentView(statement.projection()), filter, context));
  return {};
}

}  // namespace

void fill_identity(const WriteIdentity& identity, messages::WriteIdentity& message) {
  message.set_session(identity.session);
  message.set_transaction_number(identity.transaction_number);
}

void fill_write_request(const Dispatcher& dispatcher, const routing::RoutingTable& table,
                        ShardId shard, const WriteCommand& command,
                        messages::WriteRequest& request) {
  dispatcher.fill_header(table, shard, *request.mutable_header());
  fill_identity(command.identity, *request.mutable_identity());
  request.set_is_ordered(command.is_ordered);
  if (!command.let_variables.empty()) {
    request.mutable_let_variables()->assign(command.let_variables.bytes());
  }
}

Status check_result_count(const messages::WriteReply& reply,
                          const messages::WriteRequest& request) {
  if (reply.results_size() > 0 && reply.results_size() <= request.statements_size()) return {};
  Error error = make_error(ErrorCode::protocol_error, "a shard sent {} results for {} statements",
                           reply.results_size(), request.statements_size());
  error.outcome_unknown = true;
  return error;
}

Result<messages::WriteReply> check_write_reply(Result<messages::WriteReply> reply,
                                               const messages::WriteRequest& request) {
  if (reply.ok()) RETURN_IF_ERROR(check_result_count(*reply, request));
  return reply;
}

document::Collation get_collation(const WriteStatement& statement, const CollectionView& view) {
  return statement.collation ? *statement.collation
                             : document::Collation::parse(view.get_collation()).value();
}

std::optional<query::PointKey> select_statement_key(const WriteStatement& statement,
                                                    const CollectionView& view,
                                                    std::string buffer) {
  const bool is_collated =
      statement.collation ? !statement.collation->is_simple() : !view.get_collation().empty();
  return query::select_point_key(statement.filter, *view.pattern, is_collated, std::move(buffer));
}

void encode_statement(WriteCommand& command, std::size_t index, const CollectionView& view,
                      messages::Statement& message) {
  using messages::Statement;
  WriteStatement& statement = command.statements[index];
  message.set_index(index);
  message.set_bypasses_validation(command.bypasses_validation);
  message.set_kind(statement.kind);
  if (statement.kind == messages::STATEMENT_KIND_UPDATE) {
    copy_document(statement, *message.mutable_document());
    if (command.replaces_empty_timestamps && !statement.is_pipeline &&
        query::is_replacement_update(statement.document)) {
      command.generated_values->replace_empty_timestamps(index, *message.mutable_document());
    }
  }
  message.set_is_pipeline(statement.is_pipeline);
  message.set_is_upsert(statement.is_upsert);
  message.set_returned_document(statement.returned_document);
  set_optional_bytes(statement.filter, message, &Statement::mutable_filter);
  set_optional_bytes(statement.array_filters, message, &Statement::mutable_array_filters);
  set_optional_bytes(statement.sort, message, &Statement::mutable_sort);
  set_optional_bytes(statement.projection, message, &Statement::mutable_projection);
  if (!statement.hint.empty()) message.set_hint(statement.hint);
  if (statement.collation || !view.get_collation().empty())
    message.set_collation(get_collation(statement, view).format_specification());
  if (statement.is_upsert) {
    const document::ObjectId id = command.generated_values->get_object_id(index);
    message.set_default_id(id.data(), id.size());
  }
}

Task<Status> check_statement_syntax(Context& context, WriteCommand& command, std::size_t index) {
  const WriteStatement& statement = command.statements[index];
  if (statement.kind == messages::STATEMENT_KIND_INSERT) co_return {};
  messages::Statement message;
  encode_statement(command, index, CollectionView(), message);
  message.set_is_multi(statement.is_multi);
  const std::size_t byte_count = message.ByteSizeLong() + command.let_variables.bytes().size();
  co_return co_await run_query_step(
      context.services.runtime, byte_count,
      [message = std::move(message), variables = std::string(command.let_variables.bytes()),
       base_context = context.make_query_context()] {
        query::QueryContext query_context = base_context;
        query_context.let_variables = DocumentView(variables);
        return compile_statement(message, query_context);
      });
}

InsertEncoding encode_insert(WriteCommand& command, std::size_t index,
                             const document::ShardKeyPattern& pattern,
                             messages::Statement& message) {
  const DocumentView original = command.statements[index].document;
  GeneratedValues& generated_values = *command.generated_values;
  message.set_index(index);
  message.set_bypasses_validation(command.bypasses_validation);
  std::string& document = *message.mutable_document();
  bool is_changed = !document::has_leading_id(original);
  if (is_changed && command.statements[index].document_copy.empty()) {
    document = document::move_id_first(
        original, document::Value::make_object_id(generated_values.get_object_id(index)));
  } else {
    copy_document(command.statements[index], document);
  }
  if (Status status = document::validate_for_insert(DocumentView(document)); !status.ok()) {
    return {std::move(status).error()};
  }
  if (command.replaces_empty_timestamps) {
    is_changed |= generated_values.replace_empty_timestamps(index, document);
  }
  Result<ShardKeyOrigin> origin =
      set_document_key(pattern, is_changed ? &original : nullptr, message);
  const bool is_shard_key_error = !origin.ok();
  return {std::move(origin), is_shard_key_error};
}

void encode_base_proposal(WriteCommand& command, const document::ShardKeyPattern& pattern,
                          messages::Statement& message) {
  encode_session_value(command, pattern, max_statement_count,
                       command.generated_values->encode_bases(), message);
}

void encode_session_value(const WriteCommand& command, const document::ShardKeyPattern& pattern,
                          std::size_t index, std::string value, messages::Statement& message) {
  message.set_index(index);
  message.set_kind(messages::STATEMENT_KIND_RECORD_VALUE);
  message.set_document(std::move(value));
  // The key depends only on the session. Under a ranged `_id` it is in the range of new documents,
  // and under a hashed key the sessions spread over all shards.
  const document::ObjectId id = document::make_object_id(
      std::numeric_limits<std::uint32_t>::max(), compute_checksum(command.identity.session));
  pattern.append_field_key(*message.mutable_key(), 0, document::Value::make_object_id(id));
}

}  // namespace waybill::router
