#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// Returns a BSON array, or no bytes if `stages` is empty.
std::string encode_stages(std::span<const Field> stages);

bool starts_with_documents(DocumentView stages);

// Returns `stages` with $count, $sortByCount, $bucket, $geoNear and $documents rewritten as the
// stages that define them, and with the result of text::replace_score_references.
Result<std::string> expand_stage_aliases(DocumentView stages, const QueryContext& context,
                                         bool may_follow_view = false);

// Returns how many input documents `stages` use, if they start with $skip and $limit stages that
// bound the number.
std::optional<std::int64_t> get_needed_count(std::span<const Field> stages);

}  // namespace waybill::query
