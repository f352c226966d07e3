#include "router/write/concurrent_statements.h"

#include <absl/container/flat_hash_set.h>

#include "document/key_encoding.h"
#include "query/key_selection.h"
#include "query/match/match_node.h"
#include "router/write/keyless_write.h"
#include "router/write/multi_write.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

// Of the statements together, each of which calls every shard that owns a range.
constexpr std::size_t max_concurrent_call_count = 256;
constexpr std::size_t max_concurrent_statement_count = 64;
constexpr std::size_t max_statement_bytes = 4 * kibibyte;

// Returns the first field of the filter if that is an equality with a scalar.
std::optional<document::Field> find_leading_equality(DocumentView filter) {
  auto [name, value] = filter.get_first_field();
  if (query::is_operator_document(value)) value = value.as_document().get("$eq");
  if (name.starts_with('$') || value.is_nullish() || value.is_container() ||
      value.type() == BsonType::regex) {
    return std::nullopt;
  }
  return document::Field{name, value};
}

bool can_run_concurrently(const Context& context, const WriteStatement& statement,
                          const CollectionView& view) {
  if (statement.kind == messages::STATEMENT_KIND_INSERT || statement.is_upsert ||
      !get_collation(statement, view).is_simple() ||
      statement.filter.bytes().size() + statement.document.bytes().size() > max_statement_bytes) {
    return false;
  }
  if (statement.is_multi) return !context.request.transaction_number;
  return !select_statement_key(statement, view);
}

Task<Status> run_statement(Context& context, WriteCommand& command, std::size_t index,
                           const CollectionView& planned_view, std::uint64_t attempt) {
  const WriteStatement& statement = command.statements[index];
  const Status syntax = co_await check_statement_syntax(context, command, index);
  if (!syntax.ok()) co_return Status();
  Dispatcher dispatcher(context, context.request.collection_name);
  const Result<CollectionView> view = co_await dispatcher.begin_attempt();
  if (!view.ok() || !view->has_same_keys(planned_view)) co_return Status();
  if (statement.is_multi)
    co_return co_await execute_multi_write(context, dispatcher, *view, command, index);
  KeylessState state{.shared_attempt = attempt};
  co_return co_await attempt_keyless_write(context, dispatcher, *view, command, index, state);
}

}  // namespace

std::vector<std::size_t> select_concurrent_statements(const Context& context,
                                                      const WriteCommand& command,
                                                      std::size_t first_index,
                                                      const CollectionView& view) {
  std::vector<std::size_t> indexes;
  if (command.is_ordered || first_index + 1 == command.statements.size()) return indexes;
  const std::size_t max_count = std::min(
      max_concurrent_statement_count, max_concurrent_call_count / view.table->get_owners().size());
  const std::string_view path = command.statements[first_index].filter.get_first_field().name;
  absl::flat_hash_set<std::string> values;
  for (std::size_t index = first_index;
       index < command.statements.size() && indexes.size() < max_count; ++index) {
    const WriteStatement& statement = command.statements[index];
    if (statement.result || !can_run_concurrently(context, statement, view)) break;
    const std::optional<document::Field> equality = find_leading_equality(statement.filter);
    if (!equality || equality->name != path ||
        !values.insert(document::encode_key(equality->value)).second) {
      break;
    }
    indexes.push_back(index);
  }
  return indexes;
}

Task<Status> run_concurrent_statements(Context& context, WriteCommand& command,
                                       std::vector<std::size_t> indexes, CollectionView view) {
  // A shard keeps one attempt number for each command, and voids the writes of lower ones.
  CO_ASSIGN_OR_RETURN(const std::uint64_t attempt, allocate_attempt(context, command));
  std::vector<Task<Status>> tasks;
  tasks.reserve(indexes.size());
  for (const std::size_t index : indexes)
    tasks.push_back(run_statement(context, command, index, view, attempt));
  const std::vector<Status> statuses =
      co_await when_all(context.services.runtime, std::move(tasks));
  for (Status status : statuses) CO_RETURN_IF_ERROR(std::move(status));
  co_return Status();
}

}  // namespace waybill::router
