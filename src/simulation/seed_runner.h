#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "simulation/simulation.h"

namespace waybill::simulation {

struct SeedRunnerOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  // No further seed starts after this many failures.
  std::uint64_t max_failure_count = 20;
  SimulationOptions simulation;
};

struct SeedTotals {
  std::uint64_t seed_count = 0;
  std::vector<std::uint64_t> failed_seeds;
  std::uint64_t completed_operation_count = 0;
  std::uint64_t unknown_operation_count = 0;
  Duration simulated_time{};
  Duration max_recovery_time{};
  // The number of seeds that reached each probe, parallel to get_probe_names().
  ProbeCounts probe_seed_counts = ProbeCounts(get_probe_names().size());
};

// Runs the seed, a second time if `checks_determinism`, and prints its violations.
SimulationReport run_and_print_seed(std::uint64_t seed, const SimulationOptions& options,
                                    bool checks_determinism);

// Runs each seed in a child process, so that a failed CHECK or an endless loop fails only that
// seed, and prints the failures. Every 50th seed runs twice, to check determinism.
Result<SeedTotals> run_seeds(const SeedRunnerOptions& options);

}  // namespace waybill::simulation
