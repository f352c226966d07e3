#pragma once

// Lists the plans of a query that are worth an estimate of their cost.

#include <vector>

#include "shard/index/index_planner.h"

namespace waybill::shard {

struct CandidateSource {
  const IndexPlanner& planner;
  const PlanRequest& request;
  const document::ShardKeyPattern& pattern;
  std::vector<const Index*> indexes;
};

// See IndexSet::list_plans. `key_scan` is the planner's scan in key order. With `keeps_key_order`,
// the result is that scan, with ScanPlan::branches if they bound it.
std::vector<ScanPlan> list_candidate_plans(const CandidateSource& source, ScoredPlan key_scan,
                                           bool keeps_key_order);

}  // namespace waybill::shard
