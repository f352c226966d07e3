#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "shard/ownership/schema.h"
#include "shard/state/contexts.h"
#include "shard/statistics/segment_map.h"

namespace waybill::shard {

// Divides `interval`, in the state that is applied when the task starts, into adjacent pieces of at
// least `piece_bytes` whose bounds are shard keys. The pieces end before interval.max if there
// would be more than `max_piece_count`. The I/O budget paces the scan while `is_paced` returns
// true.
Task<Result<std::vector<MeasuredInterval>>> measure_interval(
    LogContext& context, std::shared_ptr<const Schema> schema, KeyInterval interval,
    std::int64_t piece_bytes, std::size_t max_piece_count, std::function<bool()> is_paced);

// See messages::SplitKeysRequest.
Task<Result<messages::SplitKeysReply>> find_split_keys(LogContext& context,
                                                       const messages::SplitKeysRequest& request);

}  // namespace waybill::shard
