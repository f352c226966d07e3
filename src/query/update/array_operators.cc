#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <span>
#include <vector>

#include "document/compare.h"
#include "document/json.h"
#include "document/path.h"
#include "query/element_sort.h"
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
  if (clauses.sort.is_missing() || is_valid_element_sort(clauses.sort)) return {};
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
  ASSIGN_OR_RETURN(MatchNode condition,
                   is_document_condition(operand)
                       ? parse_filter(operand.as_document(), {.collation = leaf.collation})
                       : parse_condition({}, operand, leaf.collation));
  leaf.condition = std::make_shared<const MatchNode>(std::move(condition));
  return {};
}

void append_elements(Elements& elements, ValueView array) {
  if (array.is_missing()) return;
  for (const Field& element : array.as_document()) elements.push_back(element.value);
}

void apply_push(ValueView operand, Collation collation, Elements& elements) {
  const PushClauses clauses = get_push_clauses(operand);
  if (clauses.each.is_missing()) return elements.push_back(operand);
  const std::ptrdiff_t old_size = std::ssize(elements);
  append_elements(elements, clauses.each);
  if (!clauses.position.is_missing()) {
    const std::int64_t position = std::clamp(clauses.position.to_int64(), -old_size, old_size);
    std::rotate(elements.begin() + (position < 0 ? old_size + position : position),
                elements.begin() + old_size, elements.end());
  }
  if (!clauses.sort.is_missing()) sort_elements(clauses.sort, elements, collation);
  if (clauses.slice.is_missing()) return;
  const std::ptrdiff_t size = std::ssize(elements);
  const std::int64_t slice = std::clamp(clauses.slice.to_int64(), -size, size);
  if (slice < 0) {
    elements.erase(elements.begin(), elements.end() + slice);
  } else {
    elements.erase(elements.begin() + slice, elements.end());
  }
}

void apply_add_to_set(ValueView operand, Collation collation, Elements& elements) {
  Elements candidates;
  if (has_leading_each(operand)) {
    append_elements(candidates, operand.as_document().get("$each"));
  } else {
    candidates.push_back(operand);
  }
  ValueSet absent_values(candidates.begin(), candidates.end(), document::ValueLess{collation});
  for (const ValueView element : elements) absent_values.erase(element);
  for (const ValueView candidate : candidates) {
    if (absent_values.erase(candidate) != 0) elements.push_back(candidate);
  }
}

Result<bool> matches_pull_condition(const UpdateNode& leaf, ValueView element) {
  if (!leaf.condition) return document::are_values_equal(element, leaf.operand, leaf.collation);
  if (!is_document_condition(leaf.operand)) {
    return MatchEvaluator().match_field_value(*leaf.condition, element);
  }
  if (!element.is_document()) return false;
  return MatchEvaluator().match_document(*leaf.condition, element.as_document());
}

Status apply_pull(const UpdateNode& leaf, Elements& elements) {
  ValueSet pulled_values(document::ValueLess{leaf.collation});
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
      if (leaf.operand.is_number() && std::abs(leaf.operand.to_double()) == 1) return {};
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
  if (leaf.kind == UpdateKind::push && current.is_array() &&
      get_push_clauses(leaf.operand).each.is_missing()) {
    output.begin_array(name).append_elements(current.as_document());
    output.append_value("", leaf.operand).end_nested();
    return {};
  }
  Elements elements;
  append_elements(elements, current);
  if (leaf.kind == UpdateKind::push) {
    apply_push(leaf.operand, leaf.collation, elements);
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
  } else if (leaf.kind == UpdateKind::add_to_set) {
    apply_add_to_set(leaf.operand, leaf.collation, elements);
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
