#include "query/expression/code_points.h"
#include "query/expression/operator.h"
#include "query/regex.h"

namespace waybill::query {
namespace {

// The arguments are input, regex and options. Returns nullopt if the input or the regex is nullish.
Result<std::optional<Regex>> compile_arguments(const Arguments& arguments, bool finds_all) {
  const ValueView input = arguments[0];
  const ValueView regex = arguments[1];
  const ValueView options = arguments[2];
  if (!input.is_string() && !input.is_nullish())
    return arguments.make_argument_error(51104, "a string", input);
  const bool is_literal = regex.type() == BsonType::regex;
  if (!is_literal && !regex.is_string() && !regex.is_nullish()) {
    return arguments.make_argument_error(51105, "a string or a regex as regex", regex);
  }
  if (!options.is_string() && !options.is_nullish())
    return arguments.make_argument_error(51106, "string options", options);
  std::string_view letters = is_literal ? regex.get_regex_options() : "";
  if (options.is_string()) {
    if (!letters.empty())
      return arguments.make_argument_error(51107, "options in only one place", options);
    letters = options.as_string();
  }
  if (regex.is_nullish()) return std::nullopt;
  const std::string_view pattern = is_literal ? regex.get_regex_pattern() : regex.as_string();
  if (pattern.find('\0') != std::string_view::npos)
    return arguments.make_argument_error(51109, "a regex without null bytes", regex);
  if (letters.find('\0') != std::string_view::npos)
    return arguments.make_argument_error(51110, "options without null bytes", options);
  Result<Regex> compiled = Regex::compile(pattern, letters, finds_all);
  if (!compiled.ok()) {
    if (compiled.error().code == ErrorCode{51091}) compiled.error().code = ErrorCode{51111};
    return std::move(compiled).error();
  }
  if (input.is_nullish()) return std::nullopt;
  return *std::move(compiled);
}

Result<Value> compute_match(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::optional<Regex> regex, compile_arguments(arguments, false));
  if (!regex) return Value::make_boolean(false);
  ASSIGN_OR_RETURN(const bool is_match, regex->matches(arguments[0].as_string()));
  return Value::make_boolean(is_match);
}

// Appends the fields that describe a match whose first code point has `index`.
Status append_match(document::Builder& builder, const Regex::Groups& groups, std::int32_t index) {
  builder.append_string("match", groups.front().value_or("")).append_int32("idx", index);
  builder.begin_array("captures");
  for (const std::optional<std::string_view>& group : std::span(groups).subspan(1)) {
    RETURN_IF_ERROR(check_value_size(
        (group ? builder.append_string("", *group) : builder.append_null("")).size()));
  }
  return check_value_size(builder.end_nested().size());
}

Result<Value> compute_find(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::optional<Regex> regex, compile_arguments(arguments, false));
  if (!regex) return Value::make_null();
  const std::string_view text = arguments[0].as_string();
  ASSIGN_OR_RETURN(const Regex::Groups groups, regex->find(text));
  if (groups.empty()) return Value::make_null();
  document::Builder result;
  RETURN_IF_ERROR(append_match(
      result, groups, count_code_points({text.data(), groups.front().value_or(text).data()})));
  return Value::make_document(result.finish());
}

Result<Value> compute_find_all(const Arguments& arguments) {
  // Of the work limit, for the allocations and the result of one match.
  constexpr std::size_t steps_per_match = 16;
  ASSIGN_OR_RETURN(const std::optional<Regex> regex, compile_arguments(arguments, true));
  document::Builder results = document::Builder::make_array();
  if (!regex) return Value::make_array(results.finish());
  const std::string_view text = arguments[0].as_string();
  // The last match's position, in bytes and in code points.
  const char* position = text.data();
  std::int32_t index = 0;
  std::size_t offset = 0;
  do {
    ASSIGN_OR_RETURN(const Regex::Groups groups, regex->find(text, offset));
    if (groups.empty()) break;
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(steps_per_match + groups.size()));
    const std::string_view match = groups.front().value_or(text);
    index += count_code_points({std::min(position, match.data()), match.data()});
    position = match.data();
    RETURN_IF_ERROR(append_match(results.begin_document(""), groups, index));
    results.end_nested();
    const auto start = static_cast<std::size_t>(position - text.data());
    offset = std::max(offset + 1, start + std::max<std::size_t>(match.size(), 1));
    while (offset < text.size() && is_continuation_byte(text[offset])) ++offset;
  } while (offset < text.size());
  return Value::make_array(results.finish());
}

constexpr Operator define_regex_operator(std::string_view name,
                                         decltype(Operator::compute) compute) {
  return define_named_operator(name, compute, {{{"input", 31022}, {"regex", 31023}, {"options"}}},
                               51103, 31024);
}

constexpr auto operators = std::to_array<Operator>({
    define_regex_operator("$regexMatch", compute_match),
    define_regex_operator("$regexFind", compute_find),
    define_regex_operator("$regexFindAll", compute_find_all),
});

}  // namespace

std::span<const Operator> get_regex_operators() { return operators; }

}  // namespace waybill::query
