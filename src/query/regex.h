#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::query {

inline constexpr std::size_t max_regex_pattern_bytes = 32764;

// A compiled PCRE2 pattern whose steps are charged to the WorkBudget. Copies share the compiled
// form.
class Regex {
 public:
  // `options` holds letters of "imsux".
  static Result<Regex> compile(std::string_view pattern, std::string_view options);

  // A subject that is not UTF-8 does not match. Fails if the work limit is exceeded.
  Result<bool> matches(std::string_view subject) const;

  std::size_t get_memory_bytes() const;
  std::string_view get_pattern() const;
  std::string_view get_options() const;

 private:
  struct Program;

  explicit Regex(std::shared_ptr<Program> program) : program_(std::move(program)) {}

  std::shared_ptr<Program> program_;
};

// Returns a non-empty string with which every match of an anchored pattern starts, if there is one.
std::optional<std::string> get_regex_prefix(std::string_view pattern, std::string_view options);

}  // namespace waybill::query
