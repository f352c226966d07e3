#include "replication/control/cluster_identity.h"

#include <algorithm>

#include "replication/membership.h"

namespace waybill::replication {

Task<Status> join_cluster(std::shared_ptr<Leadership> leadership, ClusterVersion version,
                          std::string cluster_uuid, MonotonicTime deadline) {
  if (version > newest_cluster_version) {
    co_return make_error(ErrorCode::unsupported_format,
                         "cluster_version={} is of a later release than that of {}", version,
                         leadership->get_context().name);
  }
  while (leadership->is_serving()) {
    CO_RETURN_IF_ERROR(co_await leadership->wait_for_membership(deadline));
    if (!leadership->is_serving()) break;
    ReplicaSet members = leadership->get_consensus().get_core().get_members();
    if (cluster_uuid.empty()) cluster_uuid = members.cluster_uuid();
    if (!members.cluster_uuid().empty() && members.cluster_uuid() != cluster_uuid) {
      co_return make_error(ErrorCode::illegal_operation,
                           "{} has cluster_uuid={}, and cannot join cluster_uuid={}",
                           members.name(), members.cluster_uuid(), cluster_uuid);
    }
    if (get_cluster_version(members) >= version && members.cluster_uuid() == cluster_uuid)
      co_return Status();
    members.set_cluster_version(std::max(members.cluster_version(), to_underlying(version)));
    members.set_cluster_uuid(cluster_uuid);
    WAYBILL_LOG(leadership->get_context().runtime, info, "cluster_version_raised",
                "cluster_version={} cluster_uuid={}",
                get_cluster_version_name(get_cluster_version(members)), cluster_uuid);
    leadership->append_entry(EntryKind::membership, members.SerializeAsString(), true);
  }
  co_return leadership->make_inactive_error();
}

}  // namespace waybill::replication
