#pragma once

#include "bench/workload.h"
#include "runtime/file_system.h"

namespace waybill::bench {

// The file of --history, which passes a generator's WriteHistory to its next run.

// With --skip-load and an existing file, fills the new `workload` from it and returns true. Fails
// if the path holds anything but a history, or with --skip-load that of other data options.
Result<bool> read_history_file(FileSystem& file_system, Workload& workload);

// Requires that no request is in flight. Does nothing without --history.
Status write_history_file(FileSystem& file_system, Workload& workload);

}  // namespace waybill::bench
