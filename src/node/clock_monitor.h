#pragma once

#include <functional>

#include "replication/replica_set.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace waybill::node {

// Returns the host's wall clock minus the agreed time, or zero if they agree.
Duration measure_clock_error(Runtime& runtime);

void register_clock_handler(Runtime& runtime, rpc::Server& server);

// Keeps Runtime::get_agreed_clock() up to date with the wall clocks of this node and of the members
// of `get_peers()`: a member's own set, or the config service for a router.
Task<> run_clock_monitor(Runtime& runtime, rpc::Client& client,
                         std::function<const replication::ReplicaSet&()> get_peers);

}  // namespace waybill::node
