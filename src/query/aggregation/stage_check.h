#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// True for a stage that no Pipeline runs, because it or its nested pipelines can need I/O. The
// router runs it between the Pipelines of the other stages.
bool is_router_stage(std::string_view name);

// Returns the stages before the first router stage.
std::span<const Field> get_leading_pure_stages(std::span<const Field> stages);

// Fails if a client's pipeline, or one that is nested in it, is invalid.
Status check_stages(DocumentView stages, const QueryContext& context);

}  // namespace waybill::query
