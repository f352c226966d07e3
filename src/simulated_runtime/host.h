#pragma once

#include <string>

#include "simulated_runtime/disk.h"
#include "simulated_runtime/host_clock.h"

namespace waybill::simulated_runtime {

inline constexpr LatencyModel default_job_latency = {50us, 500us};

// A machine: the state that outlives its processes.
struct Host {
  std::string name;
  HostClock clock;
  Disk disk;
  // The duration of each background job, which includes its disk operations.
  LatencyModel job_latency = default_job_latency;
  // False from a power loss until a process starts. Traffic to the host is held meanwhile.
  bool has_power = true;
};

}  // namespace waybill::simulated_runtime
