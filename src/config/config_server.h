#pragma once

#include <memory>

#include "config/options.h"
#include "replication/replica.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "storage/store/store.h"

namespace waybill::config {

// One member of the config service. Every member serves routing tables. The primary also changes
// the catalog and drives the operations that involve shards, resuming those of its predecessor.
class ConfigServer {
 public:
  // Registers the config and replication methods on `server`. The arguments outlive this object,
  // and Server::stop() precedes its destruction.
  ConfigServer(Runtime& runtime, Options options, rpc::Server& server, rpc::Client& client,
               storage::Store& store);
  ~ConfigServer();

  // Recovers the catalog and joins the replica set.
  Task<Status> start();

  replication::Replica& get_replica();
  // Only the fields of node::list_changeable_settings may be changed.
  Options& get_options();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace waybill::config
