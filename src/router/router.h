#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "replication/replica_set.pb.h"
#include "router/options.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::router {

struct Services;

// The router role: serves the MongoDB wire protocol. It keeps no durable state.
class Router {
 public:
  Router(Runtime& runtime, rpc::Identity identity, replication::ReplicaSet config_set,
         Options options = {});
  ~Router();

  // Listens for clients on `address` ("host:port"). Does not wait for the config service.
  Status start(const std::string& address);
  // Requires a successful start().
  std::uint16_t get_port() const { return port_; }
  // True once the config service has answered, and until shut_down() begins.
  bool is_ready() const;
  // Only the fields of node::list_changeable_settings may be changed.
  Options& get_options();

  // Tells drivers to use other routers, lets running commands finish and closes all connections.
  // Waits for as long as a command makes progress, or until killOp ends it.
  Task<> shut_down();

 private:
  void accept_connection(std::unique_ptr<Stream> stream);
  // Suspends until no connection is open, or until `deadline`.
  Task<> wait_for_connections(MonotonicTime deadline);

  std::unique_ptr<Services> services_;
  std::uint16_t port_ = 0;
  std::unique_ptr<Listener> listener_;
  TaskGroup connection_tasks_;
};

}  // namespace waybill::router
