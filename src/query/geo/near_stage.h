#pragma once

#include <string>

#include "document/builder.h"
#include "query/query_context.h"

namespace waybill::query::geo {

// Appends the $match, the $sort and the $set that define a $geoNear to the array `stages`.
Status expand_near_stage(ValueView operand, const QueryContext& context, document::Builder& stages);

// True if the first of `stages` is a $geoNear that leaves the choice of its field to the indexes.
bool lacks_near_key(DocumentView stages);
// Requires lacks_near_key(stages).
std::string add_near_key(DocumentView stages, std::string_view path);

}  // namespace waybill::query::geo
