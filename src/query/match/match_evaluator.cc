#include <algorithm>
#include <cmath>

#include "document/compare.h"
#include "document/decimal.h"
#include "document/path.h"
#include "query/arithmetic.h"
#include "query/geo/proximity.h"
#include "query/geo/region.h"
#include "query/match/branch_index.h"
#include "query/match/match_node.h"
#include "query/path_values.h"
#include "query/text/score_stages.h"
#include "query/text/search.h"
#include "query/validation/json_schema.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

bool satisfies_order(MatchKind kind, int order) {
  if (order == 0) return kind != MatchKind::less && kind != MatchKind::greater;
  return order < 0 ? kind == MatchKind::less || kind == MatchKind::less_or_equal
                   : kind == MatchKind::greater || kind == MatchKind::greater_or_equal;
}

// Values of different ranks are unordered, except against MinKey and MaxKey; so is NaN.
bool match_comparison(const MatchNode& node, ValueView value) {
  const MatchKind kind = node.kind;
  const ValueView operand = node.operand;
  if (document::get_type_rank(value.type()) != document::get_type_rank(operand.type())) {
    if (operand.is_null() && value.is_nullish()) return satisfies_order(kind, 0);
    if (operand.type() == BsonType::min_key) return satisfies_order(kind, 1);
    return operand.type() == BsonType::max_key && satisfies_order(kind, -1);
  }
  if (kind == MatchKind::equal) return document::are_values_equal(value, operand, node.collation);
  const int order = document::compare_values(value, operand, node.collation);
  return satisfies_order(kind, order) &&
         (order == 0 || !(document::is_nan(value) || document::is_nan(operand)));
}

bool match_modulo(const MatchOperands& operands, ValueView value) {
  const std::optional<std::int64_t> dividend = truncate_to_int64(value);
  const std::int64_t divisor = operands.integers[0];
  return dividend && (divisor == -1 ? 0 : *dividend % divisor) == operands.integers[1];
}

bool match_bits(const MatchNode& node, ValueView value) {
  const std::optional<std::int64_t> integer = value.to_exact_int64();
  if (!integer && value.type() != BsonType::binary) return false;
  const auto get_byte = [&](std::int64_t index) -> std::int64_t {
    if (integer) return *integer >> std::min<std::int64_t>(index * 8, 63);
    return index < std::ssize(value.as_binary()) ? value.as_binary()[index] : 0;
  };
  const bool seeks_clear_bit =
      node.kind == MatchKind::bits_all_set || node.kind == MatchKind::bits_any_clear;
  const bool is_found = std::ranges::any_of(node.operands->integers, [&](std::int64_t mask) {
    const std::int64_t bits = get_byte(mask >> 8);
    return ((seeks_clear_bit ? ~bits : bits) & mask & 0xff) != 0;
  });
  return is_found ==
         (node.kind == MatchKind::bits_any_set || node.kind == MatchKind::bits_any_clear);
}

// The test of one value passes all of these operands.
std::int64_t count_operand_steps(const MatchNode& node) {
  constexpr std::int64_t operands_per_step = 8;
  if (!node.operands) return 0;
  return (std::ssize(node.operands->integers) + std::ssize(node.operands->regexes)) /
         operands_per_step;
}

std::int64_t count_elements(DocumentView array) {
  const auto count = static_cast<std::int64_t>(array.count_fields());
  WorkBudget::get_remaining().match_steps -= count;
  return count;
}

Result<bool> match_whole_document(const MatchNode& node, DocumentView document) {
  if (node.kind == MatchKind::text) return node.operands->search->matches(document);
  if (node.kind == MatchKind::near) return node.operands->proximity->matches(document, node.path);
  if (node.kind == MatchKind::expression)
    return evaluate_condition(*node.operands->expression, document);
  std::string unscored;
  if (node.operands->ignores_text_score) {
    unscored = replace_path_value(document, text::score_field, {});
    document = DocumentView(unscored);
  }
  ASSIGN_OR_RETURN(const auto violation,
                   find_schema_violation(*node.operands->schema, document.as_value()));
  return !violation;
}

// These predicates apply to an array as a whole and not to each element.
bool requires_array(MatchKind kind) {
  return kind == MatchKind::element_match_object || kind == MatchKind::element_match_value ||
         kind == MatchKind::size;
}

}  // namespace

Result<bool> MatchEvaluator::take_result(bool is_match) {
  if (error_) return *std::exchange(error_, std::nullopt);
  RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
  return is_match;
}

bool MatchEvaluator::record_result(Result<bool> result) {
  if (result.ok()) return *result;
  error_ = std::move(result).error();
  return false;
}

bool MatchEvaluator::match_tree(const MatchNode& node, const auto& match_leaf) {
  const auto match_child = [&](const MatchNode& child) { return match_tree(child, match_leaf); };
  if (node.kind == MatchKind::all_of) return std::ranges::all_of(node.children, match_child);
  if (node.kind != MatchKind::any_of && node.kind != MatchKind::none_of) {
    return WorkBudget::get_remaining().match_steps >= 0 && match_leaf(node);
  }
  const ArrayIndex saved_index = matched_index_;
  const bool has_match = std::ranges::any_of(node.children, match_child);
  matched_index_ = saved_index;
  return has_match == (node.kind == MatchKind::any_of);
}

std::optional<bool> MatchEvaluator::match_indexed_branches(const MatchNode& node,
                                                           DocumentView document) {
  const auto branches = node.operands->branches->find_branches(document);
  if (!branches) return std::nullopt;
  const ArrayIndex saved_index = matched_index_;
  const bool has_match = std::ranges::any_of(*branches, [&](const BranchIndex::Entry& entry) {
    return match_fields(node.children[entry.branch_index], document);
  });
  matched_index_ = saved_index;
  return has_match;
}

bool MatchEvaluator::match_fields(const MatchNode& node, DocumentView document) {
  if (node.kind == MatchKind::all_of) {
    return std::ranges::all_of(
        node.children, [&](const MatchNode& child) { return match_fields(child, document); });
  }
  if (node.kind == MatchKind::any_of && node.operands != nullptr) {
    if (const std::optional<bool> is_match = match_indexed_branches(node, document))
      return *is_match;
  }
  return match_tree(node, [&](const MatchNode& leaf) {
    if (leaf.kind < MatchKind::expression) {
      return match_path(leaf, document.as_value(), leaf.path, std::nullopt);
    }
    return !error_ && record_result(match_whole_document(leaf, document));
  });
}

Result<bool> MatchEvaluator::match_document(const MatchNode& node, DocumentView document) {
  const WorkBudget budget;
  return take_result(match_fields(node, document));
}

Result<bool> MatchEvaluator::match_field_value(const MatchNode& node, ValueView value) {
  const WorkBudget budget;
  return take_result(match_tree(node, [&](const MatchNode& leaf) {
    return match_path(leaf, value, std::nullopt, std::nullopt);
  }));
}

// Tries every value that `path` reaches from `value`.
bool MatchEvaluator::match_path(const MatchNode& node, ValueView value,
                                std::optional<std::string_view> path, ArrayIndex outer_index) {
  while (path && value.is_document()) {
    const auto [child, tail] = WorkBudget::find_first_component(value.as_document(), *path);
    value = child;
    path = tail;
  }
  if (!value.is_array()) return match_candidate(node, path ? ValueView() : value, outer_index);
  if (path) return match_array_path(node, value.as_document(), *path, outer_index);
  if (!requires_array(node.kind)) {
    std::uint32_t index = 0;
    for (const Field& element : value.as_document()) {
      if (match_candidate(node, element.value, outer_index.value_or(index))) return true;
      ++index;
    }
  }
  return match_candidate(node, value, outer_index);
}

// `path` applies to each element that is a document, and its first component can also be an index.
bool MatchEvaluator::match_array_path(const MatchNode& node, DocumentView array,
                                      std::string_view path, ArrayIndex outer_index) {
  constexpr std::int64_t steps_per_element = 2;
  std::int64_t& remaining_steps = WorkBudget::get_remaining().match_steps;
  const std::optional<document::IndexedPath> indexed = document::parse_indexed_path(path);
  std::uint32_t index = 0;
  for (const auto& [name, element] : array) {
    remaining_steps -= steps_per_element;
    if (remaining_steps < 0) return false;
    if (element.is_document() && match_path(node, element, path, outer_index.value_or(index))) {
      return true;
    }
    const std::uint32_t element_index = index++;
    if (!indexed || indexed->index != element_index) continue;
    if (!indexed->tail) {
      if (match_candidate(node, element, outer_index)) return true;
    } else if (element.is_container() && match_path(node, element, indexed->tail, outer_index)) {
      return true;
    }
  }
  return false;
}

bool MatchEvaluator::match_candidate(const MatchNode& node, ValueView value, ArrayIndex index) {
  if (!match_value(node, value)) return false;
  if (index) matched_index_ = index;
  return true;
}

bool MatchEvaluator::match_value(const MatchNode& node, ValueView value) {
  std::int64_t& remaining_steps = WorkBudget::get_remaining().match_steps;
  remaining_steps -= 1 + count_operand_steps(node);
  if (remaining_steps < 0) return false;
  switch (node.kind) {
    case MatchKind::element_match_object:
    case MatchKind::element_match_value:
      return value.is_array() && match_elements(node, value.as_document());
    case MatchKind::size:
      return value.is_array() && count_elements(value.as_document()) == node.operand.to_int64();
    case MatchKind::regex:
      return match_regexes(node, value);
    case MatchKind::modulo:
      return match_modulo(*node.operands, value);
    case MatchKind::exists:
      return !value.is_missing();
    case MatchKind::in:
      return std::ranges::binary_search(node.operands->values,
                                        value.is_nullish() ? document::null_value : value,
                                        document::ValueLess{node.collation}) ||
             match_regexes(node, value);
    case MatchKind::bits_all_set:
    case MatchKind::bits_all_clear:
    case MatchKind::bits_any_set:
    case MatchKind::bits_any_clear:
      return match_bits(node, value);
    case MatchKind::region:
      return node.operands->region->matches(value);
    case MatchKind::type:
      return std::ranges::count(node.operands->integers, static_cast<int>(value.type())) != 0;
    default:
      return match_comparison(node, value);
  }
}

bool MatchEvaluator::match_elements(const MatchNode& node, DocumentView array) {
  const ArrayIndex saved_index = matched_index_;
  const MatchNode& condition = node.children.front();
  std::uint32_t index = 0;
  for (const Field& element : array) {
    const auto match_leaf = [&](const MatchNode& leaf) { return match_value(leaf, element.value); };
    const bool is_match =
        node.kind == MatchKind::element_match_value
            ? match_tree(condition, match_leaf)
            : element.value.is_container() && match_fields(condition, element.value.as_document());
    if (is_match) {
      matched_index_ = index;
      return true;
    }
    ++index;
  }
  matched_index_ = saved_index;
  return false;
}

bool MatchEvaluator::match_regexes(const MatchNode& node, ValueView value) {
  return std::ranges::any_of(node.operands->regexes, [&](const Regex& regex) {
    if (value.type() == BsonType::regex) {
      return value.get_regex_pattern() == regex.get_pattern() &&
             value.get_regex_options() == regex.get_options();
    }
    return (value.is_string() || value.type() == BsonType::symbol) && !error_ &&
           record_result(regex.matches(value.as_string()));
  });
}

}  // namespace waybill::query
