#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "query/arithmetic.h"
#include "query/expression/code_points.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

constexpr std::size_t not_found = std::string_view::npos;

// Returns the byte offset of the code point at `index`, or the size of `text`.
std::size_t find_code_point(std::string_view text, std::size_t index) {
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    if (!is_continuation_byte(text[offset]) && index-- == 0) return offset;
  }
  return text.size();
}

// Runs in linear time, unlike std::string_view::find.
std::size_t find_text(std::string_view text, std::string_view pattern, std::size_t start) {
  if (start > text.size()) return not_found;
  const void* match =
      memmem(text.data() + start, text.size() - start, pattern.data(), pattern.size());
  return match == nullptr ? not_found
                          : static_cast<std::size_t>(static_cast<const char*>(match) - text.data());
}

Result<Value> compute_concatenation(const Arguments& arguments) {
  std::string text;
  for (const ValueView value : arguments) {
    if (value.is_nullish()) return Value::make_null();
    if (!value.is_string()) return arguments.make_argument_error(16702, "strings", value);
    RETURN_IF_ERROR(check_value_size(text.append(value.as_string()).size()));
  }
  return Value::make_string(text);
}

template <void (*change_case)(std::string*)>
Result<Value> compute_case(const Arguments& arguments) {
  ASSIGN_OR_RETURN(std::string text, coerce_to_string(arguments[0]));
  change_case(&text);
  return Value::make_string(text);
}

Result<Value> compute_caseless_order(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string left, coerce_to_string(arguments[0]));
  ASSIGN_OR_RETURN(const std::string right, coerce_to_string(arguments[1]));
  const int order = absl::AsciiStrToUpper(left).compare(absl::AsciiStrToUpper(right));
  return Value::make_int32(std::clamp(order, -1, 1));
}

template <bool counts_bytes>
Result<Value> compute_length(const Arguments& arguments) {
  if (!arguments[0].is_string()) {
    return arguments.make_argument_error(counts_bytes ? 34473 : 34471, "a string", arguments[0]);
  }
  const std::string_view text = arguments[0].as_string();
  return Value::make_int32(counts_bytes ? static_cast<std::int32_t>(text.size())
                                        : count_code_points(text));
}

Result<Value> compute_byte_substring(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string text, coerce_to_string(arguments[0]));
  for (const std::size_t index : {1U, 2U}) {
    if (arguments[index].is_number()) continue;
    return arguments.make_argument_error(index == 1 ? 16034 : 16035, "a numeric index and length",
                                         arguments[index]);
  }
  // MongoDB treats a decimal outside the range of int64 as a negative number.
  const auto to_integer = [](ValueView number) {
    const std::optional<std::int64_t> integer = truncate_to_int64(number);
    if (number.type() != BsonType::decimal128) return integer;
    return std::optional(integer ? coerce_to_int64(number) : -1);
  };
  const std::optional<std::int64_t> start = to_integer(arguments[1]);
  const std::optional<std::int64_t> length = to_integer(arguments[2]);
  if (start.value_or(0) < 0)
    return arguments.make_argument_error(50752, "a non-negative index", arguments[1]);
  if (!start || !length)
    return arguments.make_argument_error(31109, "finite numbers", arguments[start ? 2 : 1]);
  const std::size_t offset = std::min(static_cast<std::size_t>(*start), text.size());
  const std::string result = text.substr(offset, static_cast<std::size_t>(*length));
  if (is_continuation_byte(text[offset]) || is_continuation_byte(text[offset + result.size()])) {
    return arguments.make_argument_error(is_continuation_byte(text[offset]) ? 28656 : 28657,
                                         "a range of whole UTF-8 characters", arguments[0]);
  }
  return Value::make_string(result);
}

Result<Value> compute_code_point_substring(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string text, coerce_to_string(arguments[0]));
  const std::optional<std::int32_t> start = to_exact_int32(arguments[1]);
  const std::optional<std::int32_t> length = to_exact_int32(arguments[2]);
  if (!start)
    return arguments.make_argument_error(arguments[1].is_number() ? 34451 : 34450, "an integer",
                                         arguments[1]);
  if (!length)
    return arguments.make_argument_error(arguments[2].is_number() ? 34453 : 34452, "an integer",
                                         arguments[2]);
  if (*length < 0)
    return arguments.make_argument_error(34454, "a non-negative length", arguments[2]);
  if (*start < 0) return arguments.make_argument_error(34455, "a non-negative index", arguments[1]);
  const std::string rest = text.substr(find_code_point(text, static_cast<std::size_t>(*start)));
  return Value::make_string(
      rest.substr(0, find_code_point(rest, static_cast<std::size_t>(*length))));
}

template <bool counts_bytes>
Result<Value> compute_index_of(const Arguments& arguments) {
  if (arguments[0].is_nullish()) return Value::make_null();
  for (const int index : {0, 1}) {
    const ValueView value = arguments[static_cast<std::size_t>(index)];
    if (!value.is_string())
      return arguments.make_argument_error((counts_bytes ? 40091 : 40093) + index, "strings",
                                           value);
  }
  ASSIGN_OR_RETURN(auto range, get_search_range(arguments));
  const std::string_view text = arguments[0].as_string();
  if (!counts_bytes) {
    const std::size_t end =
        std::min(range.second, static_cast<std::size_t>(count_code_points(text)));
    if (range.first >= end && !(range.first == 0 && text.empty())) return Value::make_int32(-1);
    range = {find_code_point(text, range.first), find_code_point(text, range.second)};
  }
  const std::string_view token = arguments[1].as_string();
  // A match of $indexOfBytes must end within the range, and one of $indexOfCP only start there.
  if (!counts_bytes && !token.empty()) range.second += token.size() - 1;
  const std::size_t offset = find_text(text.substr(0, range.second), token, range.first);
  if (offset == not_found) return Value::make_int32(-1);
  return Value::make_int32(counts_bytes ? static_cast<std::int32_t>(offset)
                                        : count_code_points(text.substr(0, offset)));
}

Result<Value> compute_split(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_string())
    return arguments.make_argument_error(40085, "a string", arguments[0]);
  if (!arguments[1].is_string())
    return arguments.make_argument_error(40086, "a string separator", arguments[1]);
  const std::string_view text = arguments[0].as_string();
  const std::string_view separator = arguments[1].as_string();
  if (separator.empty())
    return arguments.make_argument_error(40087, "a non-empty separator", arguments[1]);
  document::Builder parts = document::Builder::make_array();
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(find_text(text, separator, start), text.size());
    RETURN_IF_ERROR(
        check_value_size(parts.append_string("", text.substr(start, end - start)).size()));
    start = end + separator.size();
  }
  return Value::make_array(parts.finish());
}

template <bool trims_start, bool trims_end>
Result<Value> compute_trim(const Arguments& arguments) {
  using namespace std::string_view_literals;
  constexpr std::string_view whitespace =
      "\0 \t\n\v\f\r\u00A0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200A"sv;
  if (arguments[0].is_nullish()) return Value::make_null();
  if (!arguments[0].is_string())
    return arguments.make_argument_error(50699, "a string", arguments[0]);
  if (arguments.has_nullish()) return Value::make_null();
  if (arguments.is_given(1) && !arguments[1].is_string()) {
    return arguments.make_argument_error(50700, "a string as chars", arguments[1]);
  }
  std::set<std::string_view> trimmed;
  for (auto rest = arguments.is_given(1) ? arguments[1].as_string() : whitespace; !rest.empty();) {
    rest.remove_prefix(trimmed.insert(rest.substr(0, find_code_point(rest, 1))).first->size());
  }
  std::string_view text = arguments[0].as_string();
  while (trims_start && trimmed.contains(text.substr(0, find_code_point(text, 1)))) {
    text.remove_prefix(find_code_point(text, 1));
  }
  while (trims_end && !text.empty()) {
    std::size_t last = text.size() - 1;
    while (last > 0 && is_continuation_byte(text[last])) --last;
    if (!trimmed.contains(text.substr(last))) break;
    text = text.substr(0, last);
  }
  return Value::make_string(text);
}

template <bool replaces_all>
Result<Value> compute_replace(const Arguments& arguments) {
  int code = 51746;
  for (const ValueView value : arguments) {
    if (!value.is_string() && !value.is_nullish())
      return arguments.make_argument_error(code, "strings", value);
    --code;
  }
  if (arguments.has_nullish()) return Value::make_null();
  const std::string_view text = arguments[0].as_string();
  const std::string_view pattern = arguments[1].as_string();
  std::string result;
  std::size_t copied_size = 0;
  for (std::size_t match = find_text(text, pattern, 0); match != not_found;) {
    result.append(text.substr(copied_size, match - copied_size)).append(arguments[2].as_string());
    RETURN_IF_ERROR(check_value_size(result.size()));
    copied_size = match + pattern.size();
    std::size_t next = std::max(copied_size, match + 1);
    // An empty pattern matches between characters, not between their bytes.
    while (pattern.empty() && next < text.size() && is_continuation_byte(text[next])) ++next;
    match = replaces_all ? find_text(text, pattern, next) : not_found;
  }
  return Value::make_string(result.append(text.substr(copied_size)));
}

Result<Value> compute_binary_size(const Arguments& arguments) {
  const ValueView value = arguments[0];
  if (value.is_nullish()) return Value::make_null();
  if (value.is_string()) return Value::make_integer(std::ssize(value.as_string()));
  if (value.type() == BsonType::binary) return Value::make_integer(std::ssize(value.as_binary()));
  return arguments.make_argument_error(51276, "a string or binary data", value);
}

constexpr Parameters trim_parameters{{{"input", 50695}, {"chars"}}};
constexpr Parameters replace_parameters{
    {{"input", 51749}, {"find", 51748}, {"replacement", 51747}}};

constexpr auto operators = std::to_array<Operator>({
    define_operator("$concat", compute_concatenation, 0, Operator::any_count),
    define_operator("$toLower", compute_case<absl::AsciiStrToLower>, 1, 1),
    define_operator("$toUpper", compute_case<absl::AsciiStrToUpper>, 1, 1),
    define_operator("$strcasecmp", compute_caseless_order, 2, 2),
    define_operator("$strLenBytes", compute_length<true>, 1, 1),
    define_operator("$strLenCP", compute_length<false>, 1, 1),
    define_operator("$binarySize", compute_binary_size, 1, 1),
    define_operator("$substr", compute_byte_substring, 3, 3),
    define_operator("$substrBytes", compute_byte_substring, 3, 3),
    define_operator("$substrCP", compute_code_point_substring, 3, 3),
    define_operator("$indexOfBytes", compute_index_of<true>, 2, 4),
    define_operator("$indexOfCP", compute_index_of<false>, 2, 4),
    define_operator("$split", compute_split, 2, 2),
    define_named_operator("$trim", compute_trim<true, true>, trim_parameters, 50696, 50694),
    define_named_operator("$ltrim", compute_trim<true, false>, trim_parameters, 50696, 50694),
    define_named_operator("$rtrim", compute_trim<false, true>, trim_parameters, 50696, 50694),
    define_named_operator("$replaceOne", compute_replace<false>, replace_parameters, 51751, 51750),
    define_named_operator("$replaceAll", compute_replace<true>, replace_parameters, 51751, 51750),
});

}  // namespace

std::span<const Operator> get_string_operators() { return operators; }

}  // namespace waybill::query
