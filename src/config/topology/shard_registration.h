#pragma once

#include "config/commands/command_runner.h"
#include "config/context.h"

namespace waybill::config {

// Makes a shard belong to this config service, with its cluster version and UUID.
messages::ClaimShardRequest make_claim_request(const Context& context);

// Calls the primary of a set that the catalog does not name.
template <typename Request, typename Reply>
Task<Result<Reply>> call_set(const Context& context, replication::ReplicaSetClient& set,
                             rpc::Method<Request, Reply> method, Request request,
                             Duration shard_wait = {}) {
  Result<Reply> reply = co_await set.call_primary_idempotent(
      method, request,
      context.runtime.get_deadline_after(context.options.shard_call_timeout + shard_wait));
  // A timeout would tell the caller that the registration is in progress.
  if (!reply.ok() && is_internal_code(reply.error().code)) {
    co_return make_error(ErrorCode::unavailable, "the primary of {} did not answer: {}",
                         set.get_replica_set().name(), reply.error().message);
  }
  co_return reply;
}

// For a reply with one collection, since all of them may exceed the limit on a message.
inline messages::ReadCatalogRequest make_short_catalog_request(std::uint64_t min_incarnation = 0) {
  messages::ReadCatalogRequest request;
  request.set_min_incarnation(min_incarnation);
  request.set_max_bytes(1);
  return request;
}

// Serves an AddShardRequest: the shard records this config service's identifier, and then the
// catalog records the shard's.
Task<Result<messages::ShardRecord>> register_shard(const Context& context, CommandRunner& commands,
                                                   const messages::AddShardRequest& request);

// The same exchange for a registered shard whose record has no identifier. Returns its membership.
Task<Result<replication::ReplicaSet>> claim_registered_shard(const Context& context, ShardId shard);

}  // namespace waybill::config
