#pragma once

#include <memory>

#include "replication/replica.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "shard/options.h"
#include "storage/store/store.h"

namespace waybill::shard {

// One member of a shard. It checks and serves the routers' requests, and as primary it also carries
// out the config service's operations.
class ShardServer {
 public:
  // Registers the shard and replication methods on `server`. The arguments outlive this object, and
  // Server::stop() precedes its destruction.
  ShardServer(Runtime& runtime, Options options, rpc::Server& server, rpc::Client& client,
              storage::Store& store);
  ~ShardServer();

  // Recovers the log and the catalog, and joins the replica set.
  Task<Status> start();

  replication::Replica& get_replica();
  // Only the fields of node::list_changeable_settings may be changed.
  Options& get_options();
  // Of the collections that have lost ranges.
  std::uint32_t get_lost_collection_count() const;

 private:
  class Components;

  std::unique_ptr<Components> components_;
};

}  // namespace waybill::shard
