#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "document/compare.h"
#include "document/json.h"
#include "document/path.h"
#include "query/update/update_operators.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

using Elements = absl::InlinedVector<ValueView, 64>;
using ValueSet = std::set<ValueView, document::ValueLess>;

// The argument of $push or $addToSet. Without $each, every member is missing.
struct PushClauses {
  ValueView each;
  ValueView position;
  ValueView sort;
  ValueView slice;
  // The first field that is unknown or repeated.
  std::optional<std::string_view> invalid_name;
};

PushClauses get_push_clauses(ValueView operand) {
  PushClauses clauses;
  if (!operand.is_document()) return clauses;
  for (const auto& [name, value] : operand.as_document()) {
    ValueView* clause = nullptr;
    if (name == "$each") clause = &clauses.each;
    if (name == "$slice") clause = &clauses.slice;
    if (name == "$position") clause = &clauses.position;
    if (name == "$sort") clause = &clauses.sort;
    if (clause != nullptr && clause->is_missing()) {
      *clause = value;
    } else if (!clauses.invalid_name) {
      clauses.invalid_name = name;
    }
  }
  return clauses.each.is_missing() ? PushClauses() : clauses;
}

bool is_direction(ValueView value) { return value.is_number() && std::abs(value.to_double()) == 1; }

bool is_valid_push_sort(ValueView sort) {
  if (!sort.is_document()) return sort.is_missing() || is_direction(sort);
  for (const auto& [path, direction] : sort.as_document()) {
    if (!is_direction(direction) || path.empty() || path.starts_with('.') || path.ends_with('.') ||
        path.find("..") != std::string_view::npos) {
      return false;
    }
  }
  return !sort.as_document().empty();
}

Status check_push_operand(ValueView operand) {
  const PushClauses clauses = get_push_clauses(operand);
  if (clauses.each.is_missing()) return {};
  if (clauses.invalid_name) {
    return make_error(ErrorCode::bad_value, "Unrecognized or repeated clause in $push: {}",
                      *clauses.invalid_name);
  }
  if (!clauses.each.is_array()) {
    return make_error(ErrorCode::bad_value, "The argument to $each in $push must be an array");
  }
  for (const ValueView integer : {clauses.slice, clauses.position}) {
    if (integer.is_missing() || integer.to_exact_int64()) continue;
    return make_error(ErrorCode::bad_value, "$slice and $position must be integers, not {}",
                      document::format_value(integer));
  }
  if (is_valid_push_sort(clauses.sort)) return {};
  return make_error(
      ErrorCode::bad_value,
      "The $sort is invalid: use 1/-1 to sort the whole element, or {{field:1/-1}} to "
      "sort embedded fields");
}

bool has_leading_each(ValueView operand) {
  return operand.is_document() && operand.as_document().get_first_field().name == "$each";
}

Status check_add_to_set_operand(ValueView operand) {
  if (!has_leading_each(operand)) return {};
  if (!operand.as_document().get("$each").is_array()) {
    return make_error(ErrorCode::type_mismatch,
                      "The argument to $each in $addToSet must be an array");
  }
  if (operand.as_document().count_fields() == 1) return {};
  return make_error(ErrorCode::bad_value, "Found unexpected fields after $each in $addToSet");
}

// True if the condition of $pull is a filter on the fields of each element.
bool is_document_condition(ValueView operand) {
  return operand.is_document() && (!has_value_operators(operand.as_document()) ||
                                   operand.as_document().get_first_field().name == "$not");
}

Status prepare_pull(UpdateNode& leaf) {
  const ValueView operand = leaf.operand;
  if (!operand.is_document() && operand.type() != BsonType::regex) return {};
  ASSIGN_OR_RETURN(MatchNode condition, is_document_condition(operand)
                                            ? parse_filter(operand.as_document())
                                            : parse_condition({}, operand));
  leaf.condition = std::make_shared<const MatchNode>(std::move(condition));
  return {};
}

void append_elements(Elements& elements, ValueView array) {
  if (array.is_missing()) return;
  for (const Field& element : array.as_document()) elements.push_back(element.value);
}

ValueView get_sort_value(ValueView element, std::string_view path) {
  constexpr std::int64_t steps_per_value = 3;
  WorkBudget::get_remaining().match_steps -= steps_per_value;
  ValueView value = element.is_document() ? element : ValueView();
  for (std::optional<std::string_view> remaining = path; remaining;) {
    if (!value.is_container()) return document::null_value;
    const auto [child, tail] = WorkBudget::find_first_component(value.as_document(), *remaining);
    value = child;
    remaining = tail;
  }
  return value.is_missing() ? document::null_value : value;
}

int compare_for_push_sort(ValueView sort, ValueView left, ValueView right) {
  const auto apply_direction = [](ValueView direction, int order) {
    return direction.to_double() < 0 ? -order : order;
  };
  if (!sort.is_document()) return apply_direction(sort, document::compare_values(left, right));
  for (const Field& field : sort.as_document()) {
    // The iterator has searched for the end of the name.
    std::int64_t& remaining_steps = WorkBudget::get_remaining().match_steps;
    remaining_steps -= static_cast<std::int64_t>(field.name.size() / WorkBudget::bytes_per_step);
    if (remaining_steps < 0) break;
    if (const int order = document::compare_values(get_sort_value(left, field.name),
                                                   get_sort_value(right, field.name))) {
      return apply_direction(field.value, order);
    }
  }
  return 0;
}

// MongoDB leaves equal elements in the order that std::sort gives them. That needs several times as
// many comparisons on a nearly sorted array, so it compares ranks, which a merge sort computes.
void sort_elements(ValueView sort, Elements& elements) {
  const auto precedes = [&](std::size_t left, std::size_t right) {
    // Past the limit all elements are equal, which ends the sort soon, and the update fails.
    return --WorkBudget::get_remaining().match_steps >= 0 &&
           compare_for_push_sort(sort, elements[left], elements[right]) < 0;
  };
  std::vector<std::size_t> order(elements.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, precedes);
  std::vector<std::pair<std::size_t, ValueView>> ranked(elements.size());
  for (std::size_t index = 0, rank = 0; index < order.size(); ++index) {
    if (index > 0 && precedes(order[index - 1], order[index])) ++rank;
    ranked[order[index]] = {rank, elements[order[index]]};
  }
  if (WorkBudget::get_remaining().match_steps < 0) return;
  std::ranges::sort(ranked, {}, &std::pair<std::size_t, ValueView>::first);
  std::ranges::copy(std::views::values(ranked), elements.begin());
}

void apply_push(ValueView operand, Elements& elements) {
  const PushClauses clauses = get_push_clauses(operand);
  if (clauses.each.is_missing()) return elements.push_back(operand);
  const std::ptrdiff_t old_size = std::ssize(elements);
  append_elements(elements, clauses.each);
  if (!clauses.position.is_missing()) {
    const std::int64_t position = std::clamp(clauses.position.to_int64(), -old_size, old_size);
    std::rotate(elements.begin() + (position < 0 ? old_size + position : position),
                elements.begin() + old_size, elements.end());
  }
  if (!clauses.sort.is_missing()) sort_elements(clauses.sort, elements);
  if (clauses.slice.is_missing()) return;
  const std::ptrdiff_t size = std::ssize(elements);
  const std::int64_t slice = std::clamp(clauses.slice.to_int64(), -size, size);
  if (slice < 0) {
    elements.erase(elements.begin(), elements.end() + slice);
  } else {
    elements.erase(elements.begin() + slice, elements.end());
  }
}

void apply_add_to_set(ValueView operand, Elements& elements) {
  Elements candidates;
  if (has_leading_each(operand)) {
    append_elements(candidates, operand.as_document().get("$each"));
  } else {
    candidates.push_back(operand);
  }
  ValueSet absent_values(candidates.begin(), candidates.end());
  for (const ValueView element : elements) absent_values.erase(element);
  for (const ValueView candidate : candidates) {
    if (absent_values.erase(candidate) != 0) elements.push_back(candidate);
  }
}

Result<bool> matches_pull_condition(const UpdateNode& leaf, ValueView element) {
  if (!leaf.condition) return document::are_values_equal(element, leaf.operand);
  if (!is_document_condition(leaf.operand)) {
    return MatchEvaluator().match_field_value(*leaf.condition, element);
  }
  if (!element.is_document()) return false;
  return MatchEvaluator().match_document(*leaf.condition, element.as_document());
}

Status apply_pull(const UpdateNode& leaf, Elements& elements) {
  ValueSet pulled_values;
  if (leaf.kind == UpdateKind::pull_all) {
    for (const Field& field : leaf.operand.as_document()) pulled_values.insert(field.value);
  }
  for (const ValueView element : std::exchange(elements, {})) {
    ASSIGN_OR_RETURN(const bool is_pulled, leaf.kind == UpdateKind::pull_all
                                               ? Result<bool>(pulled_values.contains(element))
                                               : matches_pull_condition(leaf, element));
    if (!is_pulled) elements.push_back(element);
  }
  return {};
}

}  // namespace

Status prepare_array_operator(UpdateNode& leaf) {
  switch (leaf.kind) {
    case UpdateKind::push:
      return check_push_operand(leaf.operand);
    case UpdateKind::add_to_set:
      return check_add_to_set_operand(leaf.operand);
    case UpdateKind::pull:
      return prepare_pull(leaf);
    case UpdateKind::pop:
      if (is_direction(leaf.operand)) return {};
      return make_error(ErrorCode::failed_to_parse, "$pop expects 1 or -1, found: {}",
                        document::format_value(leaf.operand));
    case UpdateKind::pull_all:
      if (leaf.operand.is_array()) return {};
      return make_error(ErrorCode::bad_value, "$pullAll requires an array argument");
    default:
      return {};
  }
}

bool has_modifying_clauses(ValueView operand, DocumentView array) {
  const PushClauses clauses = get_push_clauses(operand);
  if (clauses.sort.is_missing() && clauses.slice.is_missing()) return false;
  return !clauses.each.as_document().empty() || (!clauses.sort.is_missing() && !array.empty());
}

Status apply_array_operator(const UpdateNode& leaf, std::string_view name, ValueView current,
                            document::Builder& output) {
  if (!current.is_missing() && !current.is_array()) {
    return make_error(
        leaf.kind == UpdateKind::pop ? ErrorCode::type_mismatch : ErrorCode::bad_value,
        "The field '{}' must be an array but is of type {}", leaf.path,
        document::get_type_name(current.type()));
  }
  Elements elements;
  append_elements(elements, current);
  if (leaf.kind == UpdateKind::push) {
    apply_push(leaf.operand, elements);
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
  } else if (leaf.kind == UpdateKind::add_to_set) {
    apply_add_to_set(leaf.operand, elements);
  } else if (leaf.kind != UpdateKind::pop) {
    RETURN_IF_ERROR(apply_pull(leaf, elements));
  } else if (!elements.empty()) {
    elements.erase(leaf.operand.to_double() < 0 ? elements.begin() : elements.end() - 1);
  }
  output.begin_array(name);
  for (const ValueView element : elements) output.append_value("", element);
  output.end_nested();
  return {};
}

}  // namespace waybill::query
