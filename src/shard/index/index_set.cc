#include "shard/index/index_set.h"

#include <algorithm>

#include "document/json.h"
#include "query/work_budget.h"
#include "shard/index/index_planner.h"

namespace waybill::shard {
namespace {

using document::Direction;
using document::DocumentView;
using document::ValueView;
using query::IndexSpecification;

bool has_hint(ValueView hint) {
  return !hint.is_missing() && !(hint.is_document() && hint.as_document().empty());
}

bool is_natural_hint(ValueView hint) {
  return hint.is_document() && hint.as_document().get("$natural").to_exact_int64() == 1;
}

bool is_usable(const Index& index, const PlanRequest& request) {
  return !index.get_specification().is_hidden &&
         std::ranges::count(request.unusable_index_ids, index.get_id()) == 0;
}

ScoredPlan plan_index(const IndexPlanner& planner, const Index& index, const PlanRequest& request) {
  std::optional<ScoredPlan> plan;
  if (request.allows_merge) plan = planner.plan_merged_scan(index);
  return plan ? *std::move(plan) : planner.plan_index_scan(index);
}

// Returns `best`, or the plan of an index with a higher score.
ScoredPlan select_best_plan(const IndexPlanner& planner, ScoredPlan best,
                            std::span<const Index> indexes,
                            std::span<const std::uint64_t> uncommitted_ids,
                            const PlanRequest& request) {
  // Each index on the field of a long $in encodes all of its values again, with the same
  // selectivity.
  constexpr std::size_t max_rejected_interval_count = 10 * query::max_combination_count;
  std::size_t rejected_interval_count = 0;
  for (const Index& index : indexes) {
    if (!query::WorkBudget::charge_attempt(0) ||
        rejected_interval_count >= max_rejected_interval_count)
      break;
    if (std::ranges::count(uncommitted_ids, index.get_id()) > 0) continue;
    if (!is_usable(index, request) || !planner.is_index_complete(index)) continue;
    ScoredPlan candidate = plan_index(planner, index, request);
    if (candidate.score > best.score) {
      best = std::move(candidate);
    } else {
      rejected_interval_count += candidate.plan.intervals.size();
    }
  }
  return best;
}

}  // namespace

Result<IndexSet> IndexSet::compile(const routing::CollectionMetadata& metadata) {
  IndexSet set;
  ASSIGN_OR_RETURN(set.pattern_,
                   document::ShardKeyPattern::parse(DocumentView(metadata.shard_key())));
  const auto add_index = [&set](std::uint64_t id,
                                const IndexSpecification& specification) -> Status {
    set.specifications_.push_back(specification);
    if (!query::needs_index_entries(specification, set.pattern_)) return {};
    ASSIGN_OR_RETURN(set.indexes_.emplace_back(), Index::compile(id, specification, set.pattern_));
    return {};
  };
  RETURN_IF_ERROR(add_index(id_index_id, query::make_id_index()));
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    ASSIGN_OR_RETURN(IndexSpecification specification,
                     IndexSpecification::parse(DocumentView(definition.specification())));
    if (definition.is_expiry_suspended()) specification.expire_after_seconds.reset();
    if (specification.document == query::get_id_order_index().document) {
      // Hints, plans and statistics name it as the index whose entries it holds.
      specification.name = set.specifications_.front().name;
      specification.document = set.specifications_.front().document;
      ASSIGN_OR_RETURN(set.indexes_.emplace_back(),
                       Index::compile(definition.id(), specification, set.pattern_));
    } else {
      RETURN_IF_ERROR(add_index(definition.id(), specification));
    }
    if (definition.is_build_uncommitted()) set.uncommitted_ids_.push_back(definition.id());
  }
  std::ranges::sort(set.indexes_, {}, &Index::get_id);
  return set;
}

Result<const Index*> IndexSet::resolve_hint(const PlanRequest& request) const {
  if (is_natural_hint(request.hint)) return nullptr;
  const auto selected = query::find_index(request.hint, specifications_);
  if (!selected.ok()) return Error{ErrorCode::index_not_found, selected.error().message};
  if (const std::optional<std::size_t> position = *selected) {
    const auto index = std::ranges::find_if(indexes_, [&](const Index& candidate) {
      return candidate.get_specification().name == specifications_[*position].name;
    });
    if (index == indexes_.end()) return nullptr;
    if (is_usable(*index, request)) return &*index;
    // `_id_` exists also while its entries are being built.
    if (*position == 0) return nullptr;
  }
  return make_error(ErrorCode::bad_value,
                    "hint provided does not correspond to an existing index: {}",
                    document::format_value(request.hint));
}

Result<const Index*> IndexSet::find_restricting_index(const PlanRequest& request) const {
  if (!has_hint(request.hint)) return nullptr;
  ASSIGN_OR_RETURN(const Index* const index, resolve_hint(request));
  if (index == nullptr) return nullptr;
  const IndexSpecification& specification = index->get_specification();
  return specification.is_sparse || !specification.partial_filter.empty() ? index : nullptr;
}

Result<ScanPlan> IndexSet::plan_scan(const PlanRequest& request) const {
  if (request.requires_key_order) {
    ASSIGN_OR_RETURN(ScanPlan plan, plan_scan({.filter = request.filter,
                                               .unusable_index_ids = request.unusable_index_ids,
                                               .required_index_id = 0}));
    ASSIGN_OR_RETURN(plan.restricting_index, find_restricting_index(request));
    return plan;
  }
  const query::WorkBudget budget;
  ASSIGN_OR_RETURN(const query::Sort sort, query::Sort::compile(request.sort));
  const bool needs_filter = !indexes_.empty() || request.explain || !sort.empty();
  ASSIGN_OR_RETURN(
      const query::MatchNode filter,
      query::parse_filter_for_planning(needs_filter ? request.filter : DocumentView()));
  const IndexPlanner planner(filter, sort);
  // A router sends each window of keys with this hint.
  ScoredPlan best =
      planner.plan_key_scan(pattern_, is_natural_hint(request.hint), request.allows_reversal);
  const bool has_key_bounds = best.score.selectivity > 0 || best.score.provides_sort;
  if (request.required_index_id.value_or(0) != 0) {
    const auto index = std::ranges::find(indexes_, *request.required_index_id, &Index::get_id);
    if (index == indexes_.end()) {
      return make_error(ErrorCode::query_plan_killed, "the index of this scan was dropped");
    }
    best = plan_index(planner, *index, request);
  } else if (!request.required_index_id && has_hint(request.hint)) {
    ASSIGN_OR_RETURN(const Index* const index, resolve_hint(request));
    if (index != nullptr) best = plan_index(planner, *index, request);
  } else if (!request.required_index_id && request.sort.get("$natural").is_missing()) {
    best = select_best_plan(planner, std::move(best), indexes_, uncommitted_ids_, request);
  }
  if (best.plan.index == nullptr && best.score.selectivity == 0 && !has_hint(request.hint)) {
    best.plan.branches = plan_branches(filter, request);
  }
  if (request.explain) best.plan.explanation = explain_plan(best.plan, has_key_bounds);
  return std::move(best.plan);
}

std::vector<ScanPlan> IndexSet::plan_branches(const query::MatchNode& filter,
                                              const PlanRequest& request) const {
  const query::Sort no_sort;
  const std::size_t branch_limit = get_branch_limit(filter, query::max_combination_count);
  for (const query::MatchNode& predicate : query::get_conjuncts(filter)) {
    if (predicate.kind != query::MatchKind::any_of || indexes_.empty()) continue;
    std::vector<ScanPlan> branches;
    for (const query::MatchNode& branch : predicate.children) {
      const IndexPlanner planner(branch, no_sort, branch_limit);
      ScoredPlan best = select_best_plan(planner, planner.plan_key_scan(pattern_), indexes_,
                                         uncommitted_ids_, request);
      if (best.score.selectivity == 0) break;
      branches.push_back(std::move(best.plan));
    }
    if (branches.size() == predicate.children.size() &&
        std::ranges::any_of(branches, &ScanPlan::index)) {
      return branches;
    }
  }
  return {};
}

void IndexSet::explain_index(const ScanPlan& plan, document::Builder& stage) const {
  const IndexSpecification index = plan.index != nullptr ? plan.index->get_specification()
                                                         : query::make_shard_key_index(pattern_);
  stage.append_string("stage", "IXSCAN")
      .append_document("keyPattern", index.get_key_pattern())
      .append_string("indexName", index.name);
}

std::string IndexSet::explain_plan(const ScanPlan& plan, bool has_key_bounds) const {
  document::Builder stage;
  if (!plan.is_sorted) stage.append_string("stage", "SORT").begin_document("inputStage");
  const bool uses_index = plan.index != nullptr || has_key_bounds || !plan.branches.empty();
  if (uses_index) stage.append_string("stage", "FETCH").begin_document("inputStage");
  if (!plan.branches.empty()) {
    stage.append_string("stage", "OR").begin_array("inputStages");
    for (const ScanPlan& branch : plan.branches) {
      explain_index(branch, stage.begin_document(""));
      stage.end_nested();
    }
    stage.end_nested();
  } else if (uses_index) {
    explain_index(plan, stage);
  } else {
    stage.append_string("stage", "COLLSCAN");
  }
  stage.append_string("direction", plan.direction == Direction::ascending ? "forward" : "backward");
  if (uses_index) stage.end_nested();
  if (!plan.is_sorted) stage.end_nested();
  return stage.finish();
}

std::vector<std::string> IndexSet::get_expiry_filters(std::int64_t now_ms) const {
  constexpr std::int64_t ms_per_second = 1000;
  std::vector<std::string> filters;
  for (const IndexSpecification& index : specifications_) {
    // As in MongoDB, a hashed index accepts expireAfterSeconds and deletes nothing.
    if (!index.expire_after_seconds || index.fields.front().is_hashed) continue;
    document::Builder filter;
    filter.begin_document(index.fields.front().path);
    filter.append_date("$lte", now_ms - *index.expire_after_seconds * ms_per_second).end_nested();
    filter.begin_array("$and").append_document("", DocumentView(index.partial_filter)).end_nested();
    filters.push_back(filter.finish());
  }
  return filters;
}

}  // namespace waybill::shard
