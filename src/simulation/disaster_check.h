#pragma once

#include "simulation/client.h"
#include "simulation/replica_monitor.h"

namespace waybill::simulation {

// Replaces the recovery check after a replica set has lost its data. It reads and writes every key
// through every router, before and after an operator restarts the routers and registers the shards
// again, so that the history shows any wrong answer. It also requires that a set whose every copy
// is damaged has kept one of them. `collections` are the recorded ones.
Task<> check_after_disaster(Cluster& cluster, Recorder& recorder, ReplicaMonitor& monitor,
                            std::vector<std::string> collections);

}  // namespace waybill::simulation
