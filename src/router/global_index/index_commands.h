#pragma once

#include "router/context.h"

namespace waybill::router {

// For createIndexes and explain: makes this router know the global indexes of the request's
// collection. With `awaits_completion`, it waits for a while until their entries are read.
Task<Status> load_global_indexes(Context& context, bool awaits_completion);

Task<Status> run_verify_global_index(Context& context);

}  // namespace waybill::router
