#include "shard/index/index_set.h"

#include <algorithm>

#include "document/json.h"
#include "query/work_budget.h"
#include "shard/index/candidate_plans.h"
#include "shard/index/derived_keys.h"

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
  return !index.get_specification().is_hidden && !index.has_incompatible_keys() &&
         std::ranges::count(request.unusable_index_ids, index.get_id()) == 0;
}

Error make_dropped_index_error() {
  return make_error(ErrorCode::query_plan_killed, "the index of this scan was dropped");
}

// Returns the merged plan of `index` if there is one, and otherwise its ordinary plan.
ScoredPlan plan_index(const IndexPlanner& planner, const Index& index, const PlanRequest& request) {
  ScoredPlan plan = planner.plan_index_scan(index);
  if (plan.plan.is_sorted) return plan;
  std::optional<ScoredPlan> merged = planner.plan_merged_scan(index, request.merge_policy);
  return merged ? *std::move(merged) : std::move(plan);
}

}  // namespace

Result<IndexSet> IndexSet::compile(const routing::CollectionMetadata& metadata) {
  IndexSet set;
  ASSIGN_OR_RETURN(set.pattern_,
                   document::ShardKeyPattern::parse(DocumentView(metadata.shard_key())));
  const auto add_index = [&set](std::uint64_t id,
                                const IndexSpecification& specification) -> Status {
    set.specifications_.push_back(specification);
    if (!specification.is_global && !query::needs_index_entries(specification, set.pattern_))
      return {};
    std::vector<Index>& indexes = specification.is_global ? set.global_indexes_ : set.indexes_;
    ASSIGN_OR_RETURN(indexes.emplace_back(), Index::compile(id, specification, set.pattern_));
    return {};
  };
  RETURN_IF_ERROR(document::Collation::parse(DocumentView(metadata.collation())));
  RETURN_IF_ERROR(add_index(id_index_id, query::make_id_index(DocumentView(metadata.collation()))));
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    ASSIGN_OR_RETURN(IndexSpecification specification,
                     IndexSpecification::load(DocumentView(definition.specification())));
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

void IndexSet::inherit_use_counts(const IndexSet& earlier) const {
  for (const Index& index : indexes_) {
    const auto same = std::ranges::find(earlier.indexes_, index.get_id(), &Index::get_id);
    if (same != earlier.indexes_.end()) index.add_uses(same->get_use_count());
  }
}

Result<const Index*> IndexSet::resolve_hint(const PlanRequest& request) const {
  if (is_natural_hint(request.hint)) return nullptr;
  const auto selected = query::find_index(request.hint, specifications_);
  if (!selected.ok()) return Error{ErrorCode::index_not_found, selected.error().message};
  if (const std::optional<std::size_t> position = *selected) {
    const IndexSpecification& specification = specifications_[*position];
    const std::vector<Index>& indexes = specification.is_global ? global_indexes_ : indexes_;
    const auto index = std::ranges::find_if(indexes, [&](const Index& candidate) {
      return candidate.get_specification().name == specification.name;
    });
    if (index == indexes.end() && !specification.is_hidden) return nullptr;
    if (index != indexes.end() && is_usable(*index, request)) return &*index;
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
  return specification.is_sparse || specification.has_derived_field() ||
                 !specification.partial_filter.empty()
             ? index
             : nullptr;
}

std::vector<const Index*> IndexSet::list_eligible_indexes(const PlanRequest& request) const {
  std::vector<const Index*> indexes;
  for (const Index& index : indexes_) {
    if (is_usable(index, request) && std::ranges::count(uncommitted_ids_, index.get_id()) == 0)
      indexes.push_back(&index);
  }
  return indexes;
}

Result<std::vector<ScanPlan>> IndexSet::list_plans(const PlanRequest& request) const {
  if (request.requires_key_order) {
    ASSIGN_OR_RETURN(std::vector<ScanPlan> plans,
                     list_plans({.filter = request.filter,
                                 .unusable_index_ids = request.unusable_index_ids,
                                 .required_index_id = 0,
                                 .compiled_filter = request.compiled_filter,
                                 .collation = request.collation}));
    ASSIGN_OR_RETURN(plans.front().restricting_index, find_restricting_index(request));
    return plans;
  }
  const query::WorkBudget budget;
  if (request.compiled_filter != nullptr)
    RETURN_IF_ERROR(check_required_indexes(*request.compiled_filter, specifications_));
  ASSIGN_OR_RETURN(const query::Sort sort, query::Sort::compile(request.sort, request.collation));
  const bool needs_filter = !indexes_.empty() || request.explain || !sort.empty();
  const bool has_compiled_filter = needs_filter && request.compiled_filter != nullptr;
  ASSIGN_OR_RETURN(const query::MatchNode parsed_filter,
                   query::parse_filter_for_planning(
                       needs_filter && !has_compiled_filter ? request.filter : DocumentView(),
                       request.collation));
  const IndexPlanner planner(has_compiled_filter ? *request.compiled_filter : parsed_filter, sort,
                             request);
  const Index* index = nullptr;
  if (request.required_index_id.value_or(0) != 0) {
    const auto found = std::ranges::find(indexes_, *request.required_index_id, &Index::get_id);
    if (found == indexes_.end() || found->has_incompatible_keys())
      return make_dropped_index_error();
    index = &*found;
  } else if (!request.required_index_id && has_hint(request.hint)) {
    ASSIGN_OR_RETURN(index, resolve_hint(request));
    if (index != nullptr && index->get_specification().is_global) index = nullptr;
  }
  std::vector<ScanPlan> plans;
  if (index != nullptr) {
    plans.push_back(plan_index(planner, *index, request).plan);
  } else {
    // A router sends each window of keys with this hint.
    ScoredPlan key_scan =
        planner.plan_key_scan(pattern_, is_natural_hint(request.hint), request.allows_reversal);
    const Result<const Index*> restricting_index = find_restricting_index(request);
    // Only a later batch can fail here.
    if (!restricting_index.ok()) return make_dropped_index_error();
    key_scan.plan.restricting_index = *restricting_index;
    if (has_hint(request.hint) || indexes_.empty()) {
      plans.push_back(std::move(key_scan.plan));
    } else {
      const bool keeps_key_order =
          request.required_index_id || !request.sort.get("$natural").is_missing();
      plans = list_candidate_plans({planner, request, pattern_, list_eligible_indexes(request)},
                                   std::move(key_scan), keeps_key_order);
    }
  }
  for (ScanPlan& plan : plans) {
    if (request.explain) plan.explanation = explain_plan(plan, !sort.empty());
  }
  return plans;
}

void IndexSet::explain_index(const ScanPlan& plan, document::Builder& stage) const {
  const IndexSpecification index = plan.index != nullptr ? plan.index->get_specification()
                                                         : query::make_shard_key_index(pattern_);
  stage.append_string("stage", plan.distinct_field_count > 0 ? "DISTINCT_SCAN" : "IXSCAN")
      .append_document("keyPattern", index.get_key_pattern())
      .append_string("indexName", index.name);
  if (!plan.merged_prefixes.empty())
    stage.append_integer("mergedRanges", std::ssize(plan.merged_prefixes) + 1);
}

std::string IndexSet::explain_plan(const ScanPlan& plan, bool has_sort) const {
  document::Builder stage;
  if (!plan.is_sorted) stage.append_string("stage", "SORT").begin_document("inputStage");
  const bool uses_index = plan.index != nullptr || plan.is_bounded || (has_sort && plan.is_sorted);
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

std::vector<ExpiryFilter> IndexSet::get_expiry_filters(std::int64_t now_ms) const {
  constexpr std::int64_t ms_per_second = 1000;
  std::vector<ExpiryFilter> filters;
  for (const IndexSpecification& index : specifications_) {
    // As in MongoDB, a hashed index accepts expireAfterSeconds and deletes nothing.
    if (!index.expire_after_seconds || !index.fields.front().has_values()) continue;
    document::Builder filter;
    filter.begin_document(index.fields.front().path);
    filter.append_date("$lte", now_ms - *index.expire_after_seconds * ms_per_second).end_nested();
    filter.begin_array("$and").append_document("", DocumentView(index.partial_filter)).end_nested();
    filters.push_back({filter.finish(), index.get_collation()});
  }
  return filters;
}

}  // namespace waybill::shard
