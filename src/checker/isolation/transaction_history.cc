#include "checker/isolation/transaction_history.h"

#include <fmt/format.h>

#include "base/identifiers.h"
#include "checker/json_lines.h"

namespace waybill::checker {
namespace {

using document::ValueView;

constexpr std::size_t max_formatted_event_count = 8;
constexpr std::size_t max_formatted_step_count = 16;

bool parse_step(ValueView value, Step& step) {
  if (value.type() != document::BsonType::document) return false;
  const document::DocumentView fields = value.as_document();
  const ValueView read = fields.get("read");
  const ValueView append = fields.get("append");
  if (!parse_value(fields.get("key"), step.key)) return false;
  if (append.is_missing()) return parse_events(read, step.read_events);
  return read.is_missing() && parse_value(append, step.appended_event.emplace());
}

bool parse_steps(ValueView value, std::vector<Step>& steps) {
  if (!value.is_array()) return false;
  for (const document::Field& element : value.as_document()) {
    if (!parse_step(element.value, steps.emplace_back())) return false;
  }
  return true;
}

bool parse_field(std::string_view name, ValueView value, Transaction& transaction) {
  if (name == "start_us") return parse_microseconds(value, transaction.start_time);
  if (name == "end_us") return parse_microseconds(value, transaction.end_time);
  if (name == "outcome") return parse_enumerator(value, outcome_names, transaction.outcome);
  if (name == "single_document") return parse_value(value, transaction.is_single_document);
  if (name == "steps") return parse_steps(value, transaction.steps);
  return false;
}

}  // namespace

Result<TransactionHistory> parse_transaction_history(std::string_view text) {
  return parse_json_lines<Transaction>(text, {"start_us", "end_us", "outcome", "steps"},
                                       parse_field);
}

std::string format_events(std::span<const Event> events) {
  if (events.size() <= max_formatted_event_count)
    return fmt::format("[{}]", fmt::join(events, ", "));
  return fmt::format("[({} more), {}]", events.size() - max_formatted_event_count,
                     fmt::join(events.last(max_formatted_event_count), ", "));
}

std::string format_transaction(const TransactionHistory& history, TransactionIndex index) {
  const Transaction& transaction = history[index];
  std::string line = fmt::format(
      "T{} ({} {}, {}..{} us):", index, outcome_names[to_underlying(transaction.outcome)],
      transaction.is_single_document ? "single-document operation" : "transaction",
      to_microseconds(transaction.start_time), to_microseconds(transaction.end_time));
  std::size_t formatted_count = 0;
  for (const Step& step : transaction.steps) {
    if (formatted_count++ == max_formatted_step_count) return line + " ...";
    line += step.appended_event
                ? fmt::format(" append({}, {})", step.key, *step.appended_event)
                : fmt::format(" read({}) = {}", step.key, format_events(step.read_events));
  }
  return line;
}

}  // namespace waybill::checker
