#include "shard/transaction/shard_peers.h"

#include <algorithm>

#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

void update_members(replication::ReplicaSetClient& client, const messages::ShardRecord* record) {
  if (record != nullptr && record->membership_version() > client.get_replica_set().version())
    client.update_replica_set(messages::make_replica_set(*record));
}

}  // namespace

replication::ReplicaSetClient& ShardPeers::get_client(const messages::ShardRecord& shard) {
  std::unique_ptr<replication::ReplicaSetClient>& client = clients_[{shard.id(), shard.set_id()}];
  if (!client) {
    client = std::make_unique<replication::ReplicaSetClient>(
        context_.runtime, client_, messages::make_replica_set(shard), context_.options.client);
  }
  update_members(*client, &shard);
  update_members(*client, context_.catalog.find_listed_shard(shard.set_id()));
  return *client;
}

replication::ReplicaSetClient& ShardPeers::get_config_client() {
  const Options& options = context_.options;
  if (!config_) config_.emplace(context_.runtime, client_, options.config_set, options.client);
  const std::uint64_t set_id = context_.catalog.get_config_set_id();
  config_->expect_set_id(set_id);
  update_members(*config_, context_.catalog.find_listed_shard(set_id));
  return *config_;
}

Task<ShardPeers::Presence> ShardPeers::look_up_shard(const messages::ShardRecord& shard) {
  const Options& options = context_.options;
  const Catalog& catalog = context_.catalog;
  // The recovery may be waiting for this shard's transactions.
  if (!catalog.has_catalog_version() && catalog.is_omitted_by_recovery(shard.set_id()))
    co_return Presence::replaced;
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  const Result<messages::ListShardsReply> reply =
      co_await get_config_client().call_primary_idempotent(
          messages::config_methods::list_shards, request,
          context_.runtime.get_deadline_after(options.transaction_call_timeout));
  if (!reply.ok() || !reply->refusal().empty() || reply->shards().empty())
    co_return Presence::listed;
  // A recovery before release 0.4 has given the shards new identifiers, from 1 on.
  const auto listed = std::ranges::find_if(reply->shards(), [&](const messages::ShardRecord& each) {
    return shard.set_id() != 0 ? each.set_id() == shard.set_id() : each.id() == shard.id();
  });
  if (listed != reply->shards().end()) {
    get_client(shard).update_replica_set(messages::make_replica_set(*listed));
    co_return Presence::listed;
  }
  const bool is_removed =
      shard.id() <= reply->last_shard_id() && !catalog.is_omitted_by_recovery(shard.set_id()) &&
      std::ranges::count(reply->shards(), shard.id(), &messages::ShardRecord::id) == 0;
  co_return is_removed ? Presence::removed : Presence::replaced;
}

}  // namespace waybill::shard
