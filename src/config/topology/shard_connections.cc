#include "config/topology/shard_connections.h"

#include <bit>
#include <utility>

#include "messages/node_methods.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "replication/methods.h"
#include "replication/reachability.h"

namespace waybill::config {

Task<Result<replication::MemberStatus>> ShardConnections::get_member_status(const rpc::Peer& peer) {
  const replication::Empty request;
  co_return co_await client_.call(replication::get_status_method, peer, request,
                                  runtime_.get_deadline_after(options_.shard_call_timeout));
}

Task<Result<messages::ReachShardReply>> ShardConnections::reach_shard(
    const messages::ReachShardRequest& request) {
  messages::ReachShardReply reply;
  const auto record = catalog_.shards.find(ShardId{request.shard_id()});
  if (record == catalog_.shards.end()) co_return reply;
  reply.set_is_reachable(co_await replication::reaches_any_member(
      runtime_, client_, {messages::make_replica_set(record->second)},
      runtime_.get_deadline_after(request.timeout_ms() * 1ms)));
  co_return reply;
}

Task<Result<messages::NodeStatus>> ShardConnections::get_node_status(const rpc::Peer& peer) {
  co_return co_await client_.call(messages::get_node_status_method, peer, {},
                                  runtime_.get_deadline_after(options_.shard_call_timeout));
}

Task<Status> ShardConnections::retire_member(rpc::Peer peer) {
  replication::RetireRequest request;
  request.set_set_id(peer.set_id);
  CO_RETURN_IF_ERROR(
      co_await client_.call(replication::retire_method, peer, request,
                            runtime_.get_deadline_after(options_.shard_call_timeout)));
  co_return Status();
}

Task<Result<replication::ReplicaSet>> ShardConnections::discover_replica_set(
    const messages::AddShardRequest& request) {
  if (request.name().empty() || request.name() == client_.get_identity().set_name) {
    co_return make_error(ErrorCode::illegal_operation, "'{}' is not the name of a shard",
                         request.name());
  }
  std::string failures;
  for (const std::string& address : request.addresses()) {
    const rpc::Peer peer{request.name(), address};
    const Result<replication::MemberStatus> status = co_await get_member_status(peer);
    if (status.ok() && status->replica_set().name() == request.name()) {
      co_return status->replica_set();
    }
    failures += fmt::format("; {}: {}", address,
                            status.ok() ? "not a member of that set" : status.error().message);
  }
  co_return make_error(ErrorCode::operation_failed, "cannot reach a member of shard '{}'{}",
                       request.name(), failures);
}

Result<ShardConnections::Connection> ShardConnections::get_connection(ShardId shard) {
  if (const std::uint64_t version = catalog_.cluster.shards_version();
      std::exchange(shards_version_, version) != version) {
    std::erase_if(connections_, [&](const auto& entry) {
      const auto record = catalog_.shards.find(entry.first);
      return record == catalog_.shards.end() ||
             record->second.set_id() != entry.second->get_replica_set().id();
    });
    for (const auto& [id, connection] : connections_) {
      connection->update_replica_set(messages::make_replica_set(catalog_.shards.at(id)));
    }
  }
  const auto record = catalog_.shards.find(shard);
  if (record == catalog_.shards.end()) {
    return make_error(ErrorCode::shard_not_found, "shard {} has been removed", shard);
  }
  Connection& connection = connections_[shard];
  if (!connection) {
    connection = std::make_shared<replication::ReplicaSetClient>(
        runtime_, client_, messages::make_replica_set(record->second), options_.shard_client);
  }
  return connection;
}

void ShardConnections::log_failure(ShardId shard, std::uint16_t method_id, const Error& error,
                                   std::uint64_t failure_count) {
  // Powers of two only, so that a long outage writes few records.
  if (!std::has_single_bit(failure_count)) return;
  const auto record = catalog_.shards.find(shard);
  if (record == catalog_.shards.end()) return;
  WAYBILL_LOG(runtime_, warning, "shard_call_failed", "shard={} method={} failures={} error={}",
              record->second.name(), method_id, failure_count, error.to_string());
}

}  // namespace waybill::config
