#include "config/topology/shard_registration.h"

#include <algorithm>

#include "config/commands/cluster_plans.h"
#include "config/reconciliation/shard_reset.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "replication/membership.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using replication::ReplicaSet;
using replication::ReplicaSetClient;

// `shard` is the record that the claimed set must match, or null.
messages::ClaimShardRequest make_claim(const Context& context, const messages::ShardRecord* shard) {
  messages::ClaimShardRequest claim = make_claim_request(context);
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

// A shard can be removed while it is down, without having logged the abort of an incoming move.
Task<Status> abort_forgotten_migration(const Context& context, ReplicaSetClient& set) {
  CO_ASSIGN_OR_RETURN(
      const messages::ShardCatalog shard,
      co_await call_set(context, set, shard_methods::read_catalog, make_short_catalog_request()));
  if (!shard.has_migration() || shard.migration().is_fenced()) co_return Status();
  // Another attempt may have added the shard, and its migration would then be a current one.
  CO_RETURN_IF_ERROR(co_await context.log.prepare_linearizable_read(
      context.runtime.get_deadline_after(context.options.request_wait)));
  if (context.catalog.resolve_shard(shard.shard().name()).ok()) co_return Status();
  messages::FinishMigrationRequest request;
  request.mutable_decision()->set_id(shard.migration().id());
  request.mutable_decision()->set_incarnation(shard.migration().incarnation());
  CO_RETURN_IF_ERROR(co_await call_set(context, set, shard_methods::finish_migration, request));
  co_return Status();
}

// Whether a shard with at least this identifier has been registered and then removed.
bool has_removed_shard(const Catalog& catalog, std::uint32_t min_shard_id) {
  for (std::uint32_t id = catalog.cluster.last_shard_id(); id > 0 && id >= min_shard_id; --id) {
    if (!catalog.shards.contains(ShardId{id})) return true;
  }
  return false;
}

// After a removal, the operator stops the members and deletes their data.
Status require_no_later_removal(const Catalog& catalog, const messages::AddShardRequest& request) {
  if (catalog.resolve_shard(request.name()).ok() ||
      !has_removed_shard(catalog, request.min_shard_id())) {
    return {};
  }
  return make_error(ErrorCode::conflicting_operation_in_progress,
                    "a removeShard completed while shard '{}' was being added; run addShard "
                    "again to add it",
                    request.name());
}

Status require_fault_tolerance(const ReplicaSet& replica_set) {
  const std::size_t voter_count = replication::count_voters(replica_set);
  if (voter_count >= replication::expected_voter_count) return {};
  return make_error(ErrorCode::illegal_operation,
                    "shard '{}' has {} voting members, and needs {} to survive the loss of one",
                    replica_set.name(), voter_count, replication::expected_voter_count);
}

// Answers a request that cannot start its command: with the recorded outcome, or a new ticket.
Task<Result<messages::ShardRecord>> answer_without_claim(const Context& context,
                                                         CommandRunner& commands,
                                                         const messages::AddShardRequest& request) {
  const auto planner = [&]() -> Plan {
    // Any change asks for a ticket.
    CatalogChange change;
    edit_cluster(context.catalog, change);
    return change;
  };
  messages::ShardRecord shard;
  CommandRunner::Command command{request.identity(), CommandKind::single_change, planner, &shard};
  command.added_shard = request.name();
  command.needs_witnesses = !request.is_member_update();
  CO_RETURN_IF_ERROR(co_await commands.run_command(std::move(command)));
  co_return shard;
}

// Sets `shard` to the record that the catalog has after the plan.
Plan plan_addition(const Catalog& catalog, const messages::AddShardRequest& request,
                   const ReplicaSet& replica_set, messages::ShardRecord& shard) {
  const auto registered = catalog.resolve_shard(request.name());
  RETURN_IF_ERROR(require_no_later_removal(catalog, request));
  const auto is_same_set = [&](const auto& former) { return former.set_id() == replica_set.id(); };
  if (std::ranges::any_of(catalog.cluster.unretired_sets(), is_same_set)) {
    return make_error(ErrorCode::illegal_operation,
                      "reset-shard has replaced {} with id={:016x}; start its members with empty "
                      "data directories",
                      request.name(), replica_set.id());
  }
  ASSIGN_OR_RETURN(CatalogChange change, plan_shard_registration(catalog, replica_set));
  shard = change.shards().empty() ? **registered : change.shards(0);
  return change;
}

}  // namespace

messages::ClaimShardRequest make_claim_request(const Context& context) {
  const ReplicaSet& config_set = context.log.get_replica().get_replica_set();
  messages::ClaimShardRequest claim;
  claim.set_config_set_id(config_set.id());
  claim.set_cluster_version(config_set.cluster_version());
  claim.set_cluster_uuid(config_set.cluster_uuid());
  return claim;
}

Task<Result<messages::ShardRecord>> register_shard(const Context& context, CommandRunner& commands,
                                                   const messages::AddShardRequest& request) {
  const Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  CO_ASSIGN_OR_RETURN(ReplicaSet discovered, co_await context.shards.discover_replica_set(request));
  if (request.accepts_data_loss() || !catalog.resolve_shard(request.name()).ok())
    CO_RETURN_IF_ERROR(require_fault_tolerance(discovered));
  // The member that answered may have reported an identifier that is not committed.
  discovered.clear_id();
  ReplicaSetClient set = context.shards.connect_to_set(std::move(discovered));
  if (request.accepts_data_loss()) co_return co_await reset_shard(context, commands, request, set);
  const auto registered = catalog.resolve_shard(request.name());
  // A claim is final, and by the time of a late request the address may have another cluster's set.
  if (!registered.ok() && !commands.may_start(request.identity()))
    co_return co_await answer_without_claim(context, commands, request);
  const messages::ClaimShardRequest claim =
      make_claim(context, registered.ok() ? *registered : nullptr);
  CO_ASSIGN_OR_RETURN(const ReplicaSet replica_set,
                      co_await call_set(context, set, shard_methods::claim_shard, claim));
  if (claim.is_new()) CO_RETURN_IF_ERROR(co_await abort_forgotten_migration(context, set));
  messages::ShardRecord shard;
  const auto planner = [&] { return plan_addition(catalog, request, replica_set, shard); };
  CommandRunner::Command command{request.identity(), CommandKind::single_change, planner, &shard};
  command.added_shard = request.name();
  command.needs_witnesses = !request.is_member_update();
  CO_RETURN_IF_ERROR(co_await commands.run_command(std::move(command)));
  co_return shard;
}

Task<Result<ReplicaSet>> claim_registered_shard(const Context& context, ShardId shard) {
  const messages::ClaimShardRequest claim = make_claim(context, &context.catalog.shards.at(shard));
  co_return co_await context.shards.call_shard(shard, shard_methods::claim_shard, claim);
}

}  // namespace waybill::config
