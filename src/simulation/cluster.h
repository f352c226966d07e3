#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "replication/replica_set_client.h"
#include "simulation/message_tap.h"
#include "simulation/process.h"

namespace waybill::simulation {

inline const std::string config_set_name(node::config_set_name);
inline const std::string client_host_name = "client";

struct ClusterOptions {
  int shard_count = 2;
  int router_count = 2;
  // Named "spare-0", ...
  int spare_count = 0;
  // The tunables of every node. The cluster fills in names, addresses and directories.
  node::Settings settings;
  // With release_0_2, the cluster is one that has been upgraded but not finalized.
  ClusterVersion initial_cluster_version = newest_cluster_version;
};

// Routers, shards and the config service in one World, with a host named "client" that is never
// faulted. Routers are "router-0", ...; members are "config-0", ..., "shard0-0", ...
class Cluster {
 public:
  // Starts the nodes. The shards serve nothing until register_shards has succeeded.
  Cluster(simulated_runtime::World& world, ClusterOptions options);

  // First forms the cluster, unless an earlier call has.
  Task<Status> register_shards(MonotonicTime deadline);
  // Starts the members of another shard and returns its name.
  std::string start_shard();
  Task<Status> register_shard(std::string name, MonotonicTime deadline);
  // Repeats finalize-upgrade until it succeeds or `deadline` has passed.
  Task<Status> finalize_upgrade(MonotonicTime deadline);
  // Starts an empty node that waits to be added to the set.
  Process& start_successor(const std::string& set_name);

  // Starts a router that requires logins. get_router_addresses omits it.
  Process& start_secure_router();

  Process& get_process(const std::string& name);
  std::deque<Process>& get_processes() { return processes_; }
  // Includes successors, former spares and retired members. The empty name selects the routers.
  std::vector<Process*> get_members(const std::string& set_name);
  // Returns the member that is primary in the highest term, or null.
  Process* find_primary(const std::string& set_name);
  // Every shard that was ever started.
  const std::vector<std::string>& get_shard_names() const { return shard_names_; }
  std::vector<std::string> get_set_names() const;
  std::vector<std::string> get_router_addresses();

  // Sends internal requests from the client host, as the command line tools do.
  replication::ReplicaSetClient& get_set_client(const std::string& set_name);
  rpc::Client& get_rpc_client() { return rpc_client_; }
  simulated_runtime::SimulatedRuntime& get_client_runtime() { return client_runtime_; }
  simulated_runtime::World& get_world() { return world_; }
  MessageTap& get_message_tap() { return message_tap_; }
  const node::Settings& get_settings() const { return options_.settings; }

 private:
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_config_until_accepted(rpc::Method<Request, Reply> method,
                                                 Request request, MonotonicTime deadline);
  Task<Status> initialize_cluster(MonotonicTime deadline);
  void start_members(node::Role role, const std::string& set_name);
  void start_process(node::Role role, const std::string& name, const std::string& set_name);

  simulated_runtime::World& world_;
  ClusterOptions options_;
  MessageTap message_tap_;
  std::deque<Process> processes_;
  std::vector<std::string> shard_names_;
  std::set<std::string> registered_names_;
  bool is_initialized_ = false;
  simulated_runtime::SimulatedRuntime client_runtime_;
  rpc::Client rpc_client_;
  std::map<std::string, replication::ReplicaSetClient> set_clients_;
};

}  // namespace waybill::simulation
