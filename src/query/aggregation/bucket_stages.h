#pragma once

#include "document/builder.h"
#include "query/aggregation/stage.h"

namespace waybill::query {

// Appends the $group and the $sort that define a $bucket to the array `stages`.
Status expand_bucket(ValueView operand, Collation collation, document::Builder& stages);

Result<StagePointer> parse_bucket_auto_stage(ValueView operand, const QueryContext& context,
                                             const StageResources& resources);

}  // namespace waybill::query
