#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// A stage that maps each document to one document.
using Transformation = std::function<Result<std::string>(DocumentView)>;

// True for $project, $addFields, $set, $unset, $replaceRoot and $replaceWith.
bool is_transformation_stage(std::string_view name);
Result<Transformation> parse_transformation(const Field& stage, const QueryContext& context);

// Parses the array of stages of a pipeline-style update.
Result<std::vector<Transformation>> parse_update_pipeline(DocumentView stages,
                                                          const QueryContext& context);

}  // namespace waybill::query
