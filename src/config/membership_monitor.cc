#include "config/membership_monitor.h"

#include "config/cluster_plans.h"
#include "config/shard_registration.h"
#include "replication/methods.h"
#include "runtime/backoff.h"

namespace waybill::config {
namespace {

Task<Result<replication::ReplicaSet>> fetch_membership(const Context& context, ShardId shard) {
  const auto record = context.catalog.shards.find(shard);
  if (record != context.catalog.shards.end() && record->second.set_id() == 0) {
    co_return co_await claim_registered_shard(context, shard);
  }
  const replication::FindPrimaryRequest request;
  CO_ASSIGN_OR_RETURN(
      replication::FindPrimaryReply reply,
      co_await context.shards.call_shard(shard, replication::find_primary_method, request));
  co_return std::move(*reply.mutable_replica_set());
}

Task<> update_membership(const Context& context, ShardId shard) {
  const Result<replication::ReplicaSet> replica_set = co_await fetch_membership(context, shard);
  if (!replica_set.ok()) {
    const Error& error = replica_set.error();
    if (error.code == ErrorCode::wrong_peer || error.code == ErrorCode::illegal_operation) {
      WAYBILL_LOG(context.runtime, error, "shard_identity_mismatch", "{}", error.message);
    }
    co_return;
  }
  const auto plan_update = [&]() -> Plan {
    if (!context.catalog.shards.contains(shard)) return CatalogChange();
    // This fails for an answer that has no identifier yet, or that precedes a reset of the shard.
    Plan plan = plan_shard_registration(context.catalog, *replica_set);
    return plan.ok() ? plan : CatalogChange();
  };
  if (!is_goal_reached(plan_update())) co_await context.commit_until_done(plan_update);
}

}  // namespace

Task<> run_membership_monitor(const Context& context) {
  const Options& options = context.options;
  const auto lacks_identifier = [](const auto& entry) { return entry.second.set_id() == 0; };
  Backoff backoff(options.retry_delay, options.membership_poll_interval);
  while (true) {
    if (std::ranges::any_of(context.catalog.shards, lacks_identifier)) {
      co_await backoff.wait(context.runtime);
    } else {
      co_await sleep_for(context.runtime, options.membership_poll_interval);
    }
    TaskGroup updates(context.runtime);
    for (const auto& [id, shard] : context.catalog.shards) {
      updates.spawn(update_membership(context, id));
    }
    co_await updates.wait_until_empty();
  }
}

}  // namespace waybill::config
