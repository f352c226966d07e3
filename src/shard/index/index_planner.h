#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "query/sort.h"
#include "query/value_bounds.h"
#include "shard/index/index_set.h"

namespace waybill::shard {

// How well an access path serves a query; greater is better. There are no statistics, so that every
// shard chooses alike.
struct PlanScore {
  // The bounds are a list of unique keys.
  bool is_unique_lookup = false;
  // Two for each leading field with equalities, and one for a range after them.
  std::size_t selectivity = 0;
  bool provides_sort = false;

  auto operator<=>(const PlanScore&) const = default;
};

struct ScoredPlan {
  ScanPlan plan;
  PlanScore score;
};

// Returns the share of `combination_limit` of each branch of the $or conjuncts of `filter`.
std::size_t get_branch_limit(const query::MatchNode& filter, std::size_t combination_limit);

// Plans the scans that can answer one filter and sort, which must outlive the planner.
class IndexPlanner {
 public:
  // See query::combine_bounds for `combination_limit`.
  IndexPlanner(const query::MatchNode& filter, const query::Sort& sort,
               std::size_t combination_limit = query::max_combination_count);

  // The plan's intervals are of document keys. Only a branch needs them: the router has already
  // restricted a scan to the filter's keys.
  // With `is_partial_filter`, the filter is one window of a longer list of keys, whose documents
  // the router must sort together. See PlanRequest for `allows_reversal`.
  ScoredPlan plan_key_scan(const document::ShardKeyPattern& pattern, bool is_partial_filter = false,
                           bool allows_reversal = false) const;
  ScoredPlan plan_index_scan(const Index& index) const;
  // Returns a sorted plan that has ScanPlan::merged_prefixes, if there is one.
  std::optional<ScoredPlan> plan_merged_scan(const Index& index) const;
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

  struct KeyBounds {
    query::CompoundBounds bounds;
    // True if the bounds enforce the whole filter.
    bool is_exact = false;
  };

  void add_constraints(const query::MatchNode& node, const std::string& prefix);
  KeyBounds get_single_key_bounds(std::span<const query::IndexField> fields) const;
  std::vector<query::ValueBounds> get_multikey_bounds(
      const query::IndexSpecification& specification) const;
  std::optional<std::size_t> find_sort_start(const query::IndexSpecification& index,
                                             std::span<const query::ValueBounds> bounds) const;
  std::optional<document::Direction> find_direction_after_equalities(
      const document::ShardKeyPattern& pattern, std::span<const query::IndexField> fields) const;
  std::optional<ScoredPlan> plan_union(const Index& index) const;

  const query::MatchNode& filter_;
  const query::Sort& sort_;
  std::size_t combination_limit_;
  std::vector<Constraint> constraints_;
  bool omits_undefined_ = false;
};

}  // namespace waybill::shard
