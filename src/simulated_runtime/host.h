#pragma once

#include <string>

#include "base/bytes.h"
#include "simulated_runtime/disk.h"
#include "simulated_runtime/host_clock.h"

namespace waybill::simulated_runtime {

inline constexpr LatencyModel default_job_latency = {50us, 500us};

// The CPU time that a process's event loop is charged. With these defaults, work takes no time.
struct CpuCosts {
  Duration per_resumption{};
  // Loops that work for a time slice read the clock as they go, so this ends their slices.
  Duration per_clock_reading{};
  // Of network input and output.
  Duration per_kibibyte{};
};

// A machine: the state that outlives its processes.
struct Host {
  void charge_for_bytes(std::size_t byte_count) {
    if (is_in_turn) turn_cpu_time += cpu_costs.per_kibibyte * byte_count / kibibyte;
  }

  std::string name;
  HostClock clock;
  Disk disk;
  // The duration of each background job, which includes its disk operations.
  LatencyModel job_latency = default_job_latency;
  // False from a power loss until a process starts. Traffic to the host is held meanwhile.
  bool has_power = true;
  CpuCosts cpu_costs;
  bool is_in_turn = false;
  // What the running turn has been charged. The process's clocks and output are this much ahead of
  // the world's time. Zero between turns.
  Duration turn_cpu_time{};
};

}  // namespace waybill::simulated_runtime
