#pragma once

#include <algorithm>
#include <array>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "checker/history.h"
#include "document/json.h"

// The parser of recorded histories, which have one JSON object per line. Each function that takes a
// `value` returns false if that value is invalid.
namespace waybill::checker {

inline constexpr std::array<std::string_view, 3> outcome_names = {"completed", "refused",
                                                                  "unknown"};

template <typename Integer>
bool parse_value(document::ValueView value, Integer& target) {
  const std::optional<std::int64_t> integer = value.to_exact_int64();
  target = static_cast<Integer>(integer.value_or(0));
  return integer.has_value();
}

inline bool parse_value(document::ValueView value, bool& target) {
  if (value.type() != document::BsonType::boolean) return false;
  target = value.as_boolean();
  return true;
}

inline bool parse_value(document::ValueView value, std::string& target) {
  if (!value.is_string()) return false;
  target = value.as_string();
  return true;
}

inline bool parse_microseconds(document::ValueView value, Duration& target) {
  std::int64_t microseconds = 0;
  const bool is_valid = parse_value(value, microseconds);
  target = microseconds * 1us;
  return is_valid;
}

template <typename Enum>
bool parse_enumerator(document::ValueView value, const auto& names, Enum& target) {
  if (!value.is_string()) return false;
  const auto position = std::ranges::find(names, value.as_string());
  target = static_cast<Enum>(position - names.begin());
  return position != names.end();
}

inline bool parse_events(document::ValueView value, std::vector<Event>& events) {
  if (!value.is_array()) return false;
  for (const document::Field& element : value.as_document()) {
    if (!parse_value(element.value, events.emplace_back())) return false;
  }
  return true;
}

template <typename Record>
using FieldParser = bool (*)(std::string_view name, document::ValueView value, Record& record);

template <typename Record>
Result<Record> parse_json_line(std::string_view line,
                               std::initializer_list<std::string_view> required_fields,
                               FieldParser<Record> parse_field) {
  ASSIGN_OR_RETURN(const std::string bytes, document::parse_json(line));
  const document::DocumentView fields(bytes);
  for (const std::string_view name : required_fields) {
    if (fields.get(name).is_missing()) {
      return make_error(ErrorCode::failed_to_parse, "field {} is missing", name);
    }
  }
  Record record;
  for (const document::Field& field : fields) {
    if (!parse_field(field.name, field.value, record)) {
      return make_error(ErrorCode::failed_to_parse, "field {} is unknown or has an invalid value",
                        field.name);
    }
  }
  return record;
}

// Skips empty lines. An error names the number of its line.
template <typename Record>
Result<std::vector<Record>> parse_json_lines(
    std::string_view text, std::initializer_list<std::string_view> required_fields,
    FieldParser<Record> parse_field) {
  std::vector<Record> records;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.empty()) continue;
    Result<Record> record = parse_json_line<Record>(line, required_fields, parse_field);
    if (!record.ok()) {
      return make_error(ErrorCode::failed_to_parse, "line {}: {}", line_number,
                        record.error().message);
    }
    records.push_back(*std::move(record));
  }
  return records;
}

}  // namespace waybill::checker
