#include "shard/transaction/shard_peers.h"

#include <algorithm>

#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

replication::ReplicaSetClient& ShardPeers::get_client(const messages::ShardRecord& shard) {
  std::unique_ptr<replication::ReplicaSetClient>& client = clients_[{shard.id(), shard.set_id()}];
  if (!client) {
    client = std::make_unique<replication::ReplicaSetClient>(
        context_.runtime, client_, messages::make_replica_set(shard), context_.options.client);
  } else if (shard.membership_version() > client->get_replica_set().version()) {
    client->update_replica_set(messages::make_replica_set(shard));
  }
  return *client;
}

replication::ReplicaSetClient& ShardPeers::get_config_client() {
  const Options& options = context_.options;
  if (!config_) config_.emplace(context_.runtime, client_, options.config_set, options.client);
  config_->expect_set_id(context_.catalog.get_config_set_id());
  return *config_;
}

Task<ShardPeers::Presence> ShardPeers::look_up_shard(const messages::ShardRecord& shard) {
  const Options& options = context_.options;
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  const Result<messages::ListShardsReply> reply =
      co_await get_config_client().call_primary_idempotent(
          messages::config_methods::list_shards, request,
          context_.runtime.get_deadline_after(options.transaction_call_timeout));
  if (!reply.ok() || !reply->refusal().empty() || shard.id() > reply->last_shard_id())
    co_return Presence::listed;
  const auto listed = std::ranges::find(reply->shards(), shard.id(), &messages::ShardRecord::id);
  if (listed == reply->shards().end()) co_return Presence::removed;
  if (shard.set_id() != 0 && listed->set_id() != shard.set_id()) co_return Presence::replaced;
  get_client(shard).update_replica_set(messages::make_replica_set(*listed));
  co_return Presence::listed;
}

}  // namespace waybill::shard
