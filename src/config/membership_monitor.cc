#include "config/membership_monitor.h"

#include <vector>

#include "config/cluster_plans.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

Task<> update_membership(const Context& context, ShardId shard) {
  const replication::FindPrimaryRequest request;
  const Result<replication::FindPrimaryReply> reply =
      co_await context.shards.call_shard(shard, replication::find_primary_method, request);
  if (!reply.ok()) co_return;
  const auto plan_update = [&]() -> Plan {
    if (!context.catalog.shards.contains(shard)) return CatalogChange();
    return plan_shard_registration(context.catalog, reply->replica_set());
  };
  if (!is_goal_reached(plan_update())) co_await context.commit_until_done(plan_update);
}

}  // namespace

Task<> run_membership_monitor(const Context& context) {
  while (true) {
    co_await sleep_for(context.runtime, context.options.membership_poll_interval);
    TaskGroup updates(context.runtime);
    for (const auto& [id, shard] : context.catalog.shards) {
      updates.spawn(update_membership(context, id));
    }
    co_await updates.wait_until_empty();
  }
}

}  // namespace waybill::config
