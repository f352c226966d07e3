#pragma once

#include "bench/report.h"
#include "bench/workload.h"

namespace waybill::bench {

// Moves a random range to another shard every options.move_interval_ms until the run ends, and
// adds the counts and durations to `report`. A move that outlasts the interval delays the next.
Task<> move_ranges(Runtime& runtime, Workload& workload, Administrator& administrator,
                   Report& report);

}  // namespace waybill::bench
