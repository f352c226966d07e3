#pragma once

#include <memory>

#include "messages/node.pb.h"
#include "messages/settings.pb.h"
#include "node/identity_file.h"
#include "node/settings.h"
#include "runtime/task_group.h"
#include "storage/engine.h"

namespace waybill::config {
class ConfigServer;
}  // namespace waybill::config
namespace waybill::replication {
class Replica;
class ReplicaSetClient;
struct Registration;
}  // namespace waybill::replication
namespace waybill::router {
class Router;
}  // namespace waybill::router
namespace waybill::rpc {
class Client;
class Server;
}  // namespace waybill::rpc
namespace waybill::shard {
class ShardServer;
}  // namespace waybill::shard
namespace waybill::storage {
class Store;
}  // namespace waybill::storage

namespace waybill::node {

class Monitor;
class SettingsFollower;

// One role wired onto a runtime. Destroying it stops the node at once, as a crash would.
class Node {
 public:
  // Opens the store and listens; blocks. A member then recovers its log in the background, and
  // calls Runtime::stop_on_fatal_error if that fails. A router does not use `engine_factory`.
  static Result<std::unique_ptr<Node>> create(Runtime& runtime, Settings settings,
                                              storage::EngineFactory engine_factory);
  ~Node();

  // Prepares for destruction so that clients see no error: a router finishes its commands, and a
  // primary hands over its leadership.
  Task<> shut_down();

  const Settings& get_settings() const { return settings_; }
  // After the process has loaded other credentials.
  void update_credentials(std::string monitoring_token, WallTime certificate_expiry) {
    settings_.monitoring_token = std::move(monitoring_token);
    settings_.certificate_expiry = certificate_expiry;
  }
  // A router or a spare that has reached the config service, or a primary or follower.
  bool is_ready() const;

  // Each is null for a router, and for a spare until it has become a member.
  storage::Store* get_store() { return store_.get(); }
  replication::Replica* get_replica() { return replica_; }

 private:
  Node(Runtime& runtime, Settings settings, storage::EngineFactory engine_factory);

  Status start_role();
  Status start_router();
  Status start_server();
  Status start_member();
  // Starts the node again as a member once it has an assignment.
  Task<> run_spare();
  Task<Result<replication::ReplicaSet>> locate_config();
  Task<Result<replication::Registration>> read_registration(Duration timeout);
  void start_clock_monitor();
  Status start_settings_follower();
  Task<Result<messages::ClusterSettings>> read_own_settings();
  replication::Options make_replication_options() const;
  Task<Result<messages::NodeStatus>> describe_node();
  Task<> await_recovery(Task<Status> recovery);

  Runtime& runtime_;
  Settings settings_;
  storage::EngineFactory engine_factory_;
  rpc::Identity identity_;
  DirectoryCluster directory_cluster_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<rpc::Client> client_;
  // Only for a shard's member, which it outlives.
  std::unique_ptr<replication::ReplicaSetClient> config_client_;
  // Outlives the router, whose clusterStatus commands use it.
  std::unique_ptr<Monitor> monitor_;
  std::unique_ptr<rpc::Server> server_;
  std::unique_ptr<router::Router> router_;
  std::unique_ptr<shard::ShardServer> shard_server_;
  std::unique_ptr<config::ConfigServer> config_server_;
  replication::Replica* replica_ = nullptr;
  std::unique_ptr<SettingsFollower> settings_follower_;
  bool is_registered_spare_ = false;
  bool is_stopping_ = false;
  TaskGroup tasks_;
};

}  // namespace waybill::node
