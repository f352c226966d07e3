#pragma once

// {$meta: "textScore"}. Documents have no metadata, so a hidden field carries the score from the
// first stage to the last one that reads it.

#include <string>

#include "query/aggregation/stage.h"
#include "query/pipeline.h"

namespace waybill::query::text {

// Sets the hidden field. Its operand is that of $text.
inline constexpr std::string_view set_score_stage = "$_setTextScore";

Result<StagePointer> parse_score_stage(ValueView operand, const QueryContext& context);

bool reads_score(ValueView specification);

// Returns equivalent stages without $meta. `stages` have no aliases, and need not be valid.
Result<std::string> replace_score_references(std::string stages);

// Returns the stages of a find command whose sort or projection reads the score.
std::string make_find_stages(const PipelinePlan& find);

}  // namespace waybill::query::text
