#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "query/sort.h"
#include "query/value_bounds.h"
#include "shard/index/scan_plan.h"

namespace waybill::shard {

// How well an access path is likely to serve a query, without an estimate; greater is better.
struct PlanScore {
  // The bounds are a list of unique keys.
  bool is_unique_lookup = false;
  // Two for each leading field with equalities, and one for a range after them.
  std::size_t selectivity = 0;
  bool provides_sort = false;
  bool serves_distinct = false;

  auto operator<=>(const PlanScore&) const = default;
};

struct ScoredPlan {
  ScanPlan plan;
  PlanScore score;
};

// Plans the scans that can answer one filter and sort. The arguments must outlive the planner.
class IndexPlanner {
 public:
  IndexPlanner(const query::MatchNode& filter, const query::Sort& sort, const PlanRequest& request);

  const query::MatchNode& get_filter() const { return filter_; }
  // Returns a planner without a sort for `branch`, a child of an $or conjunct of the filter.
  IndexPlanner make_branch_planner(const query::MatchNode& branch) const;

  // The plan's intervals are of document keys. Only a branch needs them: the router has already
  // restricted a scan to the filter's keys.
  // With `is_partial_filter`, the filter is one window of a longer list of keys, whose documents
  // the router must sort together. See PlanRequest for `allows_reversal`.
  ScoredPlan plan_key_scan(const document::ShardKeyPattern& pattern, bool is_partial_filter = false,
                           bool allows_reversal = false) const;
  ScoredPlan plan_index_scan(const Index& index) const;
  // Returns the plan with ScanPlan::is_merged, if there is one. Requires that the plan of
  // plan_index_scan is not sorted.
  std::optional<ScoredPlan> plan_merged_scan(const Index& index, MergePolicy policy) const;
  // False if a sparse or partial index can lack matching documents, or if the proof that it
  // cannot exceeds the live query::WorkBudget.
  bool is_index_complete(const Index& index) const;

 private:
  // What one predicate requires of at least one value at a path.
  struct Constraint {
    std::string path;
    const query::MatchNode* predicate;
    // True if the predicate is a conjunct of the filter itself, and not inside $elemMatch.
    bool is_top_level;
  };

  // What the filter requires of one field of a key, in a document without arrays.
  struct FieldBounds {
    query::ValueBounds values;
    // The conjuncts of the filter that all of these values satisfy.
    std::vector<const query::MatchNode*> exact_conjuncts;
  };

  struct KeyBounds {
    std::vector<document::KeyInterval> intervals;
    // See PlanScore.
    std::size_t selectivity = 0;
    std::size_t point_field_count = 0;
    // The conjuncts of the filter that every key in the intervals satisfies.
    std::vector<const query::MatchNode*> exact_conjuncts;
  };

  using Fields = std::span<const query::IndexField>;

  IndexPlanner(const query::MatchNode& filter, const query::Sort& sort, const PlanRequest& request,
               std::size_t combination_limit);

  void add_constraints(const query::MatchNode& node, const std::string& prefix);
  std::vector<FieldBounds> get_field_bounds(Fields fields) const;
  void add_expression_bounds(Fields fields, std::span<FieldBounds> bounds) const;
  KeyBounds combine_field_bounds(Fields fields, std::span<const FieldBounds> bounds) const;
  KeyBounds get_key_bounds(Fields fields, std::span<const FieldBounds> bounds) const;
  std::optional<KeyBounds> unite_branch_bounds(const query::MatchNode& disjunction, Fields fields,
                                               std::span<const FieldBounds> bounds) const;
  std::vector<query::ValueBounds> get_multikey_bounds(
      const query::IndexSpecification& specification, bool omits_undefined = false) const;
  std::optional<std::vector<document::KeyInterval>> find_multikey_union(
      const query::IndexSpecification& specification) const;
  std::optional<std::size_t> find_sort_start(const query::IndexSpecification& index) const;
  document::Direction get_sort_direction(const query::IndexField& first_field) const;
  std::optional<document::Direction> find_direction_after_equalities(
      const document::ShardKeyPattern& pattern, Fields fields) const;
  // Sets what follows from the plan's index and its `exact_conjuncts`. The scan replaces the values
  // of the first `merged_field_count` fields.
  void complete_index_plan(ScoredPlan& scored, std::vector<const query::MatchNode*> exact_conjuncts,
                           std::size_t merged_field_count) const;

  const query::MatchNode& filter_;
  const query::Sort& sort_;
  const PlanRequest& request_;
  // See query::combine_bounds. The branches of the filter's $or conjuncts share it.
  std::size_t combination_limit_;
  std::size_t branch_count_ = 0;
  std::vector<Constraint> constraints_;
};

}  // namespace waybill::shard
