#include "query/filter_implication.h"

#include <algorithm>

#include "document/key_encoding.h"
#include "query/value_bounds.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

bool implies_existence(const MatchNode& predicate) {
  return predicate.kind == MatchKind::exists || predicate.kind == MatchKind::type ||
         !ValueBounds::find_superset(predicate, predicate.collation)
              .contains(document::encode_key(document::null_value));
}

// Returns false if the budget is exhausted.
bool charge_steps(std::size_t step_count) {
  std::int64_t& remaining_steps = WorkBudget::get_remaining().match_steps;
  remaining_steps -= static_cast<std::int64_t>(step_count);
  return remaining_steps >= 0;
}

}  // namespace

std::size_t count_bounds_steps(const MatchNode& predicate) {
  constexpr std::size_t steps_per_value = 8;
  const MatchOperands* operands = predicate.operands.get();
  return steps_per_value *
         (operands != nullptr ? operands->values.size() + operands->regexes.size() : 1);
}

bool implies(const MatchNode& premise, const MatchNode& conclusion) {
  if (!charge_steps(1)) return false;
  const auto is_implied = [&](const MatchNode& child) { return implies(premise, child); };
  const auto is_implying = [&](const MatchNode& child) { return implies(child, conclusion); };
  if (conclusion.kind == MatchKind::all_of)
    return std::ranges::all_of(conclusion.children, is_implied);
  if (premise.kind == MatchKind::any_of) return std::ranges::all_of(premise.children, is_implying);
  if (conclusion.kind == MatchKind::any_of &&
      std::ranges::any_of(conclusion.children, is_implied)) {
    return true;
  }
  if (premise.kind == MatchKind::all_of) return std::ranges::any_of(premise.children, is_implying);
  if (premise.path != conclusion.path) return false;
  if (!charge_steps(count_bounds_steps(premise) + count_bounds_steps(conclusion))) return false;
  if (conclusion.kind == MatchKind::exists) return implies_existence(premise);
  if (conclusion.kind == MatchKind::type) {
    return premise.kind == MatchKind::type &&
           premise.operands->integers == conclusion.operands->integers;
  }
  const std::optional<ValueBounds> values = ValueBounds::find_exact(premise, conclusion.collation);
  const std::optional<ValueBounds> allowed =
      ValueBounds::find_exact(conclusion, conclusion.collation);
  return values && allowed && !values->is_unbounded() && values->intersect(*allowed) == *values;
}

}  // namespace waybill::query
