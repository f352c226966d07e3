#pragma once

#include "router/context.h"
#include "router/read/query_plan.h"

namespace waybill::router {

// Writes the documents of `source`, the stages before {$merge: operand}, to that stage's
// collection. `plan` is theirs. After a failure, some may have been written.
Task<Status> run_merge_stage(Context& context, const QueryPlan& plan, DocumentSource& source,
                             ValueView operand);

}  // namespace waybill::router
