#include "checker/linearizability.h"

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <unordered_set>

#include "checker/document_model.h"

namespace waybill::checker {
namespace {

using State = DocumentModel::State;

struct Step {
  const Operation* operation = nullptr;
  Duration earliest_time{};
  // Must be linearized before this step.
  const Step* predecessor = nullptr;
  // The hash of a set of steps is the exclusive or of these.
  std::uint64_t hash = 0;
  bool is_linearized = false;
};

// True if the operation changes the document in no state that its result allows.
bool is_read_only(const Operation& operation) {
  if (operation.action == Action::read || operation.action == Action::miss) return true;
  if (operation.action == Action::upsert) return false;
  return operation.existed == (operation.action == Action::insert);
}

class Search {
 public:
  Search(std::span<const Operation* const> operations, Duration max_follower_lag)
      : model_(operations) {
    std::mt19937_64 hash_generator;
    std::map<std::int64_t, const Step*> last_step_by_session;
    for (const Operation* operation : operations) {
      Step& step = steps_.emplace_back(Step{operation, operation->start_time});
      step.hash = hash_generator();
      if (operation->outcome != Outcome::completed) continue;
      const Step* previous_step = std::exchange(last_step_by_session[operation->session], &step);
      if (operation->is_follower_read) {
        step.earliest_time -= max_follower_lag + operation->lag_allowance;
        step.predecessor = previous_step;
      }
    }
    classify_steps();
  }

  const Operation* find_violation() {
    // An explicit stack, because the depth is the number of operations.
    std::vector<Frame> stack = {make_frame(nullptr, DocumentModel::absent, 0, 0)};
    while (!stack.empty()) {
      Frame& frame = stack.back();
      if (frame.first_index == required_steps_.size()) return nullptr;
      if (frame.moves.empty()) {
        if (frame.step != nullptr) frame.step->is_linearized = false;
        stack.pop_back();
        continue;
      }
      const auto [step, state] = frame.moves.back();
      frame.moves.pop_back();
      const std::uint64_t hash = frame.hash ^ step->hash;
      if (!visited_.insert(hash + state * 0x9e3779b97f4a7c15).second) continue;
      step->is_linearized = true;
      stack.push_back(make_frame(step, state, hash, frame.first_index));
    }
    return furthest_operation_;
  }

 private:
  struct Move {
    Step* step;
    State next_state;
  };
  struct Frame {
    Step* step;
    std::uint64_t hash;
    // Every required step before this index is linearized.
    std::size_t first_index;
    // Tried from the back.
    std::vector<Move> moves;
  };

  void classify_steps() {
    std::vector<Step*> sorted_steps;
    sorted_steps.reserve(steps_.size());
    for (Step& step : steps_) sorted_steps.push_back(&step);
    std::ranges::stable_sort(sorted_steps, {}, &Step::earliest_time);
    for (Step* step : sorted_steps) {
      const Operation& operation = *step->operation;
      if (operation.outcome == Outcome::completed) {
        required_steps_.push_back(step);
      } else if (operation.outcome == Outcome::refused || is_read_only(operation)) {
        continue;
      } else if (!operation.is_adding_event()) {
        optional_removals_.push_back(step);
      } else if (model_.is_observed(operation.event)) {
        optional_observed_writes_.push_back(step);
      } else if (operation.action != Action::append) {
        optional_creations_.push_back(step);
      }
    }
  }

  Frame make_frame(Step* last_step, State state, std::uint64_t hash, std::size_t first_index) {
    while (first_index < required_steps_.size() && required_steps_[first_index]->is_linearized) {
      ++first_index;
    }
    return {last_step, hash, first_index, list_moves(state, first_index)};
  }

  // Returns the required steps that may come next. The first is the one that ends earliest.
  std::vector<Step*> list_candidates(std::size_t first_index) const {
    std::vector<Step*> candidates;
    Duration deadline = Duration::max();
    for (Step* step : std::span(required_steps_).subspan(first_index)) {
      if (step->earliest_time > deadline) break;
      if (step->is_linearized) continue;
      deadline = std::min(deadline, step->operation->end_time);
      candidates.push_back(step);
    }
    std::ranges::stable_sort(candidates, {}, [](Step* step) { return step->operation->end_time; });
    return candidates;
  }

  std::vector<Move> list_moves(State state, std::size_t first_index) {
    const std::vector<Step*> candidates = list_candidates(first_index);
    if (candidates.empty()) return {};
    const Operation* urgent_operation = candidates.front()->operation;
    if (!furthest_operation_ || furthest_operation_->end_time < urgent_operation->end_time) {
      furthest_operation_ = urgent_operation;
    }
    std::vector<Move> moves;
    for (Step* step : candidates) {
      if (step->predecessor != nullptr && !step->predecessor->is_linearized) continue;
      const std::optional<State> next_state = model_.apply_operation(state, *step->operation);
      if (!next_state) continue;
      // Taking a possible read at once excludes no order.
      if (is_read_only(*step->operation)) return {{step, state}};
      moves.push_back({step, *next_state});
    }
    add_optional_moves(state, urgent_operation->end_time, moves);
    std::ranges::reverse(moves);
    return moves;
  }

  void add_optional_moves(State state, Duration deadline, std::vector<Move>& moves) const {
    const auto add_move = [&](Step* step) {
      if (step->is_linearized || step->earliest_time > deadline) return;
      const std::optional<State> next_state = model_.apply_operation(state, *step->operation);
      if (next_state && *next_state != state) moves.push_back({step, *next_state});
    };
    std::ranges::for_each(optional_observed_writes_, add_move);
    // The steps within each of these lists are interchangeable, so only the first unused matters.
    const auto& steps = state == DocumentModel::absent ? optional_creations_ : optional_removals_;
    const auto unused_step = std::ranges::find(steps, false, &Step::is_linearized);
    if (unused_step != steps.end()) add_move(*unused_step);
  }

  DocumentModel model_;
  std::deque<Step> steps_;
  // Each list is sorted by earliest_time. Optional steps are the writes with unknown outcome.
  std::vector<Step*> required_steps_;
  std::vector<Step*> optional_observed_writes_;
  std::vector<Step*> optional_creations_;
  std::vector<Step*> optional_removals_;
  std::unordered_set<std::uint64_t> visited_;
  const Operation* furthest_operation_ = nullptr;
};

}  // namespace

const Operation* find_unlinearizable_operation(std::span<const Operation* const> operations,
                                               Duration max_follower_lag) {
  return Search(operations, max_follower_lag).find_violation();
}

}  // namespace waybill::checker
