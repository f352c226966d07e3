#pragma once

#include "router/context.h"

namespace waybill::router {

// Advances the router's clock to the request's $clusterTime and afterClusterTime, unless they are
// implausibly far ahead. Returns false if the read would wait on a follower for such a time.
bool observe_client_times(Context& context);

// For a request that observe_client_times rejected. The time may come from a node whose wall clock
// ran ahead, so this asks the cluster for its time until the check passes or the deadline does.
Task<Status> verify_client_times(Context& context);

// Appends $clusterTime and operationTime.
void append_cluster_times(Context& context);

}  // namespace waybill::router
