#pragma once

#include <map>
#include <memory>

#include "messages/config_records.pb.h"
#include "replication/replica_set_client.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// The clients of the other shards of transactions. Requests and records carry their addresses, so
// the config service is needed only once all members of a set have been replaced.
class ShardPeers {
 public:
  enum class Presence : std::uint8_t {
    // Also if the config service does not answer.
    listed,
    removed,
    // reset-shard has given its name to another replica set, or recover-config has discarded it.
    replaced,
  };

  // `context` is first used by the methods.
  ShardPeers(LogContext& context, rpc::Client& client) : context_(context), client_(client) {}

  // The result lives as long as this object. It has the newer of the members in `shard` and those
  // that this shard has logged, because members that force-members has removed may still answer.
  replication::ReplicaSetClient& get_client(const messages::ShardRecord& shard);
  replication::ReplicaSetClient& get_config_client();
  // For a shard that does not answer. Also updates its client's addresses.
  Task<Presence> look_up_shard(const messages::ShardRecord& shard);

 private:
  LogContext& context_;
  rpc::Client& client_;
  // By the identifiers of the shard and of its set.
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::unique_ptr<replication::ReplicaSetClient>>
      clients_;
  std::optional<replication::ReplicaSetClient> config_;
};

}  // namespace waybill::shard
