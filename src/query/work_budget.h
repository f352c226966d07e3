#pragma once

#include <cstddef>
#include <cstdint>

namespace waybill::query {

// Limits the work of all predicates, expressions and regular expressions that the current thread
// evaluates while the outermost WorkBudget lives: for one document, or for one compilation. A write
// evaluates on the loop thread, so the limits must take far less than an election timeout.
class WorkBudget {
 public:
  // An expression takes one step for each operator, each iteration of $map and its kind, and each
  // bytes_per_step of the values that an operator receives and returns.
  static constexpr std::int64_t max_expression_steps = 1'000'000;
  static constexpr std::size_t bytes_per_step = 256;
  static constexpr std::int64_t max_regex_steps = 20'000'000;

  // Each test of a value by a filter's predicate is one step.
  static constexpr std::int64_t max_match_steps = 10'000'000;

  struct Steps {
    std::int64_t expression_steps = max_expression_steps;
    std::int64_t regex_steps = max_regex_steps;
    std::int64_t match_steps = max_match_steps;
  };

  WorkBudget() {
    if (depth_++ == 0) remaining_ = {};
  }
  WorkBudget(const WorkBudget&) = delete;
  WorkBudget& operator=(const WorkBudget&) = delete;
  ~WorkBudget() { --depth_; }

  // Requires a live WorkBudget. A negative count means that the limit is exceeded.
  static Steps& get_remaining() { return remaining_; }
  static void charge_bytes(std::size_t byte_count) {
    remaining_.expression_steps -= static_cast<std::int64_t>(byte_count / bytes_per_step);
  }

 private:
  static inline constinit thread_local std::size_t depth_ = 0;
  static inline constinit thread_local Steps remaining_{0, 0, 0};
};

}  // namespace waybill::query
