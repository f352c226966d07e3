#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "node/settings.h"
#include "runtime/file_system.h"

namespace waybill::cluster {

inline constexpr std::uint32_t members_per_set = 3;

struct NodeLayout {
  std::string get_address() const { return fmt::format("127.0.0.1:{}", port); }
  std::string get_metrics_address() const { return fmt::format("127.0.0.1:{}", metrics_port); }

  std::string name;
  node::Role role = node::Role::router;
  // Empty for a router.
  std::string set_name;
  std::uint16_t port = 0;
  std::uint16_t metrics_port = 0;
  // The member that it replaces, until that replacement has finished. Meanwhile its own settings
  // do not list it, so that it waits to be added.
  std::string replaced_name;
  // It starts as a spare. `role` and `set_name` follow the assignment in its data directory.
  bool is_spare = false;
  // A spare or force-members has replaced it, so only start-node starts it.
  bool is_retired = false;
};

// A cluster whose nodes all run on this host, under one directory:
//
//   cluster.toml          this structure
//   <node>/               a member's data directory
//   logs/<node>.log
//   run/<node>.toml       the node's settings, rewritten at each start
//   run/<node>.pid
struct Layout {
  std::string get_file_path() const { return directory + "/cluster.toml"; }
  std::string get_data_directory(const NodeLayout& node) const {
    return directory + "/" + node.name;
  }
  std::string get_log_path(const NodeLayout& node) const {
    return fmt::format("{}/logs/{}.log", directory, node.name);
  }
  std::string get_settings_path(const NodeLayout& node) const {
    return fmt::format("{}/run/{}.toml", directory, node.name);
  }
  std::string get_pid_path(const NodeLayout& node) const {
    return fmt::format("{}/run/{}.pid", directory, node.name);
  }

  // The entries of `directory` that belong to the cluster; cluster.toml is last.
  std::vector<std::string> list_owned_paths() const;
  Result<NodeLayout> find_node(std::string_view name) const;
  std::vector<NodeLayout> select_nodes(node::Role role) const;
  std::vector<NodeLayout> list_active_nodes() const;
  // Returns the config set, then the shards in the order in which they were added. They include the
  // members that spares have replaced.
  std::vector<replication::ReplicaSet> get_replica_sets() const;
  replication::ReplicaSet get_replica_set(std::string_view set_name) const;
  // The connection string, without a password.
  std::string get_uri() const;

  // Appends `added`, giving them consecutive ports from next_port and then consecutive metrics
  // ports. Returns them with their ports.
  Result<std::vector<NodeLayout>> add_nodes(std::vector<NodeLayout> added);
  // Validates and records "NAME=VALUE".
  Status add_setting(std::string_view assignment);

  // Absolute. Not stored, so the directory can be moved.
  std::string directory;
  std::string cluster_id;
  // Empty until `cluster init` or finalize-upgrade has returned it.
  std::string cluster_uuid;
  // The next start forms the cluster.
  bool awaits_init = false;
  // Wider than a port, so that it can be 65536.
  std::uint32_t next_port = 0;
  // Applied to every node.
  std::map<std::string, std::string> settings;
  std::vector<NodeLayout> nodes;
  // Shards that the next start registers with the config service.
  std::vector<std::string> unregistered_shards;
};

// Returns the members of a new replica set, without ports.
std::vector<NodeLayout> make_members(node::Role role, const std::string& set_name);

// Fails with not_found if `directory` holds no cluster.
Result<Layout> load_layout(FileSystem& file_system, const std::string& directory);
Status save_layout(FileSystem& file_system, const Layout& layout);

// Returns the content of the node's settings file.
std::string format_node_settings(const Layout& layout, const NodeLayout& node);
// Returns what a node reads from that file.
Result<node::Settings> make_node_settings(const Layout& layout, const NodeLayout& node);

}  // namespace waybill::cluster
