#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "checker/history.h"

namespace waybill::checker {

// The sequential specification of one document. Its states are the nodes of a trie of the event
// lists that clients received. Every other list is the single state `unobserved`, which keeps the
// linearizability search polynomial in the number of concurrent writes.
class DocumentModel {
 public:
  using State = std::size_t;
  static constexpr State absent = 0;
  static constexpr State unobserved = 1;

  explicit DocumentModel(std::span<const Operation* const> operations);

  // Returns the next state, or nullopt if the recorded result is impossible in `state`.
  std::optional<State> apply_operation(State state, const Operation& operation) const;

  bool is_observed(Event event) const { return observed_events_.contains(event); }

 private:
  struct Node {
    State parent = absent;
    Event event = 0;
  };

  State insert_events(const std::vector<Event>& events);
  std::optional<State> add_event(State state, Event event) const;
  bool contains_event(State state, Event event) const;

  std::vector<Node> nodes_{2};
  std::map<std::pair<State, Event>, State> children_;
  std::map<const Operation*, State> returned_states_;
  std::set<Event> observed_events_;
};

}  // namespace waybill::checker
