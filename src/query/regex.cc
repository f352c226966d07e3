#include "query/regex.h"

#include <absl/strings/ascii.h>
#include <pcre2.h>

#include <algorithm>
#include <array>

#include "query/regex_cost.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

constexpr std::uint32_t max_heap_kibibytes = 16 * 1024;

template <typename T, void (*free_object)(T*)>
using Handle = std::unique_ptr<T, std::integral_constant<void (*)(T*), free_object>>;
// Not part of a program, because it keeps the memory of a match: up to max_heap_kibibytes.
using MatchData = Handle<pcre2_match_data, pcre2_match_data_free>;

std::string get_error_text(int error_code) {
  std::array<PCRE2_UCHAR, 160> text{};
  pcre2_get_error_message(error_code, text.data(), text.size());
  return reinterpret_cast<const char*>(text.data());
}

Result<std::uint32_t> parse_options(std::string_view options) {
  constexpr std::string_view letters = "imsxu";
  constexpr std::array<std::uint32_t, 5> letter_flags{PCRE2_CASELESS, PCRE2_MULTILINE, PCRE2_DOTALL,
                                                      PCRE2_EXTENDED, PCRE2_UTF};
  // PCRE2's own match limit restarts at each position of the subject; callouts count all steps.
  std::uint32_t flags = PCRE2_UTF | PCRE2_AUTO_CALLOUT;
  for (const char letter : options) {
    const std::size_t index = letters.find(letter);
    if (index == std::string_view::npos) {
      return make_error(ErrorCode{51108}, "invalid flag in regex options: {}", letter);
    }
    flags |= letter_flags[index];
  }
  return flags;
}

// True for the idiom that requires several words in any order: (?=.*a)(?=.*b), and perhaps .* after
// it. If that matches anywhere in a line, it matches at its start, but PCRE2 tries every position,
// which takes quadratic time.
bool has_only_unanchored_lookaheads(std::string_view pattern, std::uint32_t flags) {
  constexpr std::string_view opening = "(?=.*";
  if (!pattern.starts_with(opening) || (flags & PCRE2_EXTENDED) != 0) return false;
  while (pattern.starts_with(opening)) {
    const std::size_t end = pattern.find_first_of("()|", opening.size());
    if (end == std::string_view::npos || pattern[end] != ')') return false;
    pattern.remove_prefix(end + 1);
  }
  return pattern.empty() || pattern == ".*";
}

struct MatchBudget {
  std::int64_t remaining_steps = 0;
  std::size_t last_position = 0;
};

// Of the current thread's match, so that threads can share a Regex.
constinit thread_local MatchBudget match_budget;

// Runs before each item of the pattern. A repeat can pass many bytes between two calls, so the
// distance from the last call counts too.
int charge_step(pcre2_callout_block* block, void* /*argument*/) {
  constexpr std::size_t bytes_per_step = 16;
  MatchBudget& budget = match_budget;
  const std::size_t position = block->current_position;
  const std::size_t distance =
      position > budget.last_position ? position - budget.last_position : 0;
  budget.last_position = position;
  budget.remaining_steps -= static_cast<std::int64_t>(1 + distance / bytes_per_step);
  return budget.remaining_steps < 0 ? PCRE2_ERROR_MATCHLIMIT : 0;
}

// PCRE2 cannot interrupt a compilation, so its estimated cost is charged first.
Status charge_compilation(std::string_view pattern, std::string_view options) {
  constexpr std::int64_t steps_per_match_step = 3;
  const WorkBudget work_budget;
  const std::int64_t step_count = estimate_regex_compilation_steps(pattern, options);
  std::int64_t& remaining_steps = WorkBudget::get_remaining().regex_compilation_steps;
  remaining_steps -= step_count;
  if (WorkBudget::charge_attempt(step_count / steps_per_match_step) && remaining_steps > 0)
    return {};
  return make_error(ErrorCode::operation_failed,
                    "compiling the regular expressions exceeds the limit of {} steps; each code "
                    "point of a case-insensitive range takes one",
                    WorkBudget::max_regex_compilation_steps);
}

}  // namespace

struct Regex::Program {
  std::string pattern;
  std::string options;
  Handle<pcre2_code, pcre2_code_free> code;
  Handle<pcre2_match_context, pcre2_match_context_free> match_context;

  Result<bool> run_match(std::string_view subject, std::size_t offset,
                         pcre2_match_data& match_data) const;
};

Result<Regex> Regex::compile(std::string_view pattern, std::string_view options, bool finds_all) {
  if (pattern.size() > max_regex_pattern_bytes || pattern.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::bad_value,
                      "a regular expression cannot contain a null byte or exceed {} bytes",
                      max_regex_pattern_bytes);
  }
  ASSIGN_OR_RETURN(const std::uint32_t flags, parse_options(options));
  RETURN_IF_ERROR(charge_compilation(pattern, options));
  auto program = std::make_shared<Program>();
  program->pattern = pattern;
  program->options = options;
  int error_code = 0;
  PCRE2_SIZE error_offset = 0;
  const std::string source = fmt::format(
      "{}{}", !finds_all && has_only_unanchored_lookaheads(pattern, flags) ? R"((?<![^\n]))" : "",
      pattern);
  program->code.reset(pcre2_compile(reinterpret_cast<PCRE2_SPTR>(source.c_str()), source.size(),
                                    flags, &error_code, &error_offset, nullptr));
  if (!program->code) {
    return make_error(ErrorCode{51091}, "Regular expression is invalid: {}",
                      get_error_text(error_code));
  }
  program->match_context.reset(pcre2_match_context_create(nullptr));
  pcre2_set_heap_limit(program->match_context.get(), max_heap_kibibytes);
  pcre2_set_callout(program->match_context.get(), charge_step, nullptr);
  return Regex(std::move(program));
}

Result<Regex> Regex::compile_retained(std::string_view pattern, std::string_view options) {
  ASSIGN_OR_RETURN(Regex regex, compile(pattern, options));
  std::int64_t& remaining_bytes = WorkBudget::get_remaining().regex_bytes;
  remaining_bytes -= static_cast<std::int64_t>(regex.get_memory_bytes());
  if (remaining_bytes >= 0) return regex;
  return make_error(ErrorCode::exceeded_memory_limit,
                    "the compiled regular expressions of a query exceed {} bytes",
                    WorkBudget::max_regex_bytes);
}

Result<bool> Regex::Program::run_match(std::string_view subject, std::size_t offset,
                                       pcre2_match_data& match_data) const {
  const WorkBudget work_budget;
  std::int64_t& remaining_steps = WorkBudget::get_remaining().regex_steps;
  match_budget = {.remaining_steps = remaining_steps, .last_position = offset};
  // Validating the rest of the subject for each match would take quadratic time.
  const int result =
      pcre2_match(code.get(), reinterpret_cast<PCRE2_SPTR>(subject.data()), subject.size(), offset,
                  offset > 0 ? PCRE2_NO_UTF_CHECK : 0, &match_data, match_context.get());
  remaining_steps = match_budget.remaining_steps;
  if (result >= 0) return true;
  if (result >= PCRE2_ERROR_UTF8_ERR21) return false;
  return make_error(ErrorCode{51156},
                    "regular expression /{}/ exceeded its work limit on a string of {} bytes: {}",
                    pattern, subject.size(), get_error_text(result));
}

Result<bool> Regex::matches(std::string_view subject) const {
  // Its frames take longer to allocate than a short match takes, and a long one can grow them.
  constexpr std::int64_t max_reusing_steps = 256;
  thread_local MatchData match_data;
  if (!match_data) match_data.reset(pcre2_match_data_create(1, nullptr));
  const WorkBudget work_budget;
  const std::int64_t initial_steps = WorkBudget::get_remaining().regex_steps;
  Result<bool> is_match = program_->run_match(subject, 0, *match_data);
  if (initial_steps - match_budget.remaining_steps > max_reusing_steps) match_data.reset();
  return is_match;
}

Result<Regex::Groups> Regex::find(std::string_view subject, std::size_t offset) const {
  const MatchData match_data(pcre2_match_data_create_from_pattern(program_->code.get(), nullptr));
  ASSIGN_OR_RETURN(const bool is_match, program_->run_match(subject, offset, *match_data));
  Groups groups(is_match ? pcre2_get_ovector_count(match_data.get()) : 0);
  const PCRE2_SIZE* bounds = pcre2_get_ovector_pointer(match_data.get());
  for (std::optional<std::string_view>& group : groups) {
    if (bounds[0] != PCRE2_UNSET) group = subject.substr(bounds[0], bounds[1] - bounds[0]);
    bounds += 2;
  }
  return groups;
}

std::size_t Regex::get_memory_bytes() const {
  std::size_t code_bytes = 0;
  pcre2_pattern_info(program_->code.get(), PCRE2_INFO_SIZE, &code_bytes);
  return sizeof(Program) + program_->pattern.size() + code_bytes;
}

std::string_view Regex::get_pattern() const { return program_->pattern; }
std::string_view Regex::get_options() const { return program_->options; }

std::optional<std::string> get_regex_prefix(std::string_view pattern, std::string_view options,
                                            bool reads_escapes) {
  if (!pattern.starts_with('^') || options.find_first_not_of("su") != std::string_view::npos ||
      pattern.find('|') != std::string_view::npos) {
    return std::nullopt;
  }
  std::string prefix;
  std::string_view rest = pattern.substr(1);
  while (true) {
    const std::size_t literal_size = std::min(rest.find_first_of("\\^$.[()?*+{"), rest.size());
    prefix += rest.substr(0, literal_size);
    rest.remove_prefix(literal_size);
    if (!reads_escapes || rest.size() < 2 || rest[0] != '\\' || !absl::ascii_ispunct(rest[1]))
      break;
    prefix += rest[1];
    rest.remove_prefix(2);
  }
  // A quantifier can make the last character optional, also after an empty \Q\E or (?#comment).
  if (rest.find_first_of("?*{") == 0 || rest.starts_with("\\Q") || rest.starts_with("\\E") ||
      rest.starts_with("(?#")) {
    while (!prefix.empty() && (prefix.back() & 0xC0) == 0x80) prefix.pop_back();
    if (!prefix.empty()) prefix.pop_back();
  }
  if (prefix.empty()) return std::nullopt;
  return prefix;
}

}  // namespace waybill::query
