#include "simulation/read_client.h"

#include <fmt/printf.h>

#include "document/json.h"

namespace waybill::simulation {
namespace {

using checker::Outcome;
using document::DocumentView;

std::string format_batch_size(const ReadOptions& options, std::string_view separator) {
  if (options.batch_size == 0) return "";
  return fmt::format("{}'batchSize': {}", separator, options.batch_size);
}

std::string format_query(const std::string& collection, const std::string& filter,
                         const ReadOptions& options) {
  const std::string sort = fmt::sprintf("{'%s': %d}", options.sort_field, options.sort_direction);
  if (!options.uses_aggregation) {
    return fmt::sprintf(
        "{'find': '%s', 'filter': %s, 'limit': %d%s%s%s}", collection, filter, options.limit,
        options.uses_projection ? ", 'projection': {'events': 1, 'event_count': 1}" : "",
        options.sort_direction == 0 ? "" : ", 'sort': " + sort, format_batch_size(options, ", "));
  }
  return fmt::sprintf(
      "{'aggregate': '%s', 'pipeline': [{'$match': %s}, {'$group': {'_id': '$_id', "
      "'events': {'$first': '$events'}, 'event_count': {'$first': '$event_count'}, "
      "'copy_count': {'$sum': 1}}}%s], 'cursor': {%s}}",
      collection, filter, options.sort_direction == 0 ? "" : ", {'$sort': " + sort + "}",
      format_batch_size(options, ""));
}

bool is_sorted_before(Key first, Key second, const ReadOptions& options) {
  return (get_field_value(first, options.sort_field) -
          get_field_value(second, options.sort_field)) *
             options.sort_direction <
         0;
}

// True if the result would hold the document with `key`, had it existed.
bool is_within_limit(Key key, const CursorResult& result, const ReadOptions& options) {
  return options.limit == 0 || result.documents.size() < options.limit ||
         is_sorted_before(key, parse_key(DocumentView(result.documents.back())), options);
}

}  // namespace

Task<CursorResult> read_cursor(Session& session, Runtime& runtime, std::string database,
                               std::string json, ReadOptions options) {
  CursorResult cursor;
  CommandResult result = co_await session.run_command(database, std::move(json), options.kind);
  for (std::string_view batch = "cursor.firstBatch"; result.is_ok; batch = "cursor.nextBatch") {
    for (const document::Field& element : result.get_reply().get_path(batch).as_document()) {
      cursor.documents.emplace_back(element.value.payload());
    }
    const std::int64_t cursor_id = result.get_integer("cursor.id");
    if (cursor_id == 0) break;
    const std::string_view name_space = result.get_reply().get_path("cursor.ns").as_string();
    const std::string get_more =
        fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': '%s'%s}", cursor_id,
                     name_space.substr(database.size() + 1), format_batch_size(options, ", "));
    co_await sleep_for(runtime, options.batch_delay);
    result = co_await session.run_command(database, get_more, CommandKind::unrepeated);
  }
  cursor.is_complete = result.is_ok;
  cursor.error_code = result.error_code;
  co_return cursor;
}

Task<checker::History> ReadClient::read_documents(std::string collection, Selection selection,
                                                  ReadOptions options) {
  const std::vector<std::size_t> indexes = begin_reads(collection, selection.keys, options.kind);
  const CursorResult result =
      co_await read_cursor(session_, runtime_, database_name,
                           format_query(collection, selection.filter, options), options);
  check_returned_keys(result, selection, options);
  checker::History operations;
  for (const std::size_t index : indexes) operations.push_back(end_read(index, result, options));
  co_return operations;
}

Task<checker::History> ReadClient::find_event(std::string collection, Key key, checker::Event event,
                                              ReadOptions options) {
  const Selection selection = {fmt::sprintf("{'events': %d}", event), {key}};
  const std::vector<std::size_t> indexes = begin_reads(collection, selection.keys, options.kind);
  const CursorResult result =
      co_await read_cursor(session_, runtime_, database_name,
                           format_query(collection, selection.filter, options), options);
  check_returned_keys(result, selection, options);
  checker::Operation& operation = end_read(indexes.front(), result, options);
  if (!operation.document) {
    operation.action = checker::Action::miss;
    operation.event = event;
    operation.existed.reset();
  }
  co_return checker::History(1, operation);
}

Task<checker::History> ReadClient::count_documents(std::string collection, Selection selection,
                                                   CommandKind kind) {
  const std::vector<std::size_t> indexes = begin_reads(collection, selection.keys, kind);
  const CommandResult result = co_await session_.run_command(
      database_name, fmt::sprintf("{'count': '%s', 'query': %s}", collection, selection.filter),
      kind);
  const std::int64_t count = result.get_integer("n");
  if (count > std::ssize(indexes)) {
    recorder_.add_violation("single_owner", fmt::format("count of {} in {} returned {}",
                                                        selection.filter, collection, count));
  }
  checker::History operations;
  for (const std::size_t index : indexes) {
    checker::Operation& operation =
        recorder_.end_operation(index, result.is_ok ? Outcome::completed : Outcome::refused);
    operation.error_code = result.error_code;
    if (result.is_ok && (count == 0 || count == std::ssize(indexes))) operation.existed = count > 0;
    operations.push_back(operation);
  }
  co_return operations;
}

std::vector<std::size_t> ReadClient::begin_reads(const std::string& collection,
                                                 const std::vector<Key>& keys, CommandKind kind) {
  std::vector<std::size_t> indexes;
  indexes.reserve(keys.size());
  for (const Key key : keys) {
    indexes.push_back(recorder_.begin_operation({.session = session_.get_id(),
                                                 .collection = collection,
                                                 .key = key,
                                                 .is_follower_read = may_read_follower(kind)}));
    recorder_.add_gossiped_time(indexes.back(), session_.get_cluster_time());
  }
  return indexes;
}

void ReadClient::check_returned_keys(const CursorResult& result, const Selection& selection,
                                     const ReadOptions& options) {
  std::optional<Key> previous_key;
  for (const std::string& bytes : result.documents) {
    const Key key = parse_key(DocumentView(bytes));
    if (!std::ranges::binary_search(selection.keys, key) ||
        is_sorted_before(key, previous_key.value_or(key), options)) {
      recorder_.add_violation(
          "query_result",
          fmt::format("session={} filter={} sort={} returned a document out of order or without a "
                      "match: {}",
                      session_.get_id(), selection.filter, options.sort_direction,
                      document::to_json(DocumentView(bytes))));
    }
    previous_key = key;
  }
}

checker::Operation& ReadClient::end_read(std::size_t index, const CursorResult& result,
                                         const ReadOptions& options) {
  checker::Operation& operation = recorder_.end_operation(index, Outcome::completed);
  std::int64_t copy_count = 0;
  for (const std::string& bytes : result.documents) {
    const DocumentView document(bytes);
    if (parse_key(document) != operation.key) continue;
    copy_count += document.get("copy_count").to_exact_int64().value_or(1);
    operation.document = parse_document_state(document);
    operation.copy_count = copy_count;
  }
  if (operation.document) {
    operation.existed = true;
  } else if (result.is_complete && is_within_limit(operation.key, result, options)) {
    operation.existed = false;
  } else {
    // Also a key beyond the limit: its shard may not have answered, so the session has not read it.
    operation.outcome = Outcome::refused;
    operation.error_code = result.error_code;
  }
  return operation;
}

}  // namespace waybill::simulation
