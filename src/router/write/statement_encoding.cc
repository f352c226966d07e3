#include "router/write/statement_encoding.h"

#include "document/validation.h"
#include "document/value.h"

namespace waybill::router {
namespace {

// A driver may retry through another router, which must send the document to the shard that holds
// the retry record. So this _id depends only on the statement's identity, not on the time.
document::ObjectId derive_object_id(const WriteIdentity& identity, std::size_t index) {
  std::string seed = identity.session;
  append_little_endian(seed, identity.transaction_number);
  append_little_endian(seed, index);
  return document::make_object_id(static_cast<std::uint32_t>(compute_checksum(seed, 1)),
                                  compute_checksum(seed));
}

bool is_empty_timestamp(const document::Field& field) {
  return field.value.type() == BsonType::timestamp && field.value.as_timestamp() == 0 &&
         field.name != "_id";
}

// MongoDB stores the current time in place of a top-level Timestamp(0, 0).
void replace_empty_timestamps(Runtime& runtime, std::string& document) {
  for (const document::Field& field : DocumentView(document)) {
    if (!is_empty_timestamp(field)) continue;
    store_little_endian(document.data() + (field.value.payload().data() - document.data()),
                        runtime.generate_hybrid_time());
  }
}

void set_optional_bytes(DocumentView document, messages::Statement& message,
                        std::string* (messages::Statement::*get_field)()) {
  if (!document.empty()) (message.*get_field)()->assign(document.bytes());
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

Result<messages::WriteReply> check_write_reply(Result<messages::WriteReply> reply,
                                               const messages::WriteRequest& request) {
  if (!reply.ok() ||
      (reply->results_size() > 0 && reply->results_size() <= request.statements_size())) {
    return reply;
  }
  Error error = make_error(ErrorCode::protocol_error, "a shard sent {} results for {} statements",
                           reply->results_size(), request.statements_size());
  error.outcome_unknown = true;
  return error;
}

void encode_statement(const WriteCommand& command, std::size_t index,
                      messages::Statement& message) {
  using messages::Statement;
  const WriteStatement& statement = command.statements[index];
  message.set_index(index);
  message.set_kind(statement.kind);
  if (statement.kind == messages::STATEMENT_KIND_UPDATE) {
    message.mutable_document()->assign(statement.document.bytes());
  }
  message.set_is_pipeline(statement.is_pipeline);
  message.set_is_upsert(statement.is_upsert);
  message.set_returned_document(statement.returned_document);
  set_optional_bytes(statement.filter, message, &Statement::mutable_filter);
  set_optional_bytes(statement.array_filters, message, &Statement::mutable_array_filters);
  set_optional_bytes(statement.sort, message, &Statement::mutable_sort);
  set_optional_bytes(statement.projection, message, &Statement::mutable_projection);
  if (!statement.hint.empty()) message.set_hint(statement.hint);
  if (statement.default_id) {
    message.set_default_id(statement.default_id->data(), statement.default_id->size());
  }
}

Status encode_insert(Context& context, const WriteCommand& command, std::size_t index,
                     const document::ShardKeyPattern& pattern, messages::Statement& message) {
  const WriteStatement& statement = command.statements[index];
  message.set_index(index);
  std::string& document = *message.mutable_document();
  if (statement.default_id) {
    document = document::move_id_first(statement.document,
                                       document::Value::make_object_id(*statement.default_id));
  } else {
    document.assign(statement.document.bytes());
  }
  RETURN_IF_ERROR(document::validate_for_insert(DocumentView(document)));
  if (command.replaces_empty_timestamps)
    replace_empty_timestamps(context.services.runtime, document);
  ASSIGN_OR_RETURN(*message.mutable_key(), pattern.extract_document_key(DocumentView(document)));
  return {};
}

void assign_default_ids(Context& context, WriteCommand& command) {
  for (std::size_t index = 0; index < command.statements.size(); ++index) {
    WriteStatement& statement = command.statements[index];
    const bool needs_id = statement.kind == messages::STATEMENT_KIND_INSERT &&
                          !document::has_leading_id(statement.document);
    if (needs_id && context.request.transaction_number) {
      statement.default_id = derive_object_id(command.identity, index);
    } else if (needs_id || statement.is_upsert) {
      // If this _id decides an upsert's shard, the filter has no shard key, and the look-up of a
      // retry finds the record on any shard.
      statement.default_id = context.services.generate_object_id();
    }
  }
}

Result<query::Update> compile_update(Context& context, const WriteCommand& command,
                                     const WriteStatement& statement) {
  return query::Update::compile(
      {statement.filter, statement.document, statement.is_pipeline, statement.array_filters},
      context.make_query_context(command.let_variables));
}

}  // namespace waybill::router
