#pragma once

#include "base/time.h"
#include "messages/cluster.pb.h"
#include "replication/commit_evidence.pb.h"
#include "rpc/method.h"

namespace waybill::messages::cluster_methods {

inline constexpr rpc::Method<InitializeClusterRequest, ClusterDescription> initialize_cluster{400};
inline constexpr rpc::Method<FinalizeUpgradeRequest, ClusterDescription> finalize_upgrade{401};
inline constexpr rpc::Method<AcceptEmptyCatalogRequest, ClusterDescription> accept_empty_catalog{
    583};
inline constexpr rpc::Method<ReadCommitEvidenceRequest, replication::CommitEvidence>
    read_commit_evidence{403};
// How long that method may wait for the routers.
inline constexpr Duration max_evidence_delay = 6s;

}  // namespace waybill::messages::cluster_methods
