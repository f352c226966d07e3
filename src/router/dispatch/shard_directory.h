#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/identifiers.h"
#include "messages/config.pb.h"
#include "replication/replica_set_client.h"
#include "router/dispatch/poll_timer.h"
#include "router/dispatch/shard_health.h"
#include "router/options.h"
#include "routing/routing_cache.h"
#include "runtime/coalesced_load.h"

namespace waybill::router {

// What a router keeps for one shard.
struct ShardState {
  ShardState(Runtime& runtime, const Options& options, std::string_view name)
      : health(runtime, options, name) {}

  // True if `previous_client` calls a set that a reset has replaced.
  bool is_replaced(const replication::ReplicaSetClient& previous_client) const {
    if (&previous_client == client.get()) return false;
    const std::uint64_t previous_id = previous_client.get_replica_set().id();
    return previous_id != 0 && previous_id != client->get_replica_set().id();
  }
  // True if too many commands for the primary have been failing, for example behind a fence.
  bool is_full_for_retries() const {
    return health.is_full_for_retries(RequestKind::read) ||
           health.is_full_for_retries(RequestKind::write);
  }

  std::unique_ptr<replication::ReplicaSetClient> client;
  // The member list from which `client` was created.
  std::string serialized_set;
  // False once the shard has been removed.
  bool is_listed = true;
  ShardHealth health;
};

// The shards' names and clients. It loads all shards at once, so a running router can reach each of
// them while the config service is down.
class ShardDirectory {
 public:
  ShardDirectory(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                 replication::ReplicaSetClient& config_client,
                 routing::RoutingCache& routing_cache);

  // Loads the shards in the background, repeating until the config service answers.
  void start_loading() { load_.request_load(); }
  // Loads the shards in the background until they have at least this version.
  void observe_version(std::uint64_t version);
  bool is_loaded() const { return load_.has_loaded(); }
  // The highest that the config service has reported. Every shard has logged it.
  ClusterVersion get_cluster_version() const { return cluster_version_; }

  // True if the process was paused, so that it may have missed the reset of a shard.
  bool has_missed_poll() const { return poll_timer_.has_missed_poll(); }
  // Suspends until the shards have been reloaded after the pause, or the config service has not
  // answered for a second.
  Task<> wait_for_poll();

  // Suspends until a load that began after this call has finished. Loads are coalesced.
  Task<Status> reload_shards(MonotonicTime deadline);
  // Adds the shards of `reply` that are new, and their members' newer addresses.
  void install_shards(const messages::ListShardsReply& reply);

  // Returns null if the shard is unknown. The state and each of its clients live as long as the
  // directory.
  ShardState* find_shard(ShardId shard) {
    const std::size_t index = to_underlying(shard);
    return index < shards_by_id_.size() ? shards_by_id_[index] : nullptr;
  }
  // Starts to load what a call to `shard` uses, as of the last update_memory_list.
  void prefetch_shard(ShardId shard) const {
    const std::size_t index = to_underlying(shard);
    if (index < memory_lists_.size()) memory_lists_[index].prefetch_all();
  }
  // Requires a known shard.
  void update_memory_list(ShardId shard);
  std::map<ShardId, ShardState>& get_shards() { return shards_; }
  // False if refusing the commands for `shard`, or else those for the config service, would free
  // connections for no other shard.
  bool has_unaffected_traffic(std::optional<ShardId> shard);
  // Returns a serialized replication::CommitEvidence for each shard.
  std::vector<std::string> list_commit_evidence() const;
  // Returns the number as text if the shard is unknown.
  std::string get_shard_name(ShardId shard) const;

  // A shard of the collection does not answer, so it may have been removed or moved. Refreshes the
  // shards and that collection's table in the background, at a limited rate.
  void report_unreachable_shard(std::string_view collection_name);

  // Exchanges a message with the primary of every shard and of the config service, so that the
  // hybrid clock observes theirs. Ignores those that do not answer by `deadline`.
  Task<> synchronize_clock(MonotonicTime deadline);

 private:
  Task<> poll_after_pauses();
  Task<Status> load_shards();
  Task<> refresh_collection(std::string collection_name);

  Runtime& runtime_;
  const Options& options_;
  rpc::Client& rpc_client_;
  replication::ReplicaSetClient& config_client_;
  routing::RoutingCache& routing_cache_;
  std::map<ShardId, ShardState> shards_;
  // Null for an identifier that is not in shards_. The config service assigns consecutive ones.
  std::vector<ShardState*> shards_by_id_;
  // Indexed like shards_by_id_.
  std::vector<PrefetchList> memory_lists_;
  // Clients of earlier member lists, which calls may still use.
  std::vector<std::unique_ptr<replication::ReplicaSetClient>> replaced_clients_;
  // The highest version that a config member has announced.
  std::uint64_t announced_version_ = 0;
  // The version of the last installed reply.
  std::uint64_t version_ = 0;
  ClusterVersion cluster_version_ = ClusterVersion::release_0_2;
  PollTimer poll_timer_;
  Condition poll_ended_;
  CoalescedLoad load_;
  std::set<std::string, std::less<>> refreshing_collections_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
