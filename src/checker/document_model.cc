#include "checker/document_model.h"

namespace waybill::checker {

DocumentModel::DocumentModel(std::span<const Operation* const> operations) {
  for (const Operation* operation : operations) {
    if (operation->document) {
      returned_states_[operation] = insert_events(operation->document->events);
    }
  }
}

std::optional<DocumentModel::State> DocumentModel::apply_operation(
    State state, const Operation& operation) const {
  const bool exists = state != absent;
  if (operation.existed.value_or(exists) != exists) return std::nullopt;

  std::optional<State> next_state = state;
  switch (operation.action) {
    case Action::insert:
      if (!exists) next_state = add_event(state, operation.event);
      break;
    case Action::append:
      if (exists) next_state = add_event(state, operation.event);
      break;
    case Action::upsert:
      next_state = add_event(state, operation.event);
      break;
    case Action::remove:
    case Action::drop:
      next_state = absent;
      break;
    case Action::miss:
      if (contains_event(state, operation.event)) return std::nullopt;
      break;
    case Action::read:
      break;
  }
  if (operation.document) {
    const State returned_state = returned_states_.at(&operation);
    const std::optional<State> expected_state = operation.is_adding_event() ? next_state : state;
    if (returned_state == absent || expected_state != returned_state) return std::nullopt;
  }
  return next_state;
}

DocumentModel::State DocumentModel::insert_events(const std::vector<Event>& events) {
  State state = absent;
  for (const Event event : events) {
    const auto [entry, is_new] = children_.try_emplace({state, event}, nodes_.size());
    if (is_new) {
      nodes_.push_back({state, event});
      observed_events_.insert(event);
    }
    state = entry->second;
  }
  return state;
}

std::optional<DocumentModel::State> DocumentModel::add_event(State state, Event event) const {
  // A write takes effect once, so an observed event can be added only where it was observed.
  if (!is_observed(event)) return unobserved;
  const auto child = children_.find({state, event});
  if (child == children_.end()) return std::nullopt;
  return child->second;
}

bool DocumentModel::contains_event(State state, Event event) const {
  for (; state > unobserved; state = nodes_[state].parent) {
    if (nodes_[state].event == event) return true;
  }
  return false;
}

}  // namespace waybill::checker
