#include "checker/stalls.h"

#include <algorithm>

namespace waybill::checker {

Duration measure_stall(std::span<const RequestTiming> requests, Duration normal_latency,
                       Duration start_time, Duration end_time) {
  Duration stall{};
  Duration counted_until = start_time;
  for (const RequestTiming& request : requests) {
    const Duration normal_end_time = request.arrival_time + normal_latency;
    if (request.has_succeeded && request.end_time <= normal_end_time) continue;
    const Duration stall_start = std::max(request.arrival_time, counted_until);
    const Duration stall_end = std::min(std::max(request.end_time, normal_end_time), end_time);
    if (stall_end <= stall_start) continue;
    stall += stall_end - stall_start;
    counted_until = stall_end;
  }
  return stall;
}

Duration compute_drain_time(double utilization, double capacity_fraction, Duration fault_duration) {
  const double deficit = std::max(utilization - capacity_fraction, 0.0);
  return std::chrono::round<Duration>(fault_duration * deficit / (1 - utilization));
}

}  // namespace waybill::checker
