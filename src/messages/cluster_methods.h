#pragma once

#include "messages/cluster.pb.h"
#include "rpc/method.h"

namespace waybill::messages::cluster_methods {

inline constexpr rpc::Method<InitializeClusterRequest, ClusterDescription> initialize_cluster{400};
inline constexpr rpc::Method<FinalizeUpgradeRequest, ClusterDescription> finalize_upgrade{401};

}  // namespace waybill::messages::cluster_methods
