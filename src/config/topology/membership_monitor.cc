#include "config/topology/membership_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "config/commands/cluster_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/topology/shard_registration.h"
#include "replication/methods.h"
#include "runtime/backoff.h"

namespace waybill::config {
namespace {

constexpr const char* availability_metric = "waybill_shard_available";
constexpr const char* catalog_metric = "waybill_catalog_available";

Task<Result<replication::ReplicaSet>> fetch_membership(const Context& context, ShardId shard) {
  const auto record = context.catalog.shards.find(shard);
  if (record != context.catalog.shards.end() && record->second.set_id() == 0) {
    co_return co_await claim_registered_shard(context, shard);
  }
  const replication::FindPrimaryRequest request;
  CO_ASSIGN_OR_RETURN(
      replication::FindPrimaryReply reply,
      co_await context.shards.call_shard(shard, replication::find_primary_method, request));
  if (reply.primary_name().empty()) co_return make_error(ErrorCode::unavailable, "no primary");
  co_return std::move(*reply.mutable_replica_set());
}

Task<> update_membership(const Context& context, ShardId shard, std::set<ShardId>& unavailable) {
  const Result<replication::ReplicaSet> replica_set = co_await fetch_membership(context, shard);
  context.log.record_reachability(shard, replica_set.ok());
  if (!replica_set.ok()) {
    unavailable.insert(shard);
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

Task<> probe_shard(const Context& context, ShardId shard) {
  const Result<replication::FindPrimaryReply> reply =
      co_await context.shards.send_request(shard, replication::find_primary_method, {});
  context.log.record_reachability(shard, reply.ok() && !reply->primary_name().empty());
}

// A dead shard's own series vanish, so the config primary reports on it.
void publish_availability(const Context& context, const std::set<ShardId>& unavailable) {
  MetricsRegistry& metrics = context.runtime.get_metrics();
  metrics
      .get_gauge(catalog_metric,
                 "0 if the catalog has no shard, or a shard has shown it to be wrong.")
      .set_value(double(!context.catalog.shards.empty() && context.verifier.check_catalog().ok()));
  metrics.remove_family(availability_metric);
  for (const auto& [id, shard] : context.catalog.shards) {
    metrics
        .get_gauge(availability_metric,
                   "1 if the registered replica set answered and has a primary.",
                   fmt::format(R"(replica_set="{}")", shard.name()))
        .set_value(double(!unavailable.contains(id)));
  }
}

}  // namespace

Task<> probe_database_candidates(const Context& context, std::string_view database) {
  const Catalog& catalog = context.catalog;
  if (catalog.shards.size() < 2 || catalog.databases.contains(database)) co_return;
  TaskGroup probes(context.runtime);
  for (const ShardId shard : catalog.get_available_shards()) {
    if (!catalog.unreachable_shards.contains(shard)) probes.spawn(probe_shard(context, shard));
  }
  co_await probes.wait_until_empty();
}

Task<> probe_available_shards(const Context& context) {
  if (context.catalog.shards.size() < 2) co_return;
  TaskGroup probes(context.runtime);
  for (const ShardId shard : context.catalog.get_available_shards())
    probes.spawn(probe_shard(context, shard));
  co_await probes.wait_until_empty();
}

Task<> run_membership_monitor(const Context& context) {
  const Options& options = context.options;
  const auto lacks_identifier = [](const auto& entry) { return entry.second.set_id() == 0; };
  Backoff backoff(options.retry_delay, options.membership_poll_interval);
  const absl::Cleanup withdraw = [&metrics = context.runtime.get_metrics()] {
    metrics.remove_family(availability_metric);
    metrics.remove_family(catalog_metric);
  };
  while (true) {
    if (std::ranges::any_of(context.catalog.shards, lacks_identifier)) {
      co_await backoff.wait(context.runtime);
    } else {
      co_await sleep_for(context.runtime, options.membership_poll_interval);
    }
    std::set<ShardId> unavailable;
    TaskGroup updates(context.runtime);
    for (const auto& [id, shard] : context.catalog.shards) {
      updates.spawn(update_membership(context, id, unavailable));
    }
    co_await updates.wait_until_empty();
    publish_availability(context, unavailable);
  }
}

}  // namespace waybill::config
