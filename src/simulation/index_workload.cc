#include "simulation/index_workload.h"

#include <fmt/printf.h>

#include "document/json.h"

namespace waybill::simulation {
namespace {

using document::DocumentView;

constexpr std::string_view past_date = "{'$date': '2001-01-01T00:00:00Z'}";
constexpr std::string_view future_date = "{'$date': '2101-01-01T00:00:00Z'}";

// Returns a filter that every document with an entry in the index satisfies, and that allows a
// sparse or partial index to be used.
std::string format_index_filter(DocumentView key_pattern) {
  std::vector<std::string> conditions;
  for (const document::Field& field : key_pattern) {
    conditions.push_back(
        fmt::sprintf("'%s': {'$gte': %s}", field.name, field.name == "expiry" ? past_date : "0"));
  }
  return fmt::format("{{{}}}", fmt::join(conditions, ", "));
}

bool has_duplicate_key(const std::vector<std::string>& documents, DocumentView key_pattern) {
  std::set<std::string> keys;
  for (const std::string& bytes : documents) {
    std::string key;
    for (const document::Field& field : key_pattern) {
      key += document::format_value(DocumentView(bytes).get(field.name)) + " ";
    }
    if (!keys.insert(key).second) return true;
  }
  return false;
}

bool has_expired_document(const std::vector<std::string>& documents) {
  const std::string expired = document::make_document(fmt::sprintf("{'expiry': %s}", past_date));
  return std::ranges::any_of(documents, [&](const std::string& bytes) {
    return DocumentView(bytes).get("expiry").is_identical(DocumentView(expired).get("expiry"));
  });
}

Task<CursorResult> read_with_hint(Client& client, Runtime& runtime, std::string collection,
                                  std::string filter, std::string hint) {
  const ReadOptions options;
  CursorResult result = co_await read_cursor(
      client.session, runtime, database_name,
      fmt::sprintf("{'find': '%s', 'filter': %s, 'hint': %s}", collection, filter, hint), options);
  std::ranges::sort(result.documents);
  co_return result;
}

}  // namespace

IndexWorkload::IndexWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      session_count_(source.draw_weight("label_writes", 1) / 2),
      tasks_(cluster.get_client_runtime()) {}

void IndexWorkload::start() {
  const RetryPolicy policy = {.attempt_timeout = 500ms};
  for (int index = 0; index < session_count_; ++index) {
    tasks_.spawn(run_session(clients_.emplace_back(cluster_, recorder_, policy)));
  }
}

Task<> IndexWorkload::run_session(Client& client) {
  while (true) {
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, 40ms));
    const std::uint64_t choice = random_.draw_below(50);
    if (choice == 0) {
      // An array in `stops` makes the re-keying of an unsharded collection fail.
      co_await client.administration.shard_collection(label_collection, "{'stops': 1}");
    } else if (choice < 3) {
      // A unique index makes it fail halfway.
      co_await client.session.run_command(
          database_name,
          fmt::sprintf("{'update': '%s', 'updates': [{'q': {}, 'u': {'$set': {'label': 8}}, "
                       "'multi': true}]}",
                       label_collection),
          CommandKind::unrepeated);
    } else if (choice < 8) {
      co_await client.administration.run_command(
          database_name,
          fmt::sprintf("{'createIndexes': '%s', 'indexes': [%s]}", label_collection, draw_index()));
    } else {
      co_await client.session.run_command(database_name, draw_write(),
                                          CommandKind::retryable_write);
    }
  }
}

std::string IndexWorkload::draw_write() {
  const std::string filter = select_key(random_.draw_between(0, key_count - 1)).filter;
  if (random_.draw_boolean(0.1)) {
    return fmt::sprintf("{'delete': '%s', 'deletes': [{'q': %s, 'limit': 1}]}", label_collection,
                        filter);
  }
  const std::int64_t value = random_.draw_between(0, 7);
  const std::vector<std::string> updates = {
      fmt::sprintf("{'$set': {'label': %d}}", value),
      fmt::sprintf("{'$set': {'label': %d, 'stops': [%d, 9]}}", value, value),
      fmt::sprintf("{'$addToSet': {'stops': %d}}", value), "{'$unset': {'label': 1, 'stops': 1}}",
      fmt::sprintf("{'$set': {'expiry': %s}}", value < 3 ? past_date : future_date)};
  return fmt::sprintf("{'update': '%s', 'updates': [{'q': %s, 'u': %s, 'upsert': true}]}",
                      label_collection, filter, random_.choose_element(updates));
}

std::string IndexWorkload::draw_index() {
  return random_.choose_value(
      {"{'key': {'depot': 1, 'label': 1}, 'name': 'unique_label', 'unique': true, "
       "'partialFilterExpression': {'label': {'$gte': 0}}}",
       "{'key': {'stops': 1, 'label': -1}, 'name': 'stops', 'sparse': true}",
       "{'key': {'expiry': 1}, 'name': 'expiry', 'expireAfterSeconds': 0}"});
}

Task<bool> check_indexes(Client& client, Recorder& recorder, Runtime& runtime,
                         std::string collection) {
  const ReadOptions options;
  const CursorResult indexes =
      co_await read_cursor(client.session, runtime, database_name,
                           fmt::sprintf("{'listIndexes': '%s'}", collection), options);
  for (const std::string& bytes : indexes.documents) {
    const DocumentView index(bytes);
    const DocumentView key_pattern = index.get("key").as_document();
    const std::string filter = format_index_filter(key_pattern);
    const CursorResult expected =
        co_await read_with_hint(client, runtime, collection, filter, "{'$natural': 1}");
    const std::uint64_t scan_time = client.session.get_operation_time();
    const CursorResult actual = co_await read_with_hint(
        client, runtime, collection, filter, fmt::format("'{}'", index.get("name").as_string()));
    const CursorResult repeated =
        co_await read_with_hint(client, runtime, collection, filter, "{'$natural': 1}");
    // A TTL index, or a write from before the faults ended, may still change the collection.
    if (!expected.is_complete || !actual.is_complete || repeated.documents != expected.documents ||
        (!index.get("expireAfterSeconds").is_missing() && has_expired_document(actual.documents))) {
      co_return false;
    }
    // Equal scans also result from two such writes that cancel out, but then the time has advanced.
    if (actual.documents != expected.documents && client.session.get_operation_time() > scan_time)
      co_return false;
    if (actual.documents != expected.documents ||
        (index.get("unique").is_truthy() && has_duplicate_key(actual.documents, key_pattern))) {
      recorder.add_violation(
          "index_content",
          fmt::format("index {} of {} finds {} documents, expected the {} of a scan and, if it is "
                      "unique, no duplicate key",
                      document::to_json(index), collection, actual.documents.size(),
                      expected.documents.size()));
    }
  }
  co_return indexes.is_complete || ErrorCode{indexes.error_code} == ErrorCode::namespace_not_found;
}

}  // namespace waybill::simulation
