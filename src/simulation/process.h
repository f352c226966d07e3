#pragma once

#include <memory>
#include <optional>
#include <string>

#include "node/node.h"
#include "replication/administration.pb.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::simulation {

inline const std::string data_directory = "/data";
inline const std::string store_directory = "/data/store";
inline const std::string spare_set_name = "spare";

// One node on its own host, across restarts.
class Process {
 public:
  Process(simulated_runtime::World& world, node::Settings settings)
      : world_(world), settings_(std::move(settings)) {}
  ~Process() { kill(); }

  // Does nothing if the node is running. A failure to start is reported as a fatal error.
  void start();
  // Takes effect at the next start.
  void set_cluster_uuid(std::string uuid) { settings_.cluster_uuid = std::move(uuid); }
  // As SIGKILL. Does nothing if the node is down.
  void kill();
  void lose_power();
  // Kills the node and makes start() do nothing from now on.
  void retire();
  // The checkers no longer count it as a member of its set, which has replaced it.
  void detach_from_set() { set_name_ = "replaced-" + get_set_name(); }
  // As SIGTERM: the node stops when it has handed over its work.
  void shut_down();
  // As `waybill cluster trust-disk`, without waiting. Requires a running member.
  void trust_disk();
  void pause();
  void resume();
  // These kill the node first.
  void wipe_disk() { restore_disk({}); }
  void restore_disk(const simulated_runtime::DiskImage& image);
  simulated_runtime::DiskImage capture_disk() {
    return get_host().disk.capture_image(data_directory);
  }

  // True also while paused.
  bool is_running() const { return runtime_ && !runtime_->has_crashed(); }
  // True if the node stopped by itself, in a disk operation or after shut_down, and has not been
  // killed since.
  bool has_stopped() const { return runtime_ && runtime_->has_crashed(); }
  // Requires has_stopped().
  const std::optional<std::string>& get_fatal_error() const { return runtime_->get_fatal_error(); }
  bool is_retired() const { return is_retired_; }
  bool is_running_member() const { return is_running() && node_->get_replica() != nullptr; }
  bool is_primary() const;
  // True for a running member that is neither recovering nor rebuilding.
  bool is_serving() const;
  // Requires is_running(). Empty unless it is a member.
  replication::MemberStatus get_status() const;
  // Reads every key, without the node noticing a failure. Requires a running member.
  bool can_read_store() const;

  const std::string& get_name() const { return settings_.name; }
  // Empty for a router. For a spare, spare_set_name until it has first become a member.
  const std::string& get_set_name() const;
  const std::string& get_address() const { return settings_.listen_address; }
  simulated_runtime::Host& get_host() { return world_.get_host(get_name()); }
  // These require is_running().
  node::Node& get_node() { return *node_; }
  simulated_runtime::SimulatedRuntime& get_runtime() { return *runtime_; }

 private:
  Task<> run_shutdown();
  Task<> run_trust_disk();

  simulated_runtime::World& world_;
  node::Settings settings_;
  mutable std::string set_name_ =
      settings_.role == node::Role::spare ? spare_set_name : settings_.set_name;
  std::optional<simulated_runtime::SimulatedRuntime> runtime_;
  std::unique_ptr<node::Node> node_;
  std::optional<TaskGroup> shutdown_task_;
  std::optional<TaskGroup> trust_task_;
  bool is_retired_ = false;
};

}  // namespace waybill::simulation
