#include "node/cluster_follower.h"

#include "replication/replica.h"
#include "runtime/executor.h"

namespace waybill::node {
namespace {

constexpr Duration write_retry_delay = 1s;

}  // namespace

Status adopt_cluster(const rpc::Identity& identity, const DirectoryCluster& cluster) {
  rpc::ClusterState& state = *identity.cluster;
  if (!cluster.uuid.empty()) {
    if (!state.uuid.empty() && state.uuid != cluster.uuid) {
      return make_error(ErrorCode::invalid_options,
                        "the data of {} belongs to cluster_uuid={}, not to cluster_uuid={}",
                        identity.member_name, cluster.uuid, state.uuid);
    }
    state.uuid = cluster.uuid;
  }
  state.version = std::max(state.version, cluster.version);
  ++state.change_count;
  return {};
}

Task<> follow_cluster(Runtime& runtime, replication::Replica& replica,
                      const rpc::Identity& identity, const std::string& directory,
                      DirectoryCluster& stored) {
  while (true) {
    const DirectoryCluster applied{replica.get_cluster_version(),
                                   replica.get_replica_set().cluster_uuid()};
    // The file is ahead while the log is replayed, or after a recovery has given up the entry.
    if (applied == stored || applied.version < stored.version) {
      co_await replica.wait_for_replica_set(no_deadline);
      continue;
    }
    if (const Status adopted = adopt_cluster(identity, applied); !adopted.ok())
      co_return runtime.stop_on_fatal_error(adopted.error().message);
    auto write = [&file_system = runtime.get_file_system(), directory, identity, applied] {
      return write_identity_file(file_system, directory, identity, applied);
    };
    const Status written = co_await run_in_background(runtime, ThreadPool::bulk, std::move(write));
    if (written.ok()) {
      stored = applied;
    } else {
      WAYBILL_LOG(runtime, warning, "identity_not_stored", "{}", written.error().message);
      co_await sleep_for(runtime, write_retry_delay);
    }
  }
}

}  // namespace waybill::node
