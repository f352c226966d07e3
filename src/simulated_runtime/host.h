#pragma once

#include <set>
#include <string>

#include "base/bytes.h"
#include "runtime/executor.h"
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
  void charge_cpu_time(Duration cost) {
    if (is_in_turn) turn_cpu_time += cost;
  }
  // For work that is proportional to the amount of data.
  void charge_data_cost(Duration cost) {
    if (!is_in_turn || cost == 0ns) return;
    total_data_cost += cost;
    turn_cpu_time += std::chrono::round<Duration>(cost / cpu_speed);
  }
  void charge_for_bytes(std::size_t byte_count) {
    charge_data_cost(cpu_costs.per_kibibyte * byte_count / kibibyte);
  }

  std::string name;
  HostClock clock;
  Disk disk;
  // The duration of each background job, which includes its disk operations.
  LatencyModel job_latency = default_job_latency;
  // False from a power loss until a process starts. Traffic to the host is held meanwhile.
  bool has_power = true;
  // Jobs of these pools neither start nor end.
  std::set<ThreadPool> hung_pools;
  // Limits the writes of all jobs together, unless it is zero.
  std::uint64_t disk_bytes_per_second = 0;
  SimulatedTime disk_idle_time{};
  CpuCosts cpu_costs;
  // Without costs, only the scheduler's clock advances, by this for each unit of work. A large
  // value makes tasks yield wherever they may.
  Duration uncharged_unit_time = 1us;
  // Divides the data costs, so that one request can stand for many. Heartbeats and probes, whose
  // rate does not grow with the load, keep their real cost.
  double cpu_speed = 1;
  // After each turn, other processes have the CPU for this long.
  Duration run_queue_delay{};
  // The sum of the undivided data costs.
  Duration total_data_cost{};
  bool is_in_turn = false;
  // What the running turn has been charged. The process's clocks and output are this much ahead of
  // the world's time. Zero between turns.
  Duration turn_cpu_time{};
};

}  // namespace waybill::simulated_runtime
