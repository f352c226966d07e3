#pragma once

#include "router/read/query_plan.h"

namespace waybill::router {

// Returns `let_variables` with the collection's text index, which a $text needs. Fails if it has
// none.
Task<Result<std::string>> bind_text_index(Context& context, std::string collection_name,
                                          std::string let_variables);

// Prepares a plan with a $text for its shards, and leaves any other as it is.
Task<Status> bind_text_search(Context& context, QueryPlan& plan);

}  // namespace waybill::router
