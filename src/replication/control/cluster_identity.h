#pragma once

#include <memory>
#include <string>

#include "base/cluster_version.h"
#include "replication/leadership.h"

namespace waybill::replication {

// See Replica::join_cluster.
Task<Status> join_cluster(std::shared_ptr<Leadership> leadership, ClusterVersion version,
                          std::string cluster_uuid, MonotonicTime deadline);

}  // namespace waybill::replication
