#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace waybill::query {

inline constexpr std::size_t max_regex_pattern_bytes = 32764;

// A compiled PCRE2 pattern whose steps are charged to the WorkBudget. Copies share the compiled
// form, which any thread may use.
class Regex {
 public:
  // `options` holds letters of "imsux".
  // With `finds_all`, `find` may be called with an offset.
  static Result<Regex> compile(std::string_view pattern, std::string_view options,
                               bool finds_all = false);
  // For a filter, which keeps the result. Charges its memory to the live WorkBudget.
  static Result<Regex> compile_retained(std::string_view pattern, std::string_view options);

  // A subject that is not UTF-8 does not match. Fails if the work limit is exceeded.
  Result<bool> matches(std::string_view subject) const;
  // The whole match, then each group, which is absent if it took no part. Empty without a match.
  using Groups = std::vector<std::optional<std::string_view>>;
  // Returns the first match from `offset` on. An offset other than 0 requires an earlier match in
  // `subject`, and must not be inside a character.
  Result<Groups> find(std::string_view subject, std::size_t offset = 0) const;

  std::size_t get_memory_bytes() const;
  std::string_view get_pattern() const;
  std::string_view get_options() const;

 private:
  struct Program;

  explicit Regex(std::shared_ptr<Program> program) : program_(std::move(program)) {}

  std::shared_ptr<Program> program_;
};

// Returns a non-empty string with which every match of an anchored pattern starts, if there is one.
// Without `reads_escapes`, it ends at the first backslash.
std::optional<std::string> get_regex_prefix(std::string_view pattern, std::string_view options,
                                            bool reads_escapes = true);

}  // namespace waybill::query
