#pragma once

#include "router/commands/command_table.h"
#include "router/context.h"

namespace waybill::router {

// Advances the router's clock to the request's $clusterTime and afterClusterTime, unless they are
// implausibly far ahead. Returns false if a write or a follower read must be ordered after such a
// time, or if the command needs a wall time and the router has just started.
bool observe_client_times(Context& context, const Command& command);

// For a request that observe_client_times rejected. Cluster time may be ahead of the wall clocks,
// so this asks the primaries for theirs: once for a write, and until the deadline for a read.
Task<Status> verify_client_times(Context& context, const Command& command);

// Appends $clusterTime and operationTime.
void append_cluster_times(Context& context);

}  // namespace waybill::router
