#include "config/shard_registration.h"

#include "config/cluster_plans.h"
#include "config/collection_plans.h"
#include "config/range_plans.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using replication::ReplicaSet;
using replication::ReplicaSetClient;

// `shard` is the record that the claimed set must match, or null.
messages::ClaimShardRequest make_claim(const Context& context, const messages::ShardRecord* shard) {
  messages::ClaimShardRequest claim;
  claim.set_config_set_id(context.log.get_replica().get_replica_set().id());
  claim.set_is_new(shard == nullptr);
  if (shard == nullptr || shard->set_id() != 0) return claim;
  // Format 1 has no identifiers, so only its collections tell the shard from an emptied one.
  for (const auto& [name, collection] : context.catalog.collections) {
    if (collection.is_visible() &&
        collection.get_table().get_range_count(ShardId{shard->id()}) > 0) {
      claim.add_required_incarnations(to_underlying(collection.get_incarnation()));
    }
  }
  return claim;
}

// Gives `successor` the ownership and the tombstones that the lost shard had. They cannot change
// meanwhile, because a migration needs the shard's answer, and the catalog still names the old set.
Task<Status> recreate_collections(const Context& context, ShardId shard,
                                  ReplicaSetClient& successor) {
  std::vector<Task<Result<messages::Acknowledgement>>> calls;
  for (const auto& [name, collection] : context.catalog.collections) {
    if (std::ranges::count(collection.record.named_shard_ids(), to_underlying(shard)) == 0)
      continue;
    if (collection.record.state() == CollectionRecord::DROPPING) {
      messages::DropIncarnationRequest drop;
      drop.set_incarnation(to_underlying(collection.get_incarnation()));
      calls.push_back(call_set(context, successor, shard_methods::drop_incarnation, drop));
    } else {
      calls.push_back(call_set(context, successor, shard_methods::create_incarnation,
                               make_creation_request(collection, shard)));
    }
  }
  for (auto& call : calls) CO_RETURN_IF_ERROR(co_await call);
  co_return Status();
}

Task<Status> replace_lost_shard(const Context& context, const ReplicaSet& replica_set) {
  const Catalog& catalog = context.catalog;
  CO_ASSIGN_OR_RETURN(const messages::ShardRecord* lost, catalog.resolve_shard(replica_set.name()));
  if (lost->set_id() == replica_set.id()) co_return Status();
  const ShardId shard{lost->id()};
  WAYBILL_LOG(context.runtime, warning, "shard_loss_accepted",
              "shard={} lost_id={:016x} id={:016x} ranges={}", lost->name(), lost->set_id(),
              replica_set.id(), catalog.count_owned_ranges(shard));
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(no_deadline, [&]() -> Plan {
    CatalogChange change;
    abort_shard_migration(catalog, shard, "the shard's data is lost", change);
    // The balancer would mix the emptied ranges with intact ones before they are restored.
    if (catalog.cluster.is_balancer_enabled()) {
      edit_cluster(catalog, change).set_is_balancer_enabled(false);
    }
    return change;
  }));
  ReplicaSetClient successor = context.shards.connect_to_set(replica_set);
  CO_RETURN_IF_ERROR(co_await recreate_collections(context, shard, successor));
  co_return co_await context.log.reach_goal(
      no_deadline, [&] { return plan_shard_replacement(catalog, replica_set); });
}

// Whether a shard with at least this identifier has been registered and then removed.
bool has_removed_shard(const Catalog& catalog, std::uint32_t min_shard_id) {
  for (std::uint32_t id = catalog.cluster.last_shard_id(); id > 0 && id >= min_shard_id; --id) {
    if (!catalog.shards.contains(ShardId{id})) return true;
  }
  return false;
}

// Sets `shard` to the record that the catalog has after the plan.
Plan plan_addition(const Catalog& catalog, const messages::AddShardRequest& request,
                   const ReplicaSet& replica_set, messages::ShardRecord& shard) {
  const auto registered = catalog.resolve_shard(request.name());
  // After a removal, the operator stops the members and deletes their data.
  if (!registered.ok() && has_removed_shard(catalog, request.min_shard_id())) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "a removeShard completed while shard '{}' was being added; run addShard "
                      "again to add it",
                      request.name());
  }
  ASSIGN_OR_RETURN(CatalogChange change, plan_shard_registration(catalog, replica_set));
  shard = change.shards().empty() ? **registered : change.shards(0);
  return change;
}

}  // namespace

Task<Result<messages::ShardRecord>> register_shard(const Context& context, CommandRunner& commands,
                                                   const messages::AddShardRequest& request) {
  const Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  CO_ASSIGN_OR_RETURN(ReplicaSet discovered, co_await context.shards.discover_replica_set(request));
  // The member that answered may have reported an identifier that is not committed.
  discovered.clear_id();
  ReplicaSetClient set = context.shards.connect_to_set(std::move(discovered));
  const auto registered = catalog.resolve_shard(request.name());
  if (request.accepts_data_loss()) CO_RETURN_IF_ERROR(registered);
  const bool is_new = !registered.ok() || request.accepts_data_loss();
  CO_ASSIGN_OR_RETURN(const ReplicaSet replica_set,
                      co_await call_set(context, set, shard_methods::claim_shard,
                                        make_claim(context, is_new ? nullptr : *registered)));
  messages::ShardRecord shard;
  const auto planner = [&] { return plan_addition(catalog, request, replica_set, shard); };
  CommandRunner::Command command{find_identity(request), CommandKind::single_change, planner,
                                 &shard};
  if (!request.accepts_data_loss()) {
    CO_RETURN_IF_ERROR(co_await commands.run_command(std::move(command)));
    co_return shard;
  }
  // A replacement has several steps, which every repetition continues once its start is recorded.
  command.planner = [&]() -> Plan {
    CatalogChange change;
    edit_cluster(catalog, change);
    return change;
  };
  CO_RETURN_IF_ERROR(co_await commands.run_command(std::move(command)));
  CO_RETURN_IF_ERROR(co_await replace_lost_shard(context, replica_set));
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(
      context.runtime.get_deadline_after(context.options.request_wait), planner));
  co_return shard;
}

Task<Result<ReplicaSet>> claim_registered_shard(const Context& context, ShardId shard) {
  const messages::ClaimShardRequest claim = make_claim(context, &context.catalog.shards.at(shard));
  co_return co_await context.shards.call_shard(shard, shard_methods::claim_shard, claim);
}

}  // namespace waybill::config
