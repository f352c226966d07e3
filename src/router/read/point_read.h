#pragma once

#include "router/context.h"

namespace waybill::router {

// The path of the main job. If the current find command names one document key, or one shard key
// with limit 1, reads that document and appends the reply. Otherwise leaves the command to
// `run_scan`.
Task<Status> read_by_key_or_scan(Context& context, Task<Status> (*run_scan)(Context&));

}  // namespace waybill::router
