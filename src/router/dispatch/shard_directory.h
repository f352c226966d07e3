#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "messages/config.pb.h"
#include "replication/replica_set_client.h"
#include "router/options.h"
#include "routing/routing_cache.h"

namespace waybill::router {

// The shards' names and clients. It loads all shards at once, so a running router can reach each of
// them while the config service is down.
class ShardDirectory {
 public:
  ShardDirectory(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                 replication::ReplicaSetClient& config_client,
                 routing::RoutingCache& routing_cache);

  // Loads the shards in the background, repeating until the config service answers.
  void start_loading();
  bool is_loaded() const { return last_loaded_round_ > 0; }

  // Suspends until a load that began after this call has finished. Loads are coalesced.
  Task<Status> reload_shards(MonotonicTime deadline);
  // Adds the shards of `reply` that are new, and their members' newer addresses.
  void install_shards(const messages::ListShardsReply& reply);

  // Returns null if the shard is unknown. The client lives as long as the directory.
  replication::ReplicaSetClient* find_client(ShardId shard) {
    const auto found = clients_.find(shard);
    return found == clients_.end() ? nullptr : found->second.get();
  }
  // Returns the number as text if the shard is unknown.
  std::string get_shard_name(ShardId shard) const;

  // A shard of the collection does not answer, so it may have been removed or moved. Refreshes the
  // shards and that collection's table in the background, at a limited rate.
  void report_unreachable_shard(std::string_view collection_name);

  // Exchanges a message with the primary of every shard and of the config service, so that the
  // hybrid clock observes theirs. Ignores those that do not answer by `deadline`.
  Task<> synchronize_clock(MonotonicTime deadline);

 private:
  Task<> run_loads();
  Task<> refresh_collection(std::string collection_name);

  Runtime& runtime_;
  const Options& options_;
  rpc::Client& rpc_client_;
  replication::ReplicaSetClient& config_client_;
  routing::RoutingCache& routing_cache_;
  std::map<ShardId, std::unique_ptr<replication::ReplicaSetClient>> clients_;
  // Clients of earlier member lists, which calls may still use.
  std::vector<std::unique_ptr<replication::ReplicaSetClient>> replaced_clients_;
  // The member lists of the last installed reply, and its version.
  std::map<ShardId, std::string> serialized_sets_;
  std::uint64_t version_ = 0;
  // Loads are numbered from 1.
  std::uint64_t last_required_round_ = 0;
  std::uint64_t last_started_round_ = 0;
  std::uint64_t last_loaded_round_ = 0;
  bool is_loading_ = false;
  Condition loaded_;
  std::set<std::string, std::less<>> refreshing_collections_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
