#pragma once

#include <span>

#include "base/time.h"

namespace waybill::checker {

// One request of an open-loop load, over all its attempts.
struct RequestTiming {
  // When it was due, which may be before a connection was free.
  Duration arrival_time{};
  Duration end_time{};
  bool has_succeeded = false;
};

// Returns for how long, within [start_time, end_time], some request was outstanding that failed or
// took longer than `normal_latency`. A failed request counts as outstanding for at least
// `normal_latency`. Requires `requests` in order of arrival.
Duration measure_stall(std::span<const RequestTiming> requests, Duration normal_latency,
                       Duration start_time, Duration end_time);

// Returns how long a resource takes to work off its backlog. `utilization`, which is below 1, is
// the load's share of its full capacity. It had `capacity_fraction` of that for `fault_duration`.
Duration compute_drain_time(double utilization, double capacity_fraction, Duration fault_duration);

}  // namespace waybill::checker
