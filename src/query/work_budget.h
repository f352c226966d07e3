#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "document/bson.h"
#include "document/path.h"

namespace waybill::query {

// Limits the work of all predicates, expressions and regular expressions that the current thread
// evaluates while the outermost WorkBudget lives: for one document, or for one compilation.
// Reaching a limit takes about max_duration.
class WorkBudget {
 public:
  // An expression takes one step for each operator, each iteration of $map and its kind, and each
  // bytes_per_step of the values that an operator receives and returns.
  static constexpr std::int64_t max_expression_steps = 1'000'000;
  static constexpr std::size_t bytes_per_step = 256;
  static constexpr std::int64_t max_regex_steps = 20'000'000;

  // Each test of a value by a filter's predicate is one step, and so is each field with a short
  // name that a filter, a projection or an update operator passes in search of another.
  static constexpr std::int64_t max_match_steps = 10'000'000;

  // Of the compiled regular expressions that the filters of one compilation retain.
  static constexpr std::int64_t max_regex_bytes = 64 << 20;

  // Of all compilations of regular expressions, which take about a second to reach it.
  static constexpr std::int64_t max_regex_compilation_steps = 250'000'000;

  static constexpr std::chrono::milliseconds max_duration{150};

  struct Steps {
    std::int64_t expression_steps = max_expression_steps;
    std::int64_t regex_steps = max_regex_steps;
    std::int64_t match_steps = max_match_steps;
    std::int64_t regex_bytes = max_regex_bytes;
    std::int64_t regex_compilation_steps = max_regex_compilation_steps;
  };

  // While it lives, the thread's work has a budget of its own, without a limit on the compilation
  // of regular expressions. For stored definitions, which were checked when they were accepted.
  class Exemption {
   public:
    Exemption()
        : outer_steps_(std::exchange(remaining_, {.regex_compilation_steps = INT64_MAX})),
          was_attempt_(std::exchange(is_attempt_, false)) {
      ++depth_;
    }
    Exemption(const Exemption&) = delete;
    Exemption& operator=(const Exemption&) = delete;
    ~Exemption() {
      --depth_;
      remaining_ = outer_steps_;
      is_attempt_ = was_attempt_;
    }

   private:
    Steps outer_steps_;
    bool was_attempt_;
  };

  WorkBudget() {
    if (depth_++ == 0) remaining_ = {};
  }
  // The part of the limits that takes about `duration`, for an attempt on the loop thread. If
  // is_exhausted() afterwards, discard the result and repeat the work in the background.
  explicit WorkBudget(std::chrono::nanoseconds duration) : WorkBudget() {
    is_attempt_ = true;
    const std::int64_t divisor = max_duration / duration;
    remaining_ = {max_expression_steps / divisor, max_regex_steps / divisor,
                  max_match_steps / divisor, max_regex_bytes / divisor};
  }
  WorkBudget(const WorkBudget&) = delete;
  WorkBudget& operator=(const WorkBudget&) = delete;
  ~WorkBudget() {
    if (--depth_ == 0) is_attempt_ = false;
  }

  // Requires a live WorkBudget. A negative count means that the limit is exceeded.
  static Steps& get_remaining() { return remaining_; }
  static bool is_exhausted() {
    return remaining_.expression_steps <= 0 || remaining_.regex_steps <= 0 ||
           remaining_.match_steps <= 0 || remaining_.regex_bytes <= 0 ||
           remaining_.regex_compilation_steps <= 0;
  }
  // For work that has no limit, but may not run on the loop thread. Returns false if an attempt's
  // budget is exhausted; the caller may then skip the work, since its result is discarded.
  static bool charge_attempt(std::size_t step_count) {
    if (!is_attempt_) return true;
    remaining_.match_steps -= static_cast<std::int64_t>(step_count);
    return !is_exhausted();
  }
  static void charge_bytes(std::size_t byte_count) {
    remaining_.expression_steps -= static_cast<std::int64_t>(byte_count / bytes_per_step);
  }

  // Returns document.get(name), and charges match steps for the search.
  static document::ValueView find_field(document::DocumentView document, std::string_view name) {
    std::size_t search_cost = 0;
    const document::ValueView value = document.get(name, search_cost);
    remaining_.match_steps -= static_cast<std::int64_t>(search_cost / search_cost_per_match_step);
    return value;
  }
  // The same for document::find_first_component.
  static document::PathStep find_first_component(document::DocumentView document,
                                                 std::string_view path) {
    std::size_t search_cost = 0;
    const document::PathStep step = document::find_first_component(document, path, search_cost);
    remaining_.match_steps -= static_cast<std::int64_t>(search_cost / search_cost_per_match_step);
    return step;
  }
  // Fails if these or earlier match steps exceed the limit.
  static Status charge_match_steps(std::size_t step_count) {
    remaining_.match_steps -= static_cast<std::int64_t>(step_count);
    if (remaining_.match_steps >= 0) [[likely]]
      return {};
    return make_match_limit_error();
  }

 private:
  static constexpr std::size_t search_cost_per_match_step = 16;

  static Error make_match_limit_error();

  static inline constinit thread_local std::size_t depth_ = 0;
  static inline constinit thread_local bool is_attempt_ = false;
  static inline constinit thread_local Steps remaining_{0, 0, 0, 0, 0};
};

}  // namespace waybill::query
