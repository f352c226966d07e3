#pragma once

#include "router/context.h"
#include "router/protocol/operation_storage.h"

namespace waybill::router {

// The path of the main job. If the current find command names one document key, or one shard key
// with limit 1, the operation reads that document and appends the reply. Otherwise it leaves the
// command to `run_scan`.
Operation& create_point_read(Context& context, OperationStorage& storage,
                             Task<Status> (*run_scan)(Context&));

}  // namespace waybill::router
