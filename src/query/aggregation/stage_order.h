#pragma once

#include <span>
#include <string>

#include "query/query_context.h"

namespace waybill::query {

// Returns the BSON array of a pipeline with the same results, in which conditions, sorts and limits
// come as early as is useful. A stage then fails only on the documents that still reach it.
// Requires valid `stages` without aliases.
std::string reorder_stages(std::span<const Field> stages);

}  // namespace waybill::query
