#pragma once

// A query is planned as if its collection were no view and had no default collation. Its scan
// checks that against the routing table, and the query is planned again if it differs. So an
// ordinary collection costs nothing, and a stale table costs a retry.

#include "router/read/query_plan.h"

namespace waybill::router {

// Returns `plan` for the collection as the routing table has it. Call it after a scan has failed
// with plan_needs_resolution.
Task<Result<QueryPlan>> resolve_plan(Context& context, QueryPlan plan);

// Gives a plan without a collation that of its collection, as of a linearizable read.
Task<Status> pin_collation(Context& context, QueryPlan& plan);

// Returns the results of the plan's scan and its router stages.
Task<Result<std::unique_ptr<DocumentSource>>> open_collection_source(Context& context,
                                                                     QueryPlan plan);

}  // namespace waybill::router
