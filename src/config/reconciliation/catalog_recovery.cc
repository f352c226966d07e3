#include "config/reconciliation/catalog_recovery.h"

#include <memory>
#include <set>

#include "config/commands/user_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/claim_reports.h"
#include "config/reconciliation/recovery_plan.h"
#include "config/reconciliation/step_delivery.h"
#include "config/topology/shard_registration.h"
#include "messages/settings_methods.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "runtime/executor.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::ShardCatalog;
using ShardCatalogs = std::shared_ptr<const std::vector<ShardCatalog>>;

Status require_no_shards(const Catalog& catalog) {
  if (catalog.shards.empty()) return {};
  return make_error(ErrorCode::already_initialized,
                    "the config service lists {} shards; only an empty one can be recovered, see "
                    "'A lost config service' in operations.md",
                    catalog.shards.size());
}

Task<Result<ShardCatalog>> read_shard_catalog(const Context& context,
                                              replication::ReplicaSet replica_set,
                                              messages::ReadCatalogRequest request) {
  replication::ReplicaSetClient set = context.shards.connect_to_set(std::move(replica_set));
  request.set_continues_repair(true);
  request.set_max_bytes(context.options.recovery_chunk_bytes);
  ShardCatalog catalog;
  do {
    CO_ASSIGN_OR_RETURN(ShardCatalog page,
                        co_await call_set(context, set, shard_methods::read_catalog, request,
                                          context.options.shard_scan_timeout));
    // A migration is consistent only with the intervals that were read together with it.
    const std::uint64_t moved = page.migration().incarnation();
    if (moved < request.min_incarnation() ||
        (page.next_incarnation() != 0 && moved >= page.next_incarnation())) {
      page.clear_migration();
    }
    if (catalog.has_migration()) *page.mutable_migration() = catalog.migration();
    page.set_last_operation_id(std::max(page.last_operation_id(), catalog.last_operation_id()));
    for (auto& collection : *page.mutable_collections())
      *catalog.add_collections() = std::move(collection);
    page.mutable_collections()->Swap(catalog.mutable_collections());
    catalog = std::move(page);
    request.set_min_incarnation(catalog.next_incarnation());
  } while (catalog.next_incarnation() != 0);
  co_return catalog;
}

// A backup lists the members that the shard had at its time.
Error suggest_current_members(Error error, const std::string& shard_name) {
  error.message += fmt::format(
      ". If spares have replaced the members of {0}, name every shard's current members, as in "
      "--shard {0}/HOST:PORT,...",
      shard_name);
  return error;
}

// Reads the catalogs, and changes nothing on the shards. Leaves out removed shards, with a notice.
Task<Result<ShardCatalogs>> discover_shards(const Context& context,
                                            const messages::RecoverCatalogRequest& request,
                                            std::vector<std::string>& notices) {
  std::vector<ShardCatalog> shards;
  std::set<std::string> names(request.discarded_names().begin(), request.discarded_names().end());
  for (const messages::AddShardRequest& shard : request.shards()) {
    if (!names.insert(shard.name()).second) continue;
    Result<replication::ReplicaSet> discovered =
        co_await context.shards.discover_replica_set(shard);
    if (!discovered.ok()) co_return suggest_current_members(discovered.error(), shard.name());
    discovered->clear_id();
    Result<ShardCatalog> catalog = co_await read_shard_catalog(context, *std::move(discovered), {});
    if (!catalog.ok()) co_return suggest_current_members(catalog.error(), shard.name());
    shards.push_back(*std::move(catalog));
    if (shards.back().config_set_id() == messages::retired_config_set_id) {
      co_return make_error(ErrorCode::illegal_operation,
                           "reset-shard has replaced {} with id={:016x}; name its successor",
                           shard.name(), shards.back().shard().set_id());
    }
  }
  std::set<std::string> removed_names;
  for (const ShardCatalog& shard : shards) {
    if (!is_removed_shard(shards, shard)) continue;
    removed_names.insert(shard.shard().name());
    notices.push_back(
        fmt::format("{} is left out: it owns no range, and was not registered when the config "
                    "service was lost.",
                    shard.shard().name()));
  }
  std::erase_if(shards,
                [&](const auto& shard) { return removed_names.contains(shard.shard().name()); });
  // A recovery must not stand in for `cluster init`.
  if (std::ranges::all_of(shards, [](const ShardCatalog& shard) {
        return shard.config_set_id() == 0 && shard.collections().empty();
      })) {
    co_return make_error(ErrorCode::invalid_options, "no shard of the lost cluster is named");
  }
  co_return std::make_shared<const std::vector<ShardCatalog>>(std::move(shards));
}

Task<Result<ShardCatalogs>> read_catalogs_again(const Context& context,
                                                std::span<const ShardCatalog> former_shards) {
  messages::ReadCatalogRequest claim;
  claim.set_new_config_set_id(context.log.get_replica().get_replica_set().id());
  for (const ShardCatalog& former : former_shards)
    claim.add_recovered_set_ids(former.shard().set_id());
  std::vector<ShardCatalog> shards;
  for (const ShardCatalog& former : former_shards) {
    CO_ASSIGN_OR_RETURN(
        shards.emplace_back(),
        co_await read_shard_catalog(context, messages::make_replica_set(former.shard()), claim));
  }
  co_return std::make_shared<const std::vector<ShardCatalog>>(std::move(shards));
}

// Fails if a shard that still has its data is discarded, or is unknown to all of `shards`.
Task<Status> check_other_shards(const Context& context, std::span<const ShardCatalog> shards,
                                std::span<const std::string> discarded_names) {
  const std::vector<messages::ShardRecord> missing = find_missing_shards(shards);
  for (const messages::ShardRecord& shard : missing) {
    // The plan refuses it.
    if (std::ranges::count(discarded_names, shard.name()) == 0) continue;
    for (const messages::ShardMember& member : shard.members()) {
      const rpc::Peer peer{member.name(), member.address()};
      const auto status = co_await context.shards.get_member_status(peer);
      if (!status.ok() || status->replica_set().id() != shard.set_id()) continue;
      co_return make_error(
          ErrorCode::illegal_operation,
          "{} is not lost: {} runs with its data. Name it with --shard, or stop it", shard.name(),
          member.name());
    }
  }
  co_await context.claim_reports.wait_for_reports();
  for (const messages::ReportClaimRequest& claim : context.claim_reports.list_foreign_claims()) {
    const auto has_name = [&](const messages::ShardRecord& shard) {
      return shard.name() == claim.shard_name();
    };
    const bool is_refused_by_plan = std::ranges::any_of(missing, has_name) &&
                                    std::ranges::count(discarded_names, claim.shard_name()) == 0;
    if (is_refused_by_plan || std::ranges::any_of(shards, has_name, &ShardCatalog::shard)) continue;
    co_return make_error(ErrorCode::illegal_operation,
                         "{} owns ranges of {}, which is not among these shards. Name every shard",
                         claim.member_name(), claim.shard_name());
  }
  co_return Status();
}

// Gives the config service the cluster version and the UUID of `shards`. An interrupted
// finalize-upgrade has raised only some of them.
Task<Status> adopt_cluster(const Context& context, std::span<const ShardCatalog> shards) {
  for (const ShardCatalog& shard : shards) {
    CO_RETURN_IF_ERROR(co_await context.log.get_replica().join_cluster(
        ClusterVersion{shard.cluster_version()}, shard.cluster_uuid(), no_deadline));
  }
  co_return Status();
}

// Returns the latest of the shards' copies, or else the backup's users.
Task<Result<messages::UserList>> read_users(const Context& context,
                                            std::span<const ShardCatalog> shards,
                                            const messages::RecoverCatalogRequest& request,
                                            std::vector<std::string>& notices) {
  const ShardCatalog& latest = *std::ranges::max_element(shards, {}, &ShardCatalog::users_version);
  messages::UserList users;
  if (latest.users_version() == 0) {
    *users.mutable_users() = request.users();
    notices.emplace_back("No shard has a copy of the users, so they are those of the backup.");
    co_return users;
  }
  replication::ReplicaSetClient set =
      context.shards.connect_to_set(messages::make_replica_set(latest.shard()));
  const messages::ListUsersRequest listing;
  co_return co_await call_set(context, set, shard_methods::read_users, listing);
}

// Returns the latest of the members' copies. If only members before release 0.4 run, the catalog
// gets that copy from their polls.
Task<messages::ClusterSettings> read_settings(const Context& context,
                                              std::span<const ShardCatalog> shards) {
  std::vector<rpc::Peer> peers;
  for (const ShardCatalog& shard : shards) {
    for (const messages::ShardMember& member : shard.shard().members())
      peers.push_back({member.name(), member.address(), shard.shard().set_id()});
  }
  const messages::ListSettingsRequest request;
  std::vector<Task<Result<messages::ClusterSettings>>> calls;
  calls.reserve(peers.size());
  for (const rpc::Peer& peer : peers) {
    calls.push_back(
        context.shards.call_member(peer, messages::settings_methods::read_own_settings, request));
  }
  const auto copies = co_await when_all(context.runtime, std::move(calls));
  messages::ClusterSettings latest;
  for (const Result<messages::ClusterSettings>& copy : copies) {
    if (copy.ok() && copy->version() > latest.version()) latest = *copy;
  }
  co_return latest;
}

// Leaves the indexes to the coordinator and the repair, which need the catalog. So does an operator
// who resolves a transaction whose coordinator is lost.
Task<Status> send_steps(const Context& context, const DesiredShard& desired,
                        const ShardCatalog& reported) {
  replication::ReplicaSetClient set =
      context.shards.connect_to_set(messages::make_replica_set(reported.shard()));
  for (ShardStep& step : plan_shard_steps(desired, reported)) {
    if (auto* drop = std::get_if<messages::DropIncarnationRequest>(&step.request))
      drop->set_ignores_lost_decisions(true);
    if (auto* rename = std::get_if<messages::RenameIncarnationRequest>(&step.request))
      rename->set_ignores_lost_decisions(true);
    if (!std::holds_alternative<messages::SetIndexesRequest>(step.request))
      CO_RETURN_IF_ERROR(co_await send_step(context, set, step));
  }
  co_return Status();
}

// Also confirms that the catalog had no shard after `shards` were read. An attempt that another has
// overtaken would otherwise decide the migrations of the recovered cluster. The plan's cluster
// record has only the fields that a recovery sets.
Task<Result<RecoveryPlan>> plan_on_primary(const Context& context, ShardCatalogs shards,
                                           std::vector<std::string> discarded_names) {
  const Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(no_deadline, [&]() -> Plan {
    RETURN_IF_ERROR(require_no_shards(catalog));
    CatalogChange change;
    if (catalog.cluster.recovery_version() == 0) {
      edit_cluster(catalog, change).set_recovery_version(choose_recovery_version(*shards));
    }
    return change;
  }));
  ClusterRecord cluster;
  cluster.set_recovery_version(catalog.cluster.recovery_version());
  cluster.set_shards_version(catalog.cluster.shards_version());
  cluster.set_last_incarnation(catalog.cluster.last_incarnation());
  cluster.set_last_operation_id(catalog.cluster.last_operation_id());
  // Copying a large catalog takes longer than the election timeout.
  auto plan = [cluster, shards, discarded_names] {
    return plan_recovery(cluster, *shards, discarded_names);
  };
  co_return co_await run_in_background(context.runtime, ThreadPool::compute, std::move(plan));
}

Status require_staging_id(const Catalog& catalog, std::uint64_t staging_id) {
  RETURN_IF_ERROR(require_no_shards(catalog));
  if (catalog.cluster.staging_id() == staging_id) return {};
  return make_error(ErrorCode::illegal_operation, "another recover-config has replaced this one");
}

// Unless `recovered` fits in one log entry, logs its collections and removes them from it. Returns
// the staging_id that the last entry must find and clear, which may be zero.
Task<Result<std::uint64_t>> stage_collections(const Context& context, CatalogChange& recovered) {
  const Catalog& catalog = context.catalog;
  const std::size_t chunk_bytes = context.options.recovery_chunk_bytes;
  if (catalog.cluster.staging_id() == 0 && recovered.ByteSizeLong() <= chunk_bytes)
    co_return std::uint64_t{0};
  const std::uint64_t staging_id = context.runtime.generate_random() | 1;
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    RETURN_IF_ERROR(require_no_shards(catalog));
    CatalogChange change;
    edit_cluster(catalog, change).set_staging_id(staging_id);
    // An interrupted attempt may have numbered the shards differently.
    for (const auto& [name, collection] : catalog.staged_collections)
      change.add_removed_collections(name);
    return change;
  }));
  auto& remaining = *recovered.mutable_collections();
  while (!remaining.empty()) {
    CO_RETURN_IF_ERROR(co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
      RETURN_IF_ERROR(require_staging_id(catalog, staging_id));
      CatalogChange change;
      for (std::size_t byte_count = 0; !remaining.empty() && byte_count < chunk_bytes;) {
        byte_count += (*change.add_collections() = std::move(*remaining.rbegin())).ByteSizeLong();
        remaining.RemoveLast();
      }
      return change;
    }));
  }
  co_return staging_id;
}

// Returns the notices.
Task<Result<std::vector<std::string>>> rebuild_catalog(
    const Context& context, const messages::RecoverCatalogRequest& request,
    std::uint64_t checksum) {
  const Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(require_no_shards(catalog));
  const std::vector<std::string> discarded(request.discarded_names().begin(),
                                           request.discarded_names().end());
  std::vector<std::string> notices;
  CO_ASSIGN_OR_RETURN(ShardCatalogs shards, co_await discover_shards(context, request, notices));
  // A failure here leaves the shards to their former config service, whose disks may yet return.
  CO_RETURN_IF_ERROR(co_await check_other_shards(context, *shards, discarded));
  CO_RETURN_IF_ERROR(co_await plan_on_primary(context, shards, discarded));
  CO_RETURN_IF_ERROR(co_await adopt_cluster(context, *shards));
  std::set<std::uint64_t> former_ids;
  for (const ShardCatalog& shard : *shards) {
    const messages::ShardList& list = shard.shard_list();
    // An interrupted attempt has replaced the identifier, but not the list.
    former_ids.insert({shard.config_set_id(), list.config_set_id()});
    former_ids.insert(list.former_config_set_ids().begin(), list.former_config_set_ids().end());
  }
  former_ids.erase(0);
  former_ids.erase(context.log.get_replica().get_replica_set().id());

  // No catalog is final until every shard refuses the former config service.
  for (int pass = 0; pass < 2; ++pass) {
    CO_ASSIGN_OR_RETURN(shards, co_await read_catalogs_again(context, *shards));
  }
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await plan_on_primary(context, shards, discarded));
  // The end of a migration is a round of its own.
  const int round_count = std::ranges::any_of(*shards, &ShardCatalog::has_migration) ? 2 : 1;
  for (int round = 0; round < round_count; ++round) {
    for (std::size_t index = 0; index < shards->size(); ++index)
      CO_RETURN_IF_ERROR(co_await send_steps(context, plan.shards[index], (*shards)[index]));
    // The drops and renames have ended further names.
    CO_ASSIGN_OR_RETURN(shards, co_await read_catalogs_again(context, *shards));
  }
  CO_ASSIGN_OR_RETURN(const messages::UserList users,
                      co_await read_users(context, *shards, request, notices));
  const messages::ClusterSettings settings = co_await read_settings(context, *shards);
  const int collection_count = plan.change.collections_size();
  CO_ASSIGN_OR_RETURN(const std::uint64_t staging_id,
                      co_await stage_collections(context, plan.change));
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    RETURN_IF_ERROR(require_staging_id(catalog, staging_id));
    CatalogChange change = std::move(plan.change);
    // The other fields of the cluster record may have changed.
    ClusterRecord cluster = catalog.cluster;
    cluster.MergeFrom(change.cluster());
    cluster.set_is_balancer_enabled(change.cluster().is_balancer_enabled());
    if (settings.version() > cluster.settings().version()) *cluster.mutable_settings() = settings;
    cluster.clear_staging_id();
    cluster.clear_lacks_cluster();
    cluster.set_recovery_checksum(checksum);
    cluster.mutable_former_config_set_ids()->Assign(former_ids.begin(), former_ids.end());
    add_uncollected_marks(*shards, cluster);
    *change.mutable_cluster() = std::move(cluster);
    add_recovered_users(catalog, users, context.runtime.generate_hybrid_time(), change);
    return change;
  }));
  WAYBILL_LOG(context.runtime, warning, "catalog_recovered", "shards={} collections={}",
              shards->size(), collection_count);
  notices.insert(notices.end(), plan.notices.begin(), plan.notices.end());
  co_return notices;
}

}  // namespace

Task<Result<messages::RecoverCatalogReply>> recover_catalog(
    const Context& context, const messages::RecoverCatalogRequest& request) {
  CO_RETURN_IF_ERROR(context.log.get_replica().check_primary());
  const std::uint64_t checksum = compute_checksum(request.SerializeAsString()) | 1;
  messages::RecoverCatalogReply reply;
  reply.set_has_stored_users(true);
  if (context.catalog.cluster.recovery_checksum() == checksum) {
    CO_RETURN_IF_ERROR(co_await context.verifier.wait_until_verified(
        context.runtime.get_deadline_after(context.options.request_wait)));
    reply.add_notices("The same command has already rebuilt this catalog.");
    co_return reply;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> notices,
                      co_await rebuild_catalog(context, request, checksum));
  reply.mutable_notices()->Assign(notices.begin(), notices.end());
  co_return reply;
}

}  // namespace waybill::config
