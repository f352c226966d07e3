#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/administrator.h"
#include "cluster/layout.h"

namespace waybill::cluster {

struct StartOptions {
  static constexpr std::uint32_t default_shard_count = 3;
  static constexpr std::uint32_t default_router_count = 2;
  static constexpr std::uint16_t default_base_port = 27017;

  // These shape a new cluster. An existing one keeps its own shape.
  std::optional<std::uint32_t> shard_count;
  std::optional<std::uint32_t> router_count;
  std::optional<std::uint16_t> base_port;
  // An existing cluster gets further spares until it has had this many.
  std::uint32_t spare_count = 0;
  // "NAME=VALUE", kept for later starts.
  std::vector<std::string> assignments;
};

// Fails unless a cluster that was started with `options` can have `layout`.
Status check_start_options(const Layout& layout, const StartOptions& options);

// The operations of `waybill cluster` on a cluster directory. Every one blocks.
class LocalCluster {
 public:
  static Result<LocalCluster> open(const std::string& directory);
  // Creates or restarts the cluster in `directory`, and waits until it serves requests.
  static Result<LocalCluster> start(const std::string& directory, const StartOptions& options);

  const Layout& get_layout() const { return layout_; }
  Administrator& get_administrator() { return *administrator_; }

  // As Layout::get_replica_sets, but with the members that the running ones report.
  std::vector<replication::ReplicaSet> list_current_sets();
  // Returns the BSON form of `waybill cluster status --json`.
  std::string describe_nodes();
  Status start_node(const std::string& name);
  Status stop_node(const std::string& name);
  // Restarts the nodes one at a time, each once the previous one is ready.
  Status restart_nodes(const std::vector<std::string>& assignments);
  Status stop();
  // Deletes the files that the cluster created, and the directory if nothing else is in it.
  Status destroy();

  // Puts the cluster's UUID into the settings of the nodes that start from now on.
  Status record_cluster(const messages::ClusterDescription& cluster);

  // Starts a new shard, and returns it.
  Result<replication::ReplicaSet> add_shard(bool should_register);
  // Replaces a member with a new one on new ports, and returns that one. Resumes an interrupted
  // replacement of the same member.
  Result<NodeLayout> replace_member(const std::string& name);
  // Calls Administrator::force_members with two new members. The lost ones keep their data.
  Status force_members(const replication::ReplicaSet& replica_set, const std::string& kept_name);

 private:
  LocalCluster(Layout layout, std::unique_ptr<Administrator> administrator)
      : layout_(std::move(layout)), administrator_(std::move(administrator)) {}

  static Result<LocalCluster> connect(Layout layout);
  RealRuntime& get_runtime() { return administrator_->get_runtime(); }
  // Applies `edit` to the stored layout, which another command may have changed, and saves it.
  Status update_layout(const std::function<Status()>& edit);
  // Notes which members spares have replaced, while the running nodes still tell.
  Status record_retirements();
  // Starts the config members and forms the cluster.
  Status initialize();
  Status start_and_register(const std::vector<NodeLayout>& nodes);

  Layout layout_;
  std::unique_ptr<Administrator> administrator_;
};

}  // namespace waybill::cluster
