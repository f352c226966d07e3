#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// Returns `stages` with $count and $sortByCount rewritten as the stages that define them.
Result<std::string> expand_stage_aliases(DocumentView stages);

// Returns how many input documents `stages` use, if they start with $skip and $limit stages that
// bound the number.
std::optional<std::int64_t> get_needed_count(std::span<const Field> stages);

}  // namespace waybill::query
