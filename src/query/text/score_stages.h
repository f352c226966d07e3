#pragma once

// {$meta: "textScore"}. Documents have no metadata, so a hidden field carries the score from the
// first stage to the last one that reads it.

#include <string>

#include "query/aggregation/stage.h"
#include "query/pipeline.h"

namespace waybill::query::text {

inline constexpr std::string_view score_field = "\x01textScore";
// Sets the hidden field. Its operand is that of $text, or null where the input must have a score
// already. A view with a search takes the place of such a stage, which otherwise fails.
inline constexpr std::string_view set_score_stage = "$_setTextScore";
// $jsonSchema of a document without the hidden field.
inline constexpr std::string_view scored_schema_operator = "$_scoredJsonSchema";

Result<StagePointer> parse_score_stage(ValueView operand, const QueryContext& context);

bool reads_score(ValueView specification);

// Returns equivalent stages without $meta. `stages` have no aliases, and need not be valid. With
// `may_follow_view`, the search can be in stages that are prepended to the result later.
Result<std::string> replace_score_references(std::string stages, bool may_follow_view);

// Returns the stages of a find command whose sort or projection reads the score.
std::string make_find_stages(const PipelinePlan& find);

}  // namespace waybill::query::text
