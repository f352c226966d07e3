#pragma once

#include "router/context.h"

namespace waybill::router {

// The path of the main job. If the filter of the current find command names one document key, reads
// that document, appends the reply and returns true. Returns false, having appended nothing, if the
// command needs a scan.
Task<Result<bool>> try_point_read(Context& context);

}  // namespace waybill::router
