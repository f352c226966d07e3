#include "shard/index/candidate_plans.h"

#include <algorithm>

#include "query/work_budget.h"

namespace waybill::shard {
namespace {

// Each costs at least two seeks.
constexpr std::size_t max_candidate_count = 8;
// Each index on the field of a long $in encodes all of its values again.
constexpr std::size_t max_planned_interval_count = 10 * query::max_combination_count;
// Of all branches of an $or. A geometry of a few bytes has dozens of intervals.
constexpr std::size_t max_derived_interval_count = 3 * max_planned_interval_count;

// True if the plan examines at most a few documents, or none but the matches that it returns.
bool is_optimal(const ScoredPlan& scored) {
  const ScanPlan& plan = scored.plan;
  // An equality on null has two intervals.
  if (scored.score.is_unique_lookup && plan.intervals.size() <= 2) return true;
  return plan.is_exact && plan.key_predicates.empty() && plan.is_sorted &&
         (plan.is_bounded || scored.score.provides_sort);
}

void add_index_plans(const CandidateSource& source, const IndexPlanner& planner,
                     MergePolicy merge_policy, std::vector<ScoredPlan>& plans) {
  std::size_t interval_count = 0;
  const auto add_plan = [&](ScoredPlan scored) {
    const ScanPlan& plan = scored.plan;
    interval_count += plan.intervals.size();
    if (plan.is_bounded || scored.score.provides_sort ||
        (scored.score.serves_distinct && plan.is_exact)) {
      plans.push_back(std::move(scored));
    }
  };
  for (const Index* index : source.indexes) {
    if (!query::WorkBudget::charge_attempt(0) || interval_count >= max_planned_interval_count)
      break;
    if (!planner.is_index_complete(*index)) continue;
    ScoredPlan scored = planner.plan_index_scan(*index);
    std::optional<ScoredPlan> merged;
    if (!scored.plan.is_sorted) merged = planner.plan_merged_scan(*index, merge_policy);
    // The merged plan has the same bounds, unless an $or bounds the fields of an index with arrays.
    if (!merged || merged->plan.common_prefix.empty()) add_plan(std::move(scored));
    if (merged) add_plan(*std::move(merged));
  }
}

// Returns `key_scan` with the branches of the first $or of which each has bounds and one needs an
// index.
std::optional<ScoredPlan> plan_branches(const CandidateSource& source, const ScoredPlan& key_scan) {
  for (const query::MatchNode& predicate : query::get_conjuncts(source.planner.get_filter())) {
    if (predicate.kind != query::MatchKind::any_of) continue;
    ScoredPlan result = key_scan;
    std::size_t derived_count = 0;
    for (const query::MatchNode& branch : predicate.children) {
      const IndexPlanner planner = source.planner.make_branch_planner(branch);
      std::vector plans{planner.plan_key_scan(source.pattern)};
      add_index_plans(source, planner, MergePolicy::none, plans);
      ScoredPlan& best = *std::ranges::max_element(plans, {}, &ScoredPlan::score);
      if (best.plan.index != nullptr && best.plan.index->get_specification().has_derived_field())
        derived_count += best.plan.intervals.size();
      if (!best.plan.is_bounded || derived_count > max_derived_interval_count) break;
      result.plan.branches.push_back(std::move(best.plan));
    }
    if (result.plan.branches.size() == predicate.children.size() &&
        std::ranges::any_of(result.plan.branches, &ScanPlan::index)) {
      result.plan.is_bounded = true;
      result.score.selectivity = 1;
      return result;
    }
  }
  return std::nullopt;
}

// True if another candidate reads the index of all of `plan`'s branches, with the same bounds.
bool has_union_scan(const ScanPlan& plan, std::span<const ScoredPlan> candidates) {
  const Index* const index = plan.branches.front().index;
  return std::ranges::count(plan.branches, index, &ScanPlan::index) == std::ssize(plan.branches) &&
         std::ranges::any_of(candidates, [&](const ScoredPlan& candidate) {
           return candidate.plan.index == index && candidate.plan.is_bounded;
         });
}

// The bounds of an $expr, for example, hold only for an index without arrays.
bool has_bounds_with_arrays(const ScoredPlan& scored) {
  const auto& intervals = scored.plan.multikey_intervals;
  return scored.plan.is_bounded && (intervals.size() != 1 || !intervals.front().min.empty() ||
                                    intervals.front().max != multikey_marker_prefix);
}

// Removes those that cannot be better than another.
void prune_candidates(const PlanRequest& request, std::vector<ScoredPlan>& candidates) {
  std::ranges::stable_sort(candidates, std::greater(), &ScoredPlan::score);
  if (const auto optimal = std::ranges::find_if(candidates, is_optimal);
      optimal != candidates.end()) {
    std::iter_swap(candidates.begin(), optimal);
    candidates.resize(1);
  }
  const bool has_bounds = candidates.front().plan.is_bounded;
  const bool has_order = candidates.front().score.provides_sort;
  const bool has_reliable_bounds = std::ranges::any_of(candidates, has_bounds_with_arrays);
  std::erase_if(candidates, [&](const ScoredPlan& candidate) {
    if (candidate.plan.is_bounded) return false;
    // Without a limit, an order saves less than any bounds.
    if (candidate.score.provides_sort) return has_bounds && request.limit == 0;
    return has_order || (candidate.plan.index != nullptr ? has_bounds : has_reliable_bounds);
  });
  if (candidates.size() <= max_candidate_count) return;
  const auto last = candidates.begin() + max_candidate_count - 1;
  // One without bounds has the least score, but is the only one of its kind.
  const auto unbounded = std::find_if(last, candidates.end(), [](const ScoredPlan& candidate) {
    return !candidate.plan.is_bounded &&
           (candidate.score.provides_sort || candidate.plan.index == nullptr);
  });
  if (unbounded != candidates.end()) std::iter_swap(last, unbounded);
  candidates.resize(max_candidate_count);
}

}  // namespace

std::vector<ScanPlan> list_candidate_plans(const CandidateSource& source, ScoredPlan key_scan,
                                           bool keeps_key_order) {
  std::vector<ScoredPlan> candidates;
  candidates.push_back(std::move(key_scan));
  const bool is_decided = is_optimal(candidates.front());
  if (!keeps_key_order && !is_decided)
    add_index_plans(source, source.planner, source.request.merge_policy, candidates);
  if (!candidates.front().plan.is_bounded && std::ranges::none_of(candidates, is_optimal)) {
    std::optional<ScoredPlan> branches = plan_branches(source, candidates.front());
    if (branches && !has_union_scan(branches->plan, candidates)) {
      if (keeps_key_order) candidates.clear();
      candidates.push_back(*std::move(branches));
    }
  }
  prune_candidates(source.request, candidates);
  std::vector<ScanPlan> plans;
  plans.reserve(candidates.size());
  for (ScoredPlan& candidate : candidates) plans.push_back(std::move(candidate.plan));
  return plans;
}

}  // namespace waybill::shard
