#include "checker/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace waybill::checker {
namespace {

constexpr Duration max_follower_lag = 5ms;

// Executes the operation on an explicit event list, where empty means absent, and fills in its
// full result.
Operation execute_operation(Operation operation, std::vector<Event>& events) {
  const std::vector<Event> old_events = events;
  const bool exists = !events.empty();
  if (operation.action == Action::remove) events.clear();
  if (operation.action == Action::upsert ||
      operation.action == (exists ? Action::append : Action::insert)) {
    events.push_back(operation.event);
  }
  operation.existed = exists;
  operation.document = {operation.is_adding_event() ? events : old_events};
  return operation;
}

bool must_precede(const Operation& first, const Operation& second) {
  if (first.outcome != Outcome::completed) return false;
  const Duration lag = second.is_follower_read ? max_follower_lag : 0ms;
  return first.end_time < second.start_time - lag;
}

// Tries every order of the operations, with none of the search's reductions.
bool has_valid_order(const History& remaining, const std::vector<Event>& events) {
  if (std::ranges::count(remaining, Outcome::completed, &Operation::outcome) == 0) return true;
  for (std::size_t index = 0; index < remaining.size(); ++index) {
    const Operation& operation = remaining[index];
    const auto blocks = [&](const Operation& other) { return must_precede(other, operation); };
    if (std::ranges::any_of(remaining, blocks)) continue;
    std::vector<Event> next_events = events;
    const Operation result = execute_operation(operation, next_events);
    if (operation.existed && operation.existed != result.existed) continue;
    if (operation.document && operation.document->events != result.document->events) continue;
    History rest = remaining;
    rest.erase(rest.begin() + static_cast<std::ptrdiff_t>(index));
    if (has_valid_order(rest, next_events)) return true;
  }
  return false;
}

// Takes results from a sequential execution but perturbs the times, which may invalidate them.
History generate_history(std::mt19937& generator) {
  const auto draw_below = [&](int bound) { return static_cast<int>(generator() % bound); };
  History history;
  std::vector<Event> events;
  for (int index = 1; index <= 8; ++index) {
    Operation operation = execute_operation(
        {.session = index, .action = static_cast<Action>(draw_below(5)), .event = index}, events);
    operation.start_time = (index + draw_below(10)) * 1ms;
    operation.end_time = operation.start_time + draw_below(5) * 1ms;
    operation.is_follower_read = operation.action == Action::read && draw_below(3) == 0;
    if (operation.document->events.empty() || draw_below(2) == 0) operation.document.reset();
    if (draw_below(5) == 0) operation.existed.reset();
    if (draw_below(4) == 0) {
      operation.outcome = Outcome::unknown;
      operation.existed.reset();
      operation.document.reset();
    }
    history.push_back(operation);
  }
  return history;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  std::mt19937 generator;
  constexpr int history_count = 20'000;
  int valid_count = 0;
  for (int index = 0; index < history_count; ++index) {
    const History history = generate_history(generator);
    std::vector<const Operation*> operations;
    for (const Operation& operation : history) operations.push_back(&operation);
    const bool is_valid = has_valid_order(history, {});
    ASSERT_EQ(find_unlinearizable_operation(operations, max_follower_lag) == nullptr, is_valid)
        << "history " << index;
    if (is_valid) ++valid_count;
  }
  EXPECT_GT(valid_count, history_count / 10);
  EXPECT_LT(valid_count, history_count * 9 / 10);
}

}  // namespace
}  // namespace waybill::checker
