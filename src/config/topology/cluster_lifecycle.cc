#include "config/topology/cluster_lifecycle.h"

#include <algorithm>

#include "base/cluster_uuid.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/claim_reports.h"
#include "config/topology/shard_registration.h"
#include "messages/cluster_methods.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

using messages::ClusterDescription;
using messages::FinalizeUpgradeRequest;

// Every running node and archiver polls each config member's membership within this time.
constexpr Duration caller_lifetime = 2 * replication::membership_poll_duration;

MonotonicTime get_step_deadline(const Context& context) {
  return context.runtime.get_deadline_after(context.options.request_wait);
}

ClusterDescription describe_cluster(const Context& context) {
  const replication::ReplicaSet& config_set = context.log.get_replica().get_replica_set();
  ClusterDescription description;
  description.set_cluster_version(config_set.cluster_version());
  description.set_cluster_uuid(config_set.cluster_uuid());
  return description;
}

Status check_initialization(const Context& context, const rpc::Identity& identity) {
  const std::string logged_uuid = describe_cluster(context).cluster_uuid();
  if (!context.catalog.shards.empty()) {
    return make_error(ErrorCode::already_initialized,
                      "the config service already holds a cluster of {} shards{}{}",
                      context.catalog.shards.size(),
                      logged_uuid.empty() ? "" : " with cluster_uuid=", logged_uuid);
  }
  if (context.catalog.cluster.recovery_version() != 0) {
    return make_error(ErrorCode::illegal_operation,
                      "recover-config has begun on this config service; repeat it");
  }
  if (!logged_uuid.empty()) return {};
  if (const auto claims = context.claim_reports.list_foreign_claims(); !claims.empty()) {
    return make_error(ErrorCode::illegal_operation,
                      "{} owns ranges of a former config service; see 'A lost config service' in "
                      "operations.md, or stop the former shards to form a new cluster",
                      claims.front().member_name());
  }
  if (identity.cluster->uuid.empty()) return {};
  return make_error(ErrorCode::illegal_operation,
                    "{} has cluster_uuid={}, but holds no cluster, so it has lost its data; see 'A "
                    "lost config service' in operations.md",
                    identity.member_name, identity.cluster->uuid);
}

Task<Result<ClusterDescription>> initialize_cluster(
    const Context& context, const rpc::Identity& identity,
    const messages::InitializeClusterRequest& request) {
  CO_RETURN_IF_ERROR(co_await context.log.prepare_linearizable_read(get_step_deadline(context)));
  CO_RETURN_IF_ERROR(check_initialization(context, identity));
  const ClusterVersion version{request.cluster_version()};
  std::string uuid = describe_cluster(context).cluster_uuid();
  if (uuid.empty() && version >= ClusterVersion::release_0_3) {
    const std::uint64_t high_bits = context.runtime.generate_random();
    uuid = make_random_cluster_uuid(high_bits, context.runtime.generate_random());
  }
  const Status joined =
      co_await context.log.get_replica().join_cluster(version, uuid, get_step_deadline(context));
  // With illegal_operation, a concurrent request has logged its UUID first.
  if (!joined.ok() && joined.error().code != ErrorCode::illegal_operation) co_return joined.error();
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(get_step_deadline(context), [&]() -> Plan {
    CatalogChange change;
    if (!context.catalog.cluster.lacks_cluster()) return change;
    RETURN_IF_ERROR(check_initialization(context, identity));
    edit_cluster(context.catalog, change).clear_lacks_cluster();
    return change;
  }));
  co_return describe_cluster(context);
}

Task<Result<ClusterDescription>> accept_empty_catalog(
    const Context& context, const messages::AcceptEmptyCatalogRequest& request) {
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  const bool is_empty = context.catalog.shards.empty();
  if (context.verifier.awaits_consent() && is_empty)
    co_await context.claim_reports.wait_for_reports();
  CO_RETURN_IF_ERROR(co_await context.log.prepare_linearizable_read(get_step_deadline(context)));
  CO_RETURN_IF_ERROR(context.verifier.check_catalog());
  if (!context.verifier.awaits_consent() ||
      (is_empty && context.claim_reports.find_claimed_shard()))
    co_return make_error(ErrorCode::illegal_operation,
                         "config has a primary, and no loss to accept");
  if (!request.is_check()) context.verifier.accept_empty_catalog();
  co_return describe_cluster(context);
}

struct MemberRelease {
  std::string name;
  bool is_of_lost_shard = false;
  Result<messages::NodeStatus> status;
};

bool is_lost_shard(const FinalizeUpgradeRequest& request, const std::string& name) {
  return std::ranges::count(request.lost_shard_names(), name) > 0;
}

Task<MemberRelease> query_release(const Context& context, rpc::Peer peer, bool is_of_lost_shard) {
  Result<messages::NodeStatus> status = co_await context.shards.get_node_status(peer);
  co_return MemberRelease{std::move(peer.name), is_of_lost_shard, std::move(status)};
}

Task<std::vector<MemberRelease>> query_releases(const Context& context,
                                                const FinalizeUpgradeRequest& request) {
  std::vector<replication::ReplicaSet> sets{context.log.get_replica().get_replica_set()};
  for (const auto& [id, shard] : context.catalog.shards)
    sets.push_back(messages::make_replica_set(shard));
  std::vector<Task<MemberRelease>> queries;
  for (const replication::ReplicaSet& set : sets) {
    for (const replication::Member& member : set.members()) {
      queries.push_back(query_release(context, {member.name(), member.address()},
                                      is_lost_shard(request, set.name())));
    }
  }
  co_return co_await when_all(context.runtime, std::move(queries));
}

std::string choose_final_uuid(const Context& context) {
  const replication::ReplicaSet& config_set = context.log.get_replica().get_replica_set();
  return config_set.cluster_uuid().empty() ? derive_cluster_uuid(config_set.id())
                                           : config_set.cluster_uuid();
}

// A member would stop when it applied a UUID that contradicts its settings.
Status check_member_uuids(const Context& context, const std::vector<MemberRelease>& members) {
  const std::string uuid = choose_final_uuid(context);
  for (const MemberRelease& member : members) {
    if (!member.status.ok() || member.status->cluster_uuid().empty() ||
        member.status->cluster_uuid() == uuid)
      continue;
    return make_error(ErrorCode::illegal_operation,
                      "{} has cluster_uuid={}, but this cluster's will be {}; remove the setting "
                      "and restart every node that has it",
                      member.name, member.status->cluster_uuid(), uuid);
  }
  return {};
}

Task<Status> check_releases(const Context& context, const rpc::Server& server,
                            const FinalizeUpgradeRequest& request) {
  const std::vector<MemberRelease> members = co_await query_releases(context, request);
  std::set<std::string> outdated_names =
      server.list_outdated_callers(context.runtime.get_monotonic_time() - caller_lifetime);
  std::vector<std::string> causes;
  for (const MemberRelease& member : members) {
    if (!member.status.ok()) {
      if (!member.is_of_lost_shard) causes.push_back(member.name + " does not answer");
    } else if (ClusterVersion{member.status->newest_cluster_version()} < newest_cluster_version) {
      outdated_names.insert(member.name);
    }
  }
  for (const std::string& name : outdated_names)
    causes.push_back(name + " runs an earlier release");
  if (causes.empty()) co_return check_member_uuids(context, members);
  co_return make_error(ErrorCode::illegal_operation, "every node must run release {}, but {}",
                       get_cluster_version_name(newest_cluster_version), fmt::join(causes, ", "));
}

Task<Status> raise_shard_version(const Context& context, messages::ShardRecord shard,
                                 const messages::ClaimShardRequest& claim) {
  const Result<replication::ReplicaSet> claimed = co_await context.shards.call_shard(
      ShardId{shard.id()}, messages::shard_methods::claim_shard, claim);
  if (claimed.ok()) co_return Status();
  co_return make_error(ErrorCode::operation_failed,
                       "{0} has not logged the cluster version: {1}. Other shards may have, so do "
                       "not roll back. Repeat the command, with --lost-shard {0} if its data is "
                       "lost",
                       shard.name(), claimed.error().message);
}

// The shards come first, so that a node that sees the config service's version can rely on theirs.
Task<Status> raise_versions(const Context& context, const FinalizeUpgradeRequest& request) {
  messages::ClaimShardRequest claim = make_claim_request(context);
  claim.set_cluster_version(to_underlying(newest_cluster_version));
  claim.set_cluster_uuid(choose_final_uuid(context));
  const std::uint32_t last_shard_id = context.catalog.cluster.last_shard_id();
  std::vector<Task<Status>> calls;
  for (const auto& [id, shard] : context.catalog.shards) {
    if (!is_lost_shard(request, shard.name()))
      calls.push_back(raise_shard_version(context, shard, claim));
  }
  const std::vector<Status> statuses = co_await when_all(context.runtime, std::move(calls));
  for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
  if (context.catalog.cluster.last_shard_id() != last_shard_id) {
    co_return make_error(ErrorCode::conflicting_operation_in_progress,
                         "a shard was added during finalize-upgrade; repeat it");
  }
  co_return co_await context.log.get_replica().join_cluster(
      newest_cluster_version, claim.cluster_uuid(), get_step_deadline(context));
}

// Makes the routers load the list of shards, and with it the version. A shard's record makes this a
// version of the catalog, so that a config service on older disks cannot reuse the shards_version.
Plan plan_announcement(const Catalog& catalog) {
  CatalogChange change;
  edit_cluster(catalog, change).set_shards_version(catalog.cluster.shards_version() + 1);
  if (!catalog.shards.empty()) *change.add_shards() = catalog.shards.begin()->second;
  return change;
}

// A member that is late marks its directory when it applies the version.
Task<> wait_for_directories(const Context& context, const FinalizeUpgradeRequest& request) {
  const auto is_late = [](const MemberRelease& member) {
    return !member.is_of_lost_shard && member.status.ok() &&
           ClusterVersion{member.status->directory_cluster_version()} < newest_cluster_version;
  };
  const MonotonicTime deadline = get_step_deadline(context);
  while (context.runtime.get_monotonic_time() < deadline) {
    const std::vector<MemberRelease> members = co_await query_releases(context, request);
    if (std::ranges::none_of(members, is_late)) co_return;
    co_await sleep_for(context.runtime, context.options.retry_delay);
  }
}

Task<Result<ClusterDescription>> finalize_upgrade(const Context& context, const rpc::Server& server,
                                                  const FinalizeUpgradeRequest& request) {
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  for (const std::string& name : request.lost_shard_names()) {
    CO_RETURN_IF_ERROR(context.catalog.resolve_shard(name));
    context.verifier.exclude_lost_shard(name);
  }
  CO_RETURN_IF_ERROR(co_await context.verifier.wait_until_verified(get_step_deadline(context)));
  if (context.log.get_replica().get_cluster_version() < newest_cluster_version) {
    CO_RETURN_IF_ERROR(co_await check_releases(context, server, request));
    CO_RETURN_IF_ERROR(co_await raise_versions(context, request));
    WAYBILL_PROBE(context.runtime, "upgrade_finalized");
  }
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(
      get_step_deadline(context), [&] { return plan_announcement(context.catalog); }));
  co_await wait_for_directories(context, request);
  co_return describe_cluster(context);
}

}  // namespace

void register_lifecycle_handlers(const Context& context, rpc::Server& server) {
  server.register_handler(messages::cluster_methods::initialize_cluster,
                          [&context, &server](auto&& request) {
                            return initialize_cluster(context, server.get_identity(), request);
                          });
  server.register_handler(
      messages::cluster_methods::accept_empty_catalog,
      [&context](auto&& request) { return accept_empty_catalog(context, request); });
  server.register_handler(
      messages::cluster_methods::finalize_upgrade,
      [&context, &server](auto&& request) { return finalize_upgrade(context, server, request); });
}

}  // namespace waybill::config
