#include "config/catalog_recovery.h"

#include <set>

#include "config/recovery_plan.h"
#include "config/shard_registration.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::ShardCatalog;

Status require_no_shards(const Catalog& catalog) {
  if (catalog.shards.empty()) return {};
  return make_error(ErrorCode::already_initialized,
                    "the config service lists {} shards; only an empty one can be recovered",
                    catalog.shards.size());
}

Task<Result<ShardCatalog>> read_shard_catalog(const Context& context,
                                              replication::ReplicaSet replica_set,
                                              std::uint64_t new_config_set_id) {
  replication::ReplicaSetClient set = context.shards.connect_to_set(std::move(replica_set));
  messages::ReadCatalogRequest request;
  request.set_new_config_set_id(new_config_set_id);
  co_return co_await call_set(context, set, shard_methods::read_catalog, request);
}

// Reads the catalogs, and changes nothing on the shards.
Task<Result<std::vector<ShardCatalog>>> discover_shards(
    const Context& context, const messages::RecoverCatalogRequest& request) {
  std::vector<ShardCatalog> shards;
  std::set<std::string> names;
  for (const messages::AddShardRequest& shard : request.shards()) {
    if (!names.insert(shard.name()).second) continue;
    CO_ASSIGN_OR_RETURN(replication::ReplicaSet discovered,
                        co_await context.shards.discover_replica_set(shard));
    discovered.clear_id();
    CO_ASSIGN_OR_RETURN(shards.emplace_back(),
                        co_await read_shard_catalog(context, std::move(discovered), 0));
  }
  if (shards.empty()) co_return make_error(ErrorCode::invalid_options, "no shard is named");
  co_return shards;
}

Task<Status> apply_shard_recovery(const Context& context, const messages::ShardRecord& shard,
                                  const ShardRecovery& recovery) {
  replication::ReplicaSetClient set =
      context.shards.connect_to_set(messages::make_replica_set(shard));
  if (recovery.decision) {
    messages::FinishMigrationRequest request;
    *request.mutable_decision() = *recovery.decision;
    CO_RETURN_IF_ERROR(co_await call_set(context, set, shard_methods::finish_migration, request));
  }
  for (const IncarnationId incarnation : recovery.drops) {
    messages::DropIncarnationRequest request;
    request.set_incarnation(to_underlying(incarnation));
    CO_RETURN_IF_ERROR(co_await call_set(context, set, shard_methods::drop_incarnation, request));
  }
  for (const routing::CollectionMetadata& metadata : recovery.renames) {
    messages::RenameIncarnationRequest request;
    *request.mutable_metadata() = metadata;
    CO_RETURN_IF_ERROR(co_await call_set(context, set, shard_methods::rename_incarnation, request));
  }
  co_return Status();
}

// Also confirms that the catalog had no shard after `shards` were read. An attempt that another has
// overtaken would otherwise decide the migrations of the recovered cluster.
Task<Result<RecoveryPlan>> plan_on_primary(const Context& context,
                                           std::span<const ShardCatalog> shards,
                                           std::span<const std::string> discarded_names) {
  const Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(no_deadline, [&]() -> Plan {
    RETURN_IF_ERROR(require_no_shards(catalog));
    CatalogChange change;
    if (catalog.cluster.recovery_version() == 0) {
      edit_cluster(catalog, change).set_recovery_version(choose_recovery_version(shards));
    }
    return change;
  }));
  co_return plan_recovery(catalog.cluster, shards, discarded_names);
}

}  // namespace

Task<Result<messages::RecoverCatalogReply>> recover_catalog(
    const Context& context, const messages::RecoverCatalogRequest& request) {
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  CO_RETURN_IF_ERROR(require_no_shards(context.catalog));
  const std::vector<std::string> discarded(request.discarded_collections().begin(),
                                           request.discarded_collections().end());
  CO_ASSIGN_OR_RETURN(std::vector<ShardCatalog> shards, co_await discover_shards(context, request));
  // A failure here leaves the shards to their former config service, whose disks may yet return.
  CO_RETURN_IF_ERROR(co_await plan_on_primary(context, shards, discarded));

  const std::uint64_t config_set_id = context.log.get_replica().get_replica_set().id();
  // No catalog is final until every shard refuses the former config service.
  for (int pass = 0; pass < 2; ++pass) {
    for (ShardCatalog& shard : shards) {
      CO_ASSIGN_OR_RETURN(
          shard, co_await read_shard_catalog(context, messages::make_replica_set(shard.shard()),
                                             config_set_id));
    }
  }
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await plan_on_primary(context, shards, discarded));
  for (std::size_t index = 0; index < shards.size(); ++index) {
    CO_RETURN_IF_ERROR(
        co_await apply_shard_recovery(context, shards[index].shard(), plan.shards[index]));
  }
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    RETURN_IF_ERROR(require_no_shards(context.catalog));
    plan.change.mutable_cluster()->set_users_version(context.catalog.cluster.users_version());
    return plan.change;
  }));
  WAYBILL_LOG(context.runtime, warning, "catalog_recovered", "shards={} collections={}",
              shards.size(), plan.change.collections_size());
  messages::RecoverCatalogReply reply;
  reply.mutable_notices()->Assign(plan.notices.begin(), plan.notices.end());
  co_return reply;
}

}  // namespace waybill::config
