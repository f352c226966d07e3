#pragma once

#include "simulation/load_faults.h"
#include "simulation/load_generator.h"
#include "simulation/replica_monitor.h"
#include "simulation/simulation.h"

namespace waybill::simulation {

// A cluster with default settings under an open-loop load that continues through one fault and
// after it. Stalls must stay within the fault's StallLimits, latency must return to normal as fast
// as the spare capacity allows, and no election may follow the fault.
class LoadSimulation {
 public:
  LoadSimulation(simulated_runtime::World& world, ParameterSource& source);

  // Returns the report's violations and recovery time.
  SimulationReport run();

 private:
  // Returns for how long requests stalled after the fault.
  Duration run_load();
  void check_stall(const char* checker, std::size_t shard_index, Duration normal_latency,
                   std::pair<Duration, Duration> interval, std::optional<Duration> max_stall);
  void check_goodput(const StallLimits& limits, std::pair<Duration, Duration> interval);
  void check_no_election(std::uint64_t term_sum, const char* occasion);
  std::uint64_t sum_terms();
  void print_timeline() const;

  simulated_runtime::World& world_;
  Recorder recorder_;
  Cluster cluster_;
  ReplicaMonitor monitor_;
  LoadGenerator generator_;
  LoadFaults faults_;
};

}  // namespace waybill::simulation
