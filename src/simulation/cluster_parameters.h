#pragma once

#include "simulation/cluster.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// A monotonic clock runs fast or slow by at most this fraction.
inline constexpr double max_clock_drift = 0.045;

// The production defaults, with small log files and prompt expiry under TTL indexes.
node::Settings make_base_settings();

// Draws the cluster's size and tunables. Small limits make rare paths frequent with little data.
ClusterOptions draw_cluster_options(ParameterSource& source);

// The follower lag bound in true time, given that a follower's clock may run slow.
Duration get_max_true_follower_lag(const node::Settings& settings);

}  // namespace waybill::simulation
