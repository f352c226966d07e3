#include "simulation/write_client.h"

#include <fmt/printf.h>

#include "document/json.h"

namespace waybill::simulation {
namespace {

using checker::Action;
using checker::Event;
using checker::Outcome;
using document::DocumentView;

// The errors that refuse a retry without telling whether an earlier attempt was applied.
bool leaves_outcome_unknown(std::int32_t error_code) {
  const ErrorCode code{error_code};
  return code == ErrorCode::query_plan_killed || code == ErrorCode::transaction_too_old ||
         code == ErrorCode::incomplete_transaction_history;
}

// Returns the entry of the reply's array `name` whose field "index" is `statement_index`.
std::optional<DocumentView> find_statement_entry(const CommandResult& result, std::string_view name,
                                                 std::size_t statement_index) {
  for (const document::Field& element : result.get_reply().get(name).as_document()) {
    const DocumentView entry = element.value.as_document();
    if (std::cmp_equal(entry.get("index").to_int64(), statement_index)) return entry;
  }
  return std::nullopt;
}

std::string format_statement(Key key, Action action, Event event, const WriteOptions& options) {
  if (action == Action::insert) return format_new_document(key, event, options.padding_bytes);
  const bool is_upsert = action == Action::upsert;
  const std::string filter = (options.is_keyless ? select_id(key) : select_key(key)).filter;
  if (action == Action::remove) {
    return fmt::sprintf(
        options.returns_document ? "'query': %s, 'remove': true" : "{'q': %s, 'limit': 1}", filter);
  }
  return fmt::sprintf(
      options.returns_document ? "'query': %s, 'update': %s, 'upsert': %s, 'new': true"
                               : "{'q': %s, 'u': %s, 'upsert': %s}",
      filter, is_upsert ? format_upsert_update(key, event) : format_append_update(event),
      is_upsert);
}

std::string format_write_command(const std::string& collection, Action action,
                                 const std::vector<std::string>& statements, bool is_ordered) {
  const auto [command, list] = action == Action::insert   ? std::pair("insert", "documents")
                               : action == Action::remove ? std::pair("delete", "deletes")
                                                          : std::pair("update", "updates");
  return fmt::format("{{'{}': '{}', '{}': [{}], 'ordered': {}}}", command, collection, list,
                     fmt::join(statements, ", "), is_ordered);
}

}  // namespace

Task<checker::History> WriteClient::write_documents(std::string collection, std::vector<Key> keys,
                                                    Action action, WriteOptions options) {
  std::vector<std::size_t> indexes;
  std::vector<std::string> statements;
  for (const Key key : keys) {
    const Event event = action == Action::remove ? 0 : recorder_.allocate_event();
    indexes.push_back(begin_write(collection, key, action, event));
    statements.push_back(format_statement(key, action, event, options));
  }
  const std::string command =
      options.returns_document
          ? fmt::sprintf("{'findAndModify': '%s', %s}", collection, statements.front())
          : format_write_command(collection, action, statements, options.is_ordered);
  co_await send_command(command, options.is_retryable);
  if (!result_.is_ok) {
    end_writes(indexes);
  } else if (options.returns_document) {
    record_returned_document(indexes.front());
  } else {
    end_statements(indexes, options.is_ordered);
  }
  co_return copy_operations(indexes);
}

Task<checker::History> WriteClient::write_many(std::string collection, Selection selection,
                                               Action action) {
  const Event event = action == Action::remove ? 0 : recorder_.allocate_event();
  std::vector<std::size_t> indexes;
  indexes.reserve(selection.keys.size());
  for (const Key key : selection.keys) {
    indexes.push_back(begin_write(collection, key, action, event, true));
  }
  const std::vector<std::string> statements = {
      action == Action::remove ? fmt::sprintf("{'q': %s, 'limit': 0}", selection.filter)
                               : fmt::sprintf("{'q': %s, 'u': %s, 'multi': true}", selection.filter,
                                              format_append_update(event))};
  co_await send_command(format_write_command(collection, action, statements, true), false);
  if (const std::int64_t code = result_.get_integer("writeErrors.0.code")) {
    for (const std::size_t index : indexes) end_failed_write(index, static_cast<int>(code), true);
  } else {
    end_writes(indexes);
    if (result_.is_ok) record_match_counts(indexes);
  }
  co_return copy_operations(indexes);
}

Task<checker::History> WriteClient::append_to_any(std::string collection, Selection selection,
                                                  std::string sort) {
  const Event event = recorder_.allocate_event();
  std::vector<std::size_t> indexes;
  indexes.reserve(selection.keys.size());
  for (const Key key : selection.keys) {
    indexes.push_back(begin_write(collection, key, Action::append, event));
  }
  co_await send_command(
      fmt::sprintf("{'findAndModify': '%s', 'query': %s, 'sort': %s, 'update': %s, 'new': true}",
                   collection, selection.filter, sort, format_append_update(event)),
      true);
  const document::ValueView value = result_.get_reply().get("value");
  if (!result_.is_ok) end_writes(indexes);
  for (std::size_t offset = 0; result_.is_ok && offset < indexes.size(); ++offset) {
    if (!value.is_document() || parse_key(value.as_document()) == selection.keys[offset]) {
      record_returned_document(indexes[offset]);
    } else {
      recorder_.end_operation(indexes[offset], Outcome::refused);
    }
  }
  co_return copy_operations(indexes);
}

Task<checker::History> WriteClient::drop_collection(std::string collection) {
  const std::vector<std::size_t> indexes = {begin_write(collection, 0, Action::drop, 0)};
  co_await send_command(fmt::sprintf("{'drop': '%s'}", collection), false);
  end_writes(indexes);
  co_return copy_operations(indexes);
}

Task<checker::History> WriteClient::drop_database(std::vector<std::string> collections) {
  std::vector<std::size_t> indexes;
  indexes.reserve(collections.size());
  for (const std::string& collection : collections) {
    indexes.push_back(begin_write(collection, 0, Action::drop, 0));
  }
  co_await send_command("{'dropDatabase': 1}", false);
  end_writes(indexes);
  co_return copy_operations(indexes);
}

std::size_t WriteClient::begin_write(const std::string& collection, Key key, Action action,
                                     Event event, bool is_multi_document) {
  return recorder_.begin_operation({.session = session_.get_id(),
                                    .collection = collection,
                                    .key = key,
                                    .action = action,
                                    .event = event,
                                    .is_multi_document = is_multi_document});
}

Task<> WriteClient::send_command(std::string json, bool is_retryable) {
  const CommandKind kind = is_retryable ? CommandKind::retryable_write : CommandKind::unrepeated;
  result_ = co_await session_.run_command(database_name, std::move(json), kind);
}

void WriteClient::end_writes(const std::vector<std::size_t>& indexes) {
  for (const std::size_t index : indexes) {
    if (result_.is_ok) {
      recorder_.end_operation(index, Outcome::completed);
    } else {
      end_failed_write(index, result_.error_code, result_.has_unknown_attempt);
    }
  }
}

void WriteClient::end_failed_write(std::size_t index, std::int32_t error_code,
                                   bool may_have_applied) {
  const Outcome outcome = may_have_applied ? Outcome::unknown : Outcome::refused;
  recorder_.end_operation(index, outcome).error_code = error_code;
}

void WriteClient::end_statements(const std::vector<std::size_t>& indexes, bool is_ordered) {
  std::vector<std::size_t> executed_indexes;
  bool was_stopped = false;
  bool may_have_applied = result_.has_unknown_attempt;
  for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
    const std::size_t index = indexes[offset];
    const Action action = recorder_.get_history()[index].action;
    const std::optional<DocumentView> error = find_statement_entry(result_, "writeErrors", offset);
    const auto code = static_cast<std::int32_t>(error ? error->get("code").to_int64() : 0);
    may_have_applied |= leaves_outcome_unknown(code);
    if (action == Action::insert && ErrorCode{code} == ErrorCode::duplicate_key) {
      recorder_.end_operation(index, Outcome::completed).existed = true;
    } else if (error || was_stopped) {
      end_failed_write(index, code, may_have_applied);
    } else if (action == Action::insert || action == Action::upsert) {
      recorder_.end_operation(index, Outcome::completed).existed =
          action == Action::upsert && !find_statement_entry(result_, "upserted", offset);
    } else {
      recorder_.end_operation(index, Outcome::completed);
      executed_indexes.push_back(index);
    }
    was_stopped |= error && is_ordered;
  }
  if (!executed_indexes.empty()) record_match_counts(executed_indexes);
}

void WriteClient::record_match_counts(const std::vector<std::size_t>& indexes) {
  const std::int64_t match_count = result_.get_integer("n");
  if (match_count > std::ssize(indexes)) {
    recorder_.add_violation("single_owner",
                            fmt::format("a write of at most {} documents was answered with {}",
                                        indexes.size(), document::to_json(result_.get_reply())));
  }
  // Any other count does not tell which documents matched.
  if (match_count != 0 && match_count != std::ssize(indexes)) return;
  for (const std::size_t index : indexes) {
    recorder_.end_operation(index, Outcome::completed).existed = match_count != 0;
  }
}

void WriteClient::record_returned_document(std::size_t index) {
  checker::Operation& operation = recorder_.end_operation(index, Outcome::completed);
  const document::ValueView value = result_.get_reply().get("value");
  operation.existed =
      value.is_document() && result_.get_reply().get_path("lastErrorObject.upserted").is_missing();
  if (value.is_document()) operation.document = parse_document_state(value.as_document());
}

checker::History WriteClient::copy_operations(const std::vector<std::size_t>& indexes) const {
  checker::History operations;
  for (const std::size_t index : indexes) operations.push_back(recorder_.get_history()[index]);
  return operations;
}

}  // namespace waybill::simulation
