#include "query/match/branch_index.h"

#include <algorithm>

#include "document/compare.h"
#include "query/value_bounds.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

constexpr std::size_t min_branch_count = 16;

// Such an equality holds for a value without arrays only if the two compare equal.
bool is_plain_equality(const MatchNode& predicate) {
  return predicate.kind == MatchKind::equal && !predicate.operand.is_nullish();
}

}  // namespace

std::shared_ptr<const BranchIndex> BranchIndex::build(const MatchNode& disjunction) {
  if (disjunction.children.size() < min_branch_count) return nullptr;
  const std::span first_conjuncts = get_conjuncts(disjunction.children.front());
  const auto first = std::ranges::find_if(first_conjuncts, is_plain_equality);
  if (first == first_conjuncts.end()) return nullptr;
  auto index = std::make_shared<BranchIndex>();
  index->path_ = first->path;
  index->order_ = {disjunction.collation};
  for (const MatchNode& branch : disjunction.children) {
    const std::span conjuncts = get_conjuncts(branch);
    const auto equality = std::ranges::find_if(conjuncts, [&](const MatchNode& predicate) {
      return is_plain_equality(predicate) && predicate.path == index->path_;
    });
    if (equality == conjuncts.end()) return nullptr;
    index->entries_.push_back({equality->operand, index->entries_.size()});
  }
  std::ranges::stable_sort(index->entries_, index->order_, &Entry::value);
  return index;
}

std::optional<std::span<const BranchIndex::Entry>> BranchIndex::find_branches(
    DocumentView document) const {
  document::PathStep step{document.as_value(), path_};
  while (step.tail && step.value.is_document())
    step = WorkBudget::find_first_component(step.value.as_document(), *step.tail);
  if (step.value.is_array()) return std::nullopt;
  if (step.tail || step.value.is_missing()) return std::span<const Entry>();
  return std::span<const Entry>(
      std::ranges::equal_range(entries_, step.value, order_, &Entry::value));
}

}  // namespace waybill::query
