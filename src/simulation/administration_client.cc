#include "simulation/administration_client.h"

#include <fmt/printf.h>

#include "document/builder.h"
#include "document/json.h"
#include "simulation/read_client.h"

namespace waybill::simulation {

using document::DocumentView;

Task<CommandResult> AdministrationClient::shard_collection(std::string collection,
                                                           std::string shard_key) {
  return run_on_collection("shardCollection", std::move(collection), "'key': " + shard_key);
}

Task<CommandResult> AdministrationClient::split_range(std::string collection, std::string middle) {
  return run_on_collection("split", std::move(collection), "'middle': " + middle);
}

Task<CommandResult> AdministrationClient::split_at_median(std::string collection,
                                                          std::string bound) {
  return run_on_collection("split", std::move(collection), "'find': " + bound);
}

Task<CommandResult> AdministrationClient::merge_ranges(std::string collection, std::string min,
                                                       std::string max) {
  return run_on_collection("mergeChunks", std::move(collection),
                           fmt::format("'bounds': [{}, {}]", min, max));
}

Task<CommandResult> AdministrationClient::move_range(std::string collection, std::string min,
                                                     std::string shard) {
  return run_on_collection("moveRange", std::move(collection),
                           fmt::format("'min': {}, 'toShard': '{}'", min, shard));
}

Task<CommandResult> AdministrationClient::create_index(std::string collection, std::string field) {
  return run_command(
      database_name,
      fmt::sprintf("{'createIndexes': '%s', 'indexes': [{'key': {'%s': 1}, 'name': '%s_1'}]}",
                   collection, field, field));
}

Task<CommandResult> AdministrationClient::create_expiry_index(std::string collection) {
  return run_command(database_name,
                     fmt::sprintf("{'createIndexes': '%s', 'indexes': [{'key': {'expiry': 1}, "
                                  "'name': 'expiry', 'expireAfterSeconds': 0}]}",
                                  collection));
}

Task<CommandResult> AdministrationClient::drop_index(std::string collection, std::string field) {
  return run_command(database_name,
                     fmt::sprintf("{'dropIndexes': '%s', 'index': '%s_1'}", collection, field));
}

Task<CommandResult> AdministrationClient::run_command(std::string database, std::string json) {
  WAYBILL_LOG(runtime_, info, "administration_started", "session={} {}", session_.get_id(), json);
  CommandResult result = co_await session_.run_command(database, json, CommandKind::unrepeated);
  WAYBILL_LOG(runtime_, info, "administration_ended", "session={} {}", session_.get_id(),
              document::to_json(result.get_reply()));
  const ErrorCode code{result.error_code};
  if (code == ErrorCode::internal_error || is_internal_code(code)) {
    recorder_.add_violation("refuse_dont_guess",
                            fmt::format("{} failed with an internal error: {}", json,
                                        document::to_json(result.get_reply())));
  }
  co_return result;
}

Task<std::optional<CollectionLayout>> AdministrationClient::read_layout(std::string collection) {
  const ReadOptions options;
  const CursorResult collections =
      co_await read_cursor(session_, runtime_, "config",
                           fmt::sprintf("{'find': 'collections', 'filter': {'_id': '%s.%s'}}",
                                        database_name, collection),
                           options);
  if (collections.documents.empty()) co_return std::nullopt;
  const DocumentView description(collections.documents.front());
  const std::string filter =
      document::Builder().append_value("uuid", description.get("uuid")).finish();
  const CursorResult chunks =
      co_await read_cursor(session_, runtime_, "config",
                           fmt::sprintf("{'find': 'chunks', 'filter': %s, 'sort': {'min': 1}}",
                                        document::to_json(DocumentView(filter))),
                           options);
  if (!chunks.is_complete || chunks.documents.empty()) co_return std::nullopt;

  CollectionLayout layout;
  layout.shard_key = description.get("key").payload();
  for (const std::string& bytes : chunks.documents) {
    const DocumentView chunk(bytes);
    layout.ranges.push_back({document::to_json(chunk.get("min").as_document()),
                             document::to_json(chunk.get("max").as_document()),
                             std::string(chunk.get("shard").as_string())});
  }
  co_return layout;
}

Task<CommandResult> AdministrationClient::run_on_collection(const char* command,
                                                            std::string collection,
                                                            std::string arguments) {
  return run_command(
      "admin", fmt::sprintf("{'%s': '%s.%s', %s}", command, database_name, collection, arguments));
}

}  // namespace waybill::simulation
