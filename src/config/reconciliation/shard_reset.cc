#include "config/reconciliation/shard_reset.h"

#include "config/commands/cluster_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/shard_repair.h"
#include "config/reconciliation/step_delivery.h"
#include "config/topology/set_retirement.h"
#include "config/topology/shard_registration.h"
#include "config/topology/user_replication.h"
#include "messages/lost_ranges.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::ShardRecord;
using replication::ReplicaSet;
using replication::ReplicaSetClient;

// Most lost sets never answer again, so only the latest are kept.
constexpr int max_unretired_count = 16;
constexpr Duration retirement_interval = 500ms;

Task<Status> require_no_primary(const Context& context, ShardRecord shard) {
  // Format 1 has no identifier by which to tell the registered set from its successor.
  if (shard.set_id() == 0) co_return Status();
  ReplicaSetClient set = context.shards.connect_to_set(messages::make_replica_set(shard));
  const replication::Empty request;
  const auto reply = co_await set.call_primary_idempotent(
      replication::get_log_time_method, request,
      context.runtime.get_deadline_after(context.options.request_wait));
  if (!reply.ok()) co_return Status();
  co_return make_error(ErrorCode::illegal_operation,
                       "the registered members of {} have a primary, so its data is not lost; "
                       "stop them first if it is to be discarded",
                       shard.name());
}

// Records that `successor` was empty before it received any collection.
Plan plan_succession(const Catalog& catalog, const std::string& name,
                     const messages::ShardCatalog& successor) {
  ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(name));
  const std::uint64_t set_id = successor.shard().set_id();
  CatalogChange change;
  if (shard->set_id() == set_id || shard->successor_set_id() == set_id) return change;
  const auto has_set_id = [&](const ShardRecord& former) { return former.set_id() == set_id; };
  if (!successor.collections().empty() ||
      std::ranges::any_of(catalog.cluster.unretired_sets(), has_set_id)) {
    return make_error(ErrorCode::illegal_operation,
                      "the members of {} with id={:016x} have been a shard before; start them with "
                      "empty data directories",
                      name, set_id);
  }
  (*change.add_shards() = *shard).set_successor_set_id(set_id);
  edit_cluster(catalog, change).set_shards_version(catalog.cluster.shards_version() + 1);
  return change;
}

// Makes the coordinator discard the lost set's answers to renames. The successor gets the former
// names, because a rename may still await the drop of its target.
CatalogChange postpone_renames(const Catalog& catalog, ShardId shard) {
  CatalogChange change;
  for (const auto& [name, collection] : catalog.collections) {
    if (collection.record.state() == CollectionRecord::RENAMING &&
        collection.get_table().get_range_count(shard) > 0) {
      change.MergeFrom(postpone_rename(collection, std::nullopt));
    }
  }
  return change;
}

// Gives `successor` the ownership and the tombstones that the lost shard had. They cannot change
// meanwhile, because a migration or a rename needs the shard's answer, and the catalog still names
// the old set.
Task<Status> recreate_collections(const Context& context, ReplicaSetClient& successor) {
  CO_ASSIGN_OR_RETURN(const ShardRecord* record,
                      context.catalog.resolve_shard(successor.get_replica_set().name()));
  const std::vector<ShardStep> steps =
      plan_shard_steps(describe_desired_shard(context.catalog, *record), messages::ShardCatalog());
  for (const ShardStep& step : steps)
    CO_RETURN_IF_ERROR(co_await send_step(context, successor, step));
  co_return Status();
}

Plan plan_shard_reset(const Catalog& catalog, const ReplicaSet& successor) {
  ASSIGN_OR_RETURN(CatalogChange change, plan_shard_replacement(catalog, successor));
  if (change.lost_shards().empty()) return change;
  const ShardId shard{change.lost_shards(0)};
  const ShardRecord& lost = catalog.shards.at(shard);
  auto& unretired = *change.mutable_cluster()->mutable_unretired_sets();
  if (lost.set_id() != 0) *unretired.Add() = lost;
  if (unretired.size() > max_unretired_count) unretired.erase(unretired.begin());
  return change;
}

Task<Status> replace_lost_shard(const Context& context, const ReplicaSet& replica_set) {
  const Catalog& catalog = context.catalog;
  CO_ASSIGN_OR_RETURN(const ShardRecord* lost, catalog.resolve_shard(replica_set.name()));
  if (lost->set_id() == replica_set.id()) co_return Status();
  const ShardId shard{lost->id()};
  WAYBILL_LOG(context.runtime, warning, "shard_loss_accepted",
              "shard={} lost_id={:016x} id={:016x} ranges={}", lost->name(), lost->set_id(),
              replica_set.id(), catalog.count_owned_ranges(shard));
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(no_deadline, [&]() -> Plan {
    CatalogChange change;
    abort_shard_migration(catalog, shard, "the shard's data is lost", change);
    // The balancer would fill the emptied shard before its documents are restored.
    if (catalog.cluster.is_balancer_enabled()) {
      edit_cluster(catalog, change).set_is_balancer_enabled(false);
    }
    return change;
  }));
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(
      no_deadline, [&]() -> Plan { return postpone_renames(catalog, shard); }));
  CO_RETURN_IF_ERROR(co_await require_backfills(context, shard));
  ReplicaSetClient successor = context.shards.connect_to_set(replica_set);
  CO_RETURN_IF_ERROR(co_await recreate_collections(context, successor));
  co_return co_await context.log.reach_goal(no_deadline,
                                            [&] { return plan_shard_reset(catalog, replica_set); });
}

Task<> retire_set(const Context& context, ShardRecord lost) {
  ReplicaSetClient set = context.shards.connect_to_set(messages::make_replica_set(lost));
  messages::ReadCatalogRequest request = make_short_catalog_request();
  request.set_new_config_set_id(messages::retired_config_set_id);
  const auto reply = co_await call_set(context, set, shard_methods::read_catalog, request);
  if (!reply.ok()) co_return;
  WAYBILL_LOG(context.runtime, warning, "lost_set_retired", "shard={} id={:016x}", lost.name(),
              lost.set_id());
  co_await context.commit_until_done([&]() -> Plan {
    CatalogChange change;
    auto& unretired = *edit_cluster(context.catalog, change).mutable_unretired_sets();
    const auto found = std::ranges::find_if(
        unretired, [&](const ShardRecord& shard) { return shard.set_id() == lost.set_id(); });
    if (found != unretired.end()) unretired.erase(found);
    return change;
  });
}

}  // namespace

Task<Result<ShardRecord>> reset_shard(const Context& context, CommandRunner& commands,
                                      const messages::AddShardRequest& request,
                                      ReplicaSetClient& set) {
  const Catalog& catalog = context.catalog;
  CO_ASSIGN_OR_RETURN(
      const messages::ShardCatalog successor,
      co_await call_set(context, set, shard_methods::read_catalog, make_short_catalog_request()));
  const std::uint64_t set_id = successor.shard().set_id();
  set.expect_set_id(set_id);
  CO_ASSIGN_OR_RETURN(const ShardRecord* registered, catalog.resolve_shard(request.name()));
  if (registered->set_id() != set_id) {
    const ShardRecord former = *registered;
    CO_RETURN_IF_ERROR(co_await require_no_primary(context, former));
    CO_RETURN_IF_ERROR(check_lost_ranges_enabled(context));
    // A successor that the command refuses must not cost the former members.
    CO_RETURN_IF_ERROR(plan_succession(catalog, request.name(), successor));
    CO_RETURN_IF_ERROR(co_await retire_former_members(context, former, successor.shard(),
                                                      request.are_former_members_stopped()));
  }
  CO_ASSIGN_OR_RETURN(const messages::ListLostRangesReply lost,
                      co_await call_set(context, set, shard_methods::list_lost_ranges, {}));
  const auto planner = [&]() -> Plan {
    ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(request.name()));
    if (shard->set_id() == set_id && lost.collections().empty()) {
      return make_error(ErrorCode::illegal_operation,
                        "{} has its registered replica set and no ranges to restore; nothing was "
                        "changed",
                        request.name());
    }
    ASSIGN_OR_RETURN(CatalogChange change, plan_succession(catalog, request.name(), successor));
    // Every repetition of the command continues the steps once its start is recorded.
    edit_cluster(catalog, change);
    return change;
  };
  CommandRunner::Command command{request.identity(), CommandKind::single_change, planner};
  // Every other shard may be lost too.
  command.needs_witnesses = false;
  CO_RETURN_IF_ERROR(co_await commands.run_command(std::move(command)));
  messages::ClaimShardRequest claim = make_claim_request(context);
  attach_users(context, 0, claim);
  CO_ASSIGN_OR_RETURN(const ReplicaSet replica_set,
                      co_await call_set(context, set, shard_methods::claim_shard, claim));
  CO_RETURN_IF_ERROR(co_await replace_lost_shard(context, replica_set));
  CO_ASSIGN_OR_RETURN(registered, catalog.resolve_shard(request.name()));
  co_return *registered;
}

Task<> retire_lost_sets(const Context& context) {
  const Catalog& catalog = context.catalog;
  while (true) {
    while (catalog.cluster.unretired_sets().empty()) co_await context.log.wait_for_change();
    TaskGroup calls(context.runtime);
    for (const ShardRecord& lost : catalog.cluster.unretired_sets()) {
      calls.spawn(retire_set(context, lost));
    }
    co_await calls.wait_until_empty();
    co_await sleep_for(context.runtime, retirement_interval);
  }
}

}  // namespace waybill::config
