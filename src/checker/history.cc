#include "checker/history.h"

#include <fmt/format.h>

#include <array>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "checker/json_lines.h"

namespace waybill::checker {
namespace {

using document::ValueView;

constexpr std::array<std::string_view, 7> action_names = {"insert", "append", "upsert", "remove",
                                                          "read",   "miss",   "drop"};

DocumentState& get_document(Operation& operation) {
  return operation.document ? *operation.document : operation.document.emplace();
}

bool parse_field(std::string_view name, ValueView value, Operation& operation) {
  if (name == "session") return parse_value(value, operation.session);
  if (name == "collection") return parse_value(value, operation.collection);
  if (name == "key") return parse_value(value, operation.key);
  if (name == "action") return parse_enumerator(value, action_names, operation.action);
  if (name == "event") return parse_value(value, operation.event);
  if (name == "start_us") return parse_microseconds(value, operation.start_time);
  if (name == "end_us") return parse_microseconds(value, operation.end_time);
  if (name == "outcome") return parse_enumerator(value, outcome_names, operation.outcome);
  if (name == "error_code") return parse_value(value, operation.error_code);
  if (name == "existed") return parse_value(value, operation.existed.emplace());
  if (name == "events") return parse_events(value, get_document(operation).events);
  if (name == "event_count") return parse_value(value, get_document(operation).event_count);
  if (name == "copy_count") return parse_value(value, operation.copy_count);
  if (name == "follower") return parse_value(value, operation.is_follower_read);
  if (name == "multi") return parse_value(value, operation.is_multi_document);
  return false;
}

}  // namespace

std::string format_operation(const Operation& operation) {
  std::string line = fmt::format(
      R"({{"start_us":{},"end_us":{},"session":{},"collection":{},"key":{},"action":"{}")"
      R"(,"outcome":"{}")",
      to_microseconds(operation.start_time), to_microseconds(operation.end_time), operation.session,
      quote_json(operation.collection), operation.key,
      action_names[to_underlying(operation.action)],
      outcome_names[to_underlying(operation.outcome)]);
  if (operation.event != 0) line += fmt::format(R"(,"event":{})", operation.event);
  if (operation.error_code != 0) line += fmt::format(R"(,"error_code":{})", operation.error_code);
  if (operation.existed) line += fmt::format(R"(,"existed":{})", *operation.existed);
  if (operation.is_follower_read) line += R"(,"follower":true)";
  if (operation.is_multi_document) line += R"(,"multi":true)";
  if (operation.copy_count != 1) line += fmt::format(R"(,"copy_count":{})", operation.copy_count);
  if (operation.document) {
    line += fmt::format(R"(,"event_count":{},"events":[{}])", operation.document->event_count,
                        fmt::join(operation.document->events, ","));
  }
  return line + "}";
}

Result<History> parse_history(std::string_view text) {
  return parse_json_lines<Operation>(
      text, {"collection", "action", "start_us", "end_us", "outcome"}, parse_field);
}

}  // namespace waybill::checker
