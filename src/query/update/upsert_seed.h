#pragma once

#include <string>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// Returns the document that an upsert starts from: the equalities that `filter` requires, in its
// order. With `seeds_only_id`, as for a replacement, only that of `_id`.
Result<std::string> build_upsert_seed(DocumentView filter, bool seeds_only_id);

}  // namespace waybill::query
