#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/logger.h"
#include "base/probe.h"
#include "checker/promises.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

struct SimulationOptions {
  BehaviorSelection behaviors;
  // Prints the parameters, and the log records of this level and above, to standard error.
  LogLevel log_level = LogLevel::off;
};

struct SimulationReport {
  checker::Violations violations;
  checker::History history;
  // Equal for runs that delivered the same bytes at the same times.
  std::uint64_t trace_hash = 0;
  ProbeCounts probe_counts;
  Duration simulated_time{};
  // From the end of the faults to the end of the recovery check.
  Duration recovery_time{};
};

// Runs one cluster with workloads and faults drawn from `seed`, then checks every promise.
SimulationReport run_simulation(std::uint64_t seed, const SimulationOptions& options = {});

// Returns the names that a BehaviorSelection may hold.
std::set<std::string> list_behavior_names();

}  // namespace waybill::simulation
