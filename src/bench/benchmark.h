#pragma once

#include "bench/options.h"
#include "bench/report.h"

namespace waybill::bench {

// Sets up and loads the collection, runs the workload and verifies the final state. Prints progress
// to standard error. SIGINT or SIGTERM ends the workload early, or aborts any other phase; call it
// before the process starts other threads. Fails only if the workload could not be started.
Result<Report> run_benchmark(const Options& options);

}  // namespace waybill::bench
