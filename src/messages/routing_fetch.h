#pragma once

#include "messages/config_methods.h"
#include "replication/replica_set_client.h"

namespace waybill::messages {

// A routing::RoutingCache::Fetcher.
inline Task<Result<routing::RoutingReply>> fetch_routing(
    replication::ReplicaSetClient& config_client, const routing::RoutingRequest& request,
    MonotonicTime deadline) {
  constexpr auto method = config_methods::get_routing;
  return request.is_linearizable()
             ? config_client.call_primary_idempotent(method, request, deadline)
             : config_client.call_any_member(method, request, deadline);
}

}  // namespace waybill::messages
