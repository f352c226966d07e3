#include "router/protocol/stable_api.h"

#include <algorithm>
#include <array>

namespace waybill::router {
namespace {

constexpr ErrorCode api_strict_error_code{323};

constexpr auto stable_commands = std::to_array<std::string_view>({"find",
                                                                  "update",
                                                                  "insert",
                                                                  "delete",
                                                                  "findAndModify",
                                                                  "getMore",
                                                                  "killCursors",
                                                                  "aggregate",
                                                                  "count",
                                                                  "explain",
                                                                  "hello",
                                                                  "ping",
                                                                  "endSessions",
                                                                  "create",
                                                                  "refreshSessions",
                                                                  "drop",
                                                                  "listCollections",
                                                                  "listDatabases",
                                                                  "listIndexes",
                                                                  "createIndexes",
                                                                  "dropIndexes",
                                                                  "dropDatabase",
                                                                  "saslStart",
                                                                  "saslContinue",
                                                                  "collMod",
                                                                  "commitTransaction",
                                                                  "abortTransaction"});

// Pairs of a command and a field.
constexpr auto unstable_fields = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"find", "noCursorTimeout"},
    {"find", "oplogReplay"},
    {"aggregate", "explain"},
});

Error make_strict_error(std::string_view feature) {
  return make_error(api_strict_error_code, "apiStrict is true, but {} is not in API version 1",
                    feature);
}

}  // namespace

Status check_stable_api(const Command& command, const Request& request) {
  if (std::ranges::count(stable_commands, command.name) == 0) {
    return make_strict_error(fmt::format("the command {}", command.name));
  }
  for (const auto& [command_name, field] : unstable_fields) {
    if (command.name == command_name && !request.body.get(field).is_missing()) {
      return make_strict_error(fmt::format("{}.{}", command_name, field));
    }
  }
  if (command.name != "aggregate") return {};
  for (const std::string_view path : {"$currentOp", "$collStats.storageStats"}) {
    if (!request.body.get_path(fmt::format("pipeline.0.{}", path)).is_missing()) {
      return make_strict_error(path);
    }
  }
  return {};
}

}  // namespace waybill::router
