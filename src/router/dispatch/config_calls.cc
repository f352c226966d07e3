#include "router/dispatch/config_calls.h"

#include "replication/core/commit_evidence.h"
#include "replication/methods.h"

namespace waybill::router {

namespace methods = messages::config_methods;

namespace {

// Makes this router a witness against config members and shards that all return on old disks.
Task<> record_config_commits(Context& context) {
  Services& services = context.services;
  const replication::Empty request;
  const Result<replication::MemberStatus> status =
      co_await services.config_client.call_primary_idempotent(
          replication::get_status_method, request,
          std::min(context.get_deadline(),
                   services.runtime.get_deadline_after(services.options.config_attempt_timeout)));
  if (status.ok() && !status->primary_name().empty())
    replication::merge_evidence(services.config_commit_evidence, status->commit_evidence());
}

}  // namespace

Task<Status> run_catalog_command(Context& context, Task<Status> (*handler)(Context&)) {
  // A command without a change still revokes all earlier tickets.
  const messages::ConfigureBalancerRequest status_request;
  CO_RETURN_IF_ERROR(co_await call_config(context, methods::configure_balancer, status_request));
  Status status = co_await handler(context);
  if (status.ok()) co_await record_config_commits(context);
  // The failed request may have followed one that changed the catalog, so no driver may repeat it.
  if (!status.ok() && is_internal_code(status.error().code)) status.error().outcome_unknown = true;
  co_return status;
}

Task<Result<CollectionView>> revalidate_collection(Context& context, std::string name) {
  Result<routing::TablePointer> table = co_await context.services.routing_cache.revalidate_table(
      std::move(name), context.get_deadline());
  co_return context.services.patterns.make_view(std::move(table));
}

Task<Result<messages::CollectionChangeReply>> create_collection(Context& context, std::string name,
                                                                std::string options,
                                                                document::Collation collation) {
  messages::CreateCollectionRequest request;
  request.set_options(std::move(options));
  request.set_collation(collation.format_specification());
  request.set_name(name);
  Result<messages::CollectionChangeReply> reply =
      co_await call_config(context, methods::create_collection, request);
  if (reply.ok()) co_await observe_collection_change(context, std::move(name), *reply);
  co_return reply;
}

Task<Status> require_finalized_upgrade(Context& context, std::string_view feature) {
  ShardDirectory& shards = context.services.shards;
  if (shards.get_cluster_version() < ClusterVersion::release_0_3)
    CO_RETURN_IF_ERROR(co_await shards.reload_shards(context.get_deadline()));
  if (shards.get_cluster_version() >= ClusterVersion::release_0_3) co_return Status();
  co_return make_error(ErrorCode::illegal_operation,
                       "{} is available only after the upgrade; upgrade every node, and run "
                       "'waybill cluster finalize-upgrade'",
                       feature);
}

Task<Status> require_collation_support(Context& context, document::Collation collation) {
  if (collation.is_simple()) co_return Status();
  co_return co_await require_finalized_upgrade(context, "a collation");
}

Task<> observe_collection_change(Context& context, std::string name,
                                 const messages::CollectionChangeReply& change) {
  const routing::RoutingPosition position{IncarnationId{change.incarnation()},
                                          RoutingVersion{change.routing_version()}};
  // A failure leaves a stale table, which a shard's refusal corrects later.
  [[maybe_unused]] const Result<routing::TablePointer> table =
      co_await context.services.routing_cache.refresh_table(std::move(name), position,
                                                            context.get_deadline());
}

Task<Result<messages::ListCollectionsReply>> list_collections(Context& context,
                                                              std::string_view database,
                                                              std::string_view name) {
  messages::ListCollectionsRequest request;
  request.set_database(std::string(database));
  request.set_name(std::string(name));
  co_return co_await call_config(context, methods::list_collections, request);
}

Task<Result<messages::ListShardsReply>> list_shards(Context& context) {
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  Result<messages::ListShardsReply> reply =
      co_await call_config(context, methods::list_shards, request);
  if (reply.ok()) context.services.shards.install_shards(*reply);
  co_return reply;
}

Error make_namespace_not_found_error(std::string_view name) {
  return make_error(ErrorCode::namespace_not_found, "ns does not exist: {}", name);
}

}  // namespace waybill::router
