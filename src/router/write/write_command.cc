#include "router/write/write_command.h"

#include "query/geo/proximity.h"
#include "query/projection.h"
#include "router/auth/auth.h"
#include "router/read/query_plan.h"

namespace waybill::router {
namespace {

using StatementParser = Status (*)(DocumentView, WriteStatement&);

// A write of one document takes the nearest.
void add_near_sort(WriteStatement& statement) {
  if (statement.is_multi || !statement.sort.empty() ||
      query::geo::find_near_condition(statement.filter).value.is_missing())
    return;
  statement.near_sort =
      std::make_shared<const std::string>(query::geo::make_near_sort(statement.filter));
  statement.sort = DocumentView(*statement.near_sort);
}

Status parse_insert_statement(DocumentView document, WriteStatement& statement) {
  statement.document = document;
  return {};
}

void read_update(Arguments& arguments, std::string_view name, WriteStatement& statement) {
  const ValueView update = arguments.get_value(name);
  statement.kind = messages::STATEMENT_KIND_UPDATE;
  statement.is_pipeline = update.is_array();
  if (update.is_container()) {
    statement.document = update.as_document();
  } else {
    arguments.record_error(make_error(ErrorCode::failed_to_parse,
                                      "Update argument must be either an object or an array"));
  }
}

Status parse_update_statement(DocumentView document, WriteStatement& statement) {
  Arguments arguments("update.updates", document);
  arguments.require_fields({"q", "u"});
  statement.filter = arguments.get_document("q");
  read_update(arguments, "u", statement);
  statement.is_upsert = arguments.get_boolean("upsert");
  statement.is_multi = arguments.get_boolean("multi");
  if (arguments.has_unread_field()) {
    statement.array_filters = arguments.get_array("arrayFilters");
    statement.hint = read_hint(arguments);
    statement.collation = arguments.get_collation();
    arguments.refuse_fields({"c"});
  }
  add_near_sort(statement);
  return arguments.finish();
}

Status parse_delete_statement(DocumentView document, WriteStatement& statement) {
  Arguments arguments("delete.deletes", document);
  arguments.require_fields({"q", "limit"});
  statement.kind = messages::STATEMENT_KIND_DELETE;
  statement.filter = arguments.get_document("q");
  const std::optional<std::int64_t> limit = arguments.get_value("limit").to_exact_int64();
  statement.is_multi = limit == 0;
  add_near_sort(statement);
  statement.hint = read_hint(arguments);
  statement.collation = arguments.get_collation();
  RETURN_IF_ERROR(arguments.finish());
  if (limit != 0 && limit != 1) {
    return make_error(ErrorCode::failed_to_parse,
                      "The limit field in delete objects must be 0 or 1");
  }
  return {};
}

Error make_batch_size_error(std::string_view field) {
  return make_error(ErrorCode::invalid_length, "Write batch sizes must be between 1 and {}: '{}'",
                    max_statement_count, field);
}

Error make_sequence_error(const Request& request, const wire::DocumentSequence& sequence) {
  return make_error(ErrorCode::failed_to_parse, "{} does not accept the document sequence '{}'",
                    request.name, sequence.identifier);
}

// Reads the statements from the document sequence or the array called `field`.
Status parse_statements(Request& request, std::string_view field, StatementParser parse_statement,
                        WriteCommand& command) {
  const auto add_statement = [&](DocumentView document) -> Status {
    if (command.statements.size() == max_statement_count) return make_batch_size_error(field);
    return parse_statement(document, command.statements.emplace_back());
  };
  for (wire::DocumentSequence sequence : request.sequences) {
    if (sequence.identifier != field) return make_sequence_error(request, sequence);
    while (!sequence.documents.empty()) {
      RETURN_IF_ERROR(add_statement(DocumentView(wire::take_document(sequence.documents))));
    }
  }
  if (!request.sequences.empty()) return {};
  request.arguments.require_fields({field});
  for (const auto& [index, element] : request.arguments.get_array(field)) {
    if (!element.is_document()) {
      request.arguments.record_type_error(field, element, "object");
      break;
    }
    RETURN_IF_ERROR(add_statement(element.as_document()));
  }
  return {};
}

void read_shared_arguments(Arguments& arguments, WriteCommand& command) {
  if (!arguments.has_unread_field()) return;
  command.replaces_empty_timestamps = !arguments.get_boolean_or_number("bypassEmptyTsReplacement");
  command.let_variables = arguments.get_document("let");
  command.bypasses_validation = arguments.get_boolean_or_number("bypassDocumentValidation");
}

Result<WriteCommand> parse_batch(Request& request, std::string_view field,
                                 StatementParser parse_statement) {
  Result<WriteCommand> command = WriteCommand();
  RETURN_IF_ERROR(parse_statements(request, field, parse_statement, *command));
  command->is_ordered = request.arguments.get_boolean("ordered", true);
  read_shared_arguments(request.arguments, *command);
  RETURN_IF_ERROR(request.arguments.finish());
  if (command->statements.empty()) return make_batch_size_error(field);
  return command;
}

Status check_removal(const WriteStatement& statement, bool has_update, bool returns_new) {
  const auto make_conflict_error = [](std::string_view argument) {
    return make_error(ErrorCode::failed_to_parse, "Cannot specify both {} and remove=true",
                      argument);
  };
  if (has_update) return make_conflict_error("an update");
  if (statement.is_upsert) return make_conflict_error("upsert=true");
  if (returns_new) return make_conflict_error("new=true");
  if (!statement.array_filters.empty()) return make_conflict_error("arrayFilters");
  return {};
}

}  // namespace

Status authorize_options(const Context& context, const WriteCommand& command) {
  if (!command.bypasses_validation) return {};
  return auth::authorize(context, security::Privilege::db_admin, context.request.database);
}

Result<WriteCommand> parse_insert(Request& request) {
  return parse_batch(request, "documents", parse_insert_statement);
}

Result<WriteCommand> parse_update(Request& request) {
  return parse_batch(request, "updates", parse_update_statement);
}

Result<WriteCommand> parse_delete(Request& request) {
  return parse_batch(request, "deletes", parse_delete_statement);
}

Result<WriteCommand> parse_find_and_modify(Request& request) {
  if (!request.sequences.empty()) return make_sequence_error(request, request.sequences.front());
  Arguments& arguments = request.arguments;
  WriteCommand command;
  WriteStatement& statement = command.statements.emplace_back();
  statement.kind = messages::STATEMENT_KIND_DELETE;
  statement.filter = arguments.get_document("query");
  const bool has_update = !arguments.get_value("update").is_nullish();
  if (has_update) read_update(arguments, "update", statement);
  statement.is_upsert = arguments.get_boolean_or_number("upsert");
  statement.array_filters = arguments.get_array("arrayFilters");
  statement.sort = read_sort(arguments);
  add_near_sort(statement);
  statement.projection = arguments.get_document("fields");
  statement.hint = read_hint(arguments);
  const bool returns_new = arguments.get_boolean_or_number("new");
  statement.returned_document =
      returns_new ? messages::RETURNED_DOCUMENT_NEW : messages::RETURNED_DOCUMENT_OLD;
  const bool is_removal = arguments.get_boolean_or_number("remove");
  statement.collation = arguments.get_collation();
  read_shared_arguments(arguments, command);
  RETURN_IF_ERROR(arguments.finish());
  if (is_removal) RETURN_IF_ERROR(check_removal(statement, has_update, returns_new));
  if (!is_removal && !has_update) {
    return make_error(ErrorCode::failed_to_parse,
                      "Either an update or remove=true must be specified");
  }
  if (returns_new && query::has_positional_field(statement.projection)) {
    return make_error(ErrorCode::bad_value,
                      "findAndModify cannot use a positional projection with new=true");
  }
  return command;
}

}  // namespace waybill::router
