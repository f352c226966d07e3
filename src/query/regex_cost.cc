#include "query/regex_cost.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <optional>

namespace waybill::query {
namespace {

constexpr std::int64_t max_code_point = 0x10FFFF;
// The largest value of an escape without braces, which is \777.
constexpr std::int64_t max_short_escape = 0777;

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Consumes one character or escape of the non-empty `text`. Returns nullopt for an escape whose
// value is at most max_short_escape.
std::optional<std::int64_t> consume_code_point(std::string_view& text) {
  const bool is_octal = consume_prefix(text, "\\o{");
  if (is_octal || consume_prefix(text, "\\x{") || consume_prefix(text, "\\N{U+")) {
    std::uint32_t value = 0;
    const char* const end = text.data() + text.size();
    text = {std::from_chars(text.data(), end, value, is_octal ? 8 : 16).ptr, end};
    consume_prefix(text, "}");
    return std::min<std::int64_t>(value, max_code_point);
  }
  const bool is_escaped = text.size() > 1 && consume_prefix(text, "\\");
  const auto first_byte = static_cast<std::uint8_t>(text.front());
  const std::size_t length = std::clamp<std::size_t>(std::countl_one(first_byte), 1, 4);
  std::int64_t value = length == 1 ? first_byte : first_byte & (0x7F >> length);
  for (const char byte : text.substr(1, length - 1)) value = value << 6 | (byte & 0x3F);
  text.remove_prefix(std::min(length, text.size()));
  if (is_escaped && length == 1) return std::nullopt;
  return value;
}

// `text` follows the hyphen of a range.
std::int64_t find_range_end(std::string_view text) {
  while (consume_prefix(text, "\\E") || consume_prefix(text, "\\Q") || consume_prefix(text, " ") ||
         consume_prefix(text, "\t")) {
  }
  return text.empty() ? 0 : consume_code_point(text).value_or(max_short_escape);
}

bool has_caseless_group(std::string_view pattern) {
  for (std::size_t start = 0; (start = pattern.find("(?", start)) != std::string_view::npos;) {
    for (start += 2; start < pattern.size(); ++start) {
      if (pattern[start] == 'i') return true;
      if (pattern[start] != '^' && !absl::ascii_isalpha(pattern[start])) break;
    }
  }
  return false;
}

// Takes every hyphen after the first bracket for a range.
std::int64_t sum_range_widths(std::string_view pattern) {
  // These two change the meaning of a later backslash, and so hide where a range starts.
  const bool has_quoting = pattern.find("\\Q") != std::string_view::npos ||
                           pattern.find("\\c") != std::string_view::npos;
  pattern.remove_prefix(std::min(pattern.find('['), pattern.size()));
  std::int64_t width_sum = 0;
  for (std::int64_t previous = 0; !pattern.empty();) {
    const bool is_hyphen = pattern.starts_with('-') || (has_quoting && pattern.starts_with("\\-"));
    const std::int64_t current = consume_code_point(pattern).value_or(0);
    if (is_hyphen) width_sum += std::max<std::int64_t>(0, find_range_end(pattern) - previous);
    previous = has_quoting ? 0 : current;
  }
  return width_sum;
}

}  // namespace

std::int64_t estimate_regex_compilation_steps(std::string_view pattern, std::string_view options) {
  constexpr std::int64_t steps_per_byte = 16;
  // PCRE2 compares each repeat with the items that can follow it, and searches the pattern for each
  // reference to a group.
  constexpr std::int64_t searched_bytes_per_step = 6;
  const std::int64_t search_count = std::ranges::count_if(pattern, [](char character) {
    return std::string_view("?*+{(").find(character) != std::string_view::npos;
  });
  std::int64_t step_count =
      std::ssize(pattern) * (steps_per_byte + search_count / searched_bytes_per_step);
  // It also looks up the other case of every code point of a range.
  if (options.find('i') != std::string_view::npos || has_caseless_group(pattern))
    step_count += sum_range_widths(pattern);
  return step_count;
}

}  // namespace waybill::query
