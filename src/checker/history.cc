#include "checker/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "document/json.h"

namespace waybill::checker {
namespace {

using document::ValueView;

constexpr std::array<std::string_view, 7> action_names = {"insert", "append", "upsert", "remove",
                                                          "read",   "miss",   "drop"};
constexpr std::array<std::string_view, 3> outcome_names = {"completed", "refused", "unknown"};

template <typename Integer>
bool parse_value(ValueView value, Integer& target) {
  const std::optional<std::int64_t> integer = value.to_exact_int64();
  target = static_cast<Integer>(integer.value_or(0));
  return integer.has_value();
}

bool parse_value(ValueView value, bool& target) {
  if (value.type() != document::BsonType::boolean) return false;
  target = value.as_boolean();
  return true;
}

bool parse_value(ValueView value, std::string& target) {
  if (!value.is_string()) return false;
  target = value.as_string();
  return true;
}

bool parse_microseconds(ValueView value, Duration& target) {
  std::int64_t microseconds = 0;
  const bool is_valid = parse_value(value, microseconds);
  target = microseconds * 1us;
  return is_valid;
}

template <typename Enum>
bool parse_enumerator(ValueView value, const auto& names, Enum& target) {
  if (!value.is_string()) return false;
  const auto position = std::ranges::find(names, value.as_string());
  target = static_cast<Enum>(position - names.begin());
  return position != names.end();
}

bool parse_events(ValueView value, std::vector<Event>& events) {
  if (!value.is_array()) return false;
  for (const document::Field& element : value.as_document()) {
    if (!parse_value(element.value, events.emplace_back())) return false;
  }
  return true;
}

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

Result<Operation> parse_operation(std::string_view line) {
  ASSIGN_OR_RETURN(const std::string bytes, document::parse_json(line));
  const document::DocumentView fields(bytes);
  for (const std::string_view name : {"collection", "action", "start_us", "end_us", "outcome"}) {
    if (fields.get(name).is_missing()) {
      return make_error(ErrorCode::failed_to_parse, "field {} is missing", name);
    }
  }
  Operation operation;
  for (const document::Field& field : fields) {
    if (!parse_field(field.name, field.value, operation)) {
      return make_error(ErrorCode::failed_to_parse, "field {} is unknown or has an invalid value",
                        field.name);
    }
  }
  return operation;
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
  History history;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.empty()) continue;
    Result<Operation> operation = parse_operation(line);
    if (!operation.ok()) {
      return make_error(ErrorCode::failed_to_parse, "line {}: {}", line_number,
                        operation.error().message);
    }
    history.push_back(*std::move(operation));
  }
  return history;
}

}  // namespace waybill::checker
