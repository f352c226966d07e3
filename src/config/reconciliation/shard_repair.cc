#include "config/reconciliation/shard_repair.h"

#include <algorithm>
#include <span>
#include <variant>

#include "config/commands/cluster_plans.h"
#include "config/commands/global_index_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/lost_migration.h"
#include "config/reconciliation/step_delivery.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"

namespace waybill::config {
namespace {

using messages::ShardCatalog;

constexpr std::size_t max_repair_count = 32;

const ShardCatalog::Collection* find_part(const ShardCatalog& state, std::uint64_t incarnation) {
  const auto found = std::ranges::find(state.collections(), incarnation, [](const auto& part) {
    return part.metadata().incarnation();
  });
  return found == state.collections().end() ? nullptr : &*found;
}

// `state` must be older than the catalog, and no migration that it has joined undecided.
std::vector<ShardStep> plan_repairs(const Context& context, const messages::ShardRecord& shard,
                                    const ShardCatalog& state) {
  DesiredShard desired = describe_desired_shard(context.catalog, shard);
  // `state` omits its tombstones.
  desired.tombstones.clear();
  if (const MigrationRecord* migration =
          context.catalog.find_migration(MigrationId{state.migration().id()})) {
    desired.decision =
        describe_decision(context.catalog, *migration, context.options.max_carried_ranges);
  }
  std::vector<ShardStep> repairs = plan_shard_steps(desired, state);
  repairs.resize(std::min(repairs.size(), max_repair_count));
  return repairs;
}

// Returns ConfirmShardReply.unconfirmed_incarnations, or none if a repair changes the shard's
// ranges.
std::vector<std::uint64_t> list_unconfirmed_incarnations(const Catalog& catalog,
                                                         std::span<const ShardStep> repairs) {
  // Further repairs have been omitted.
  if (repairs.empty() || repairs.size() == max_repair_count) return {};
  std::vector<std::uint64_t> incarnations;
  for (const ShardStep& repair : repairs) {
    if (const auto* drop = std::get_if<messages::DropIncarnationRequest>(&repair.request)) {
      incarnations.push_back(drop->incarnation());
    } else if (const auto* build = std::get_if<messages::SetIndexesRequest>(&repair.request)) {
      incarnations.push_back(build->metadata().incarnation());
    } else {
      return {};
    }
  }
  // restart_renames has not run.
  for (const auto& [name, collection] : catalog.collections) {
    if (collection.record.state() == CollectionRecord::RENAMING)
      incarnations.push_back(to_underlying(collection.get_incarnation()));
  }
  return incarnations;
}

// A repair may create such a collection on the shard before its session marks have arrived.
void require_pulled_marks(const Catalog& catalog, ShardId shard, const ShardCatalog& state,
                          CatalogChange& change) {
  for (const auto& [name, collection] : catalog.collections) {
    const routing::CollectionMetadata& metadata = collection.record.metadata();
    if (collection.record.state() != CollectionRecord::CREATING ||
        metadata.pulls_inherited_marks() || collection.get_table().get_range_count(shard) == 0 ||
        find_part(state, metadata.incarnation()) != nullptr) {
      continue;
    }
    edit_collection(collection, change)
        .mutable_record()
        ->mutable_metadata()
        ->set_pulls_inherited_marks(true);
  }
}

// Makes the coordinator discard the answers to renames that the shard has not logged.
void restart_renames(const Catalog& catalog, ShardId shard, const ShardCatalog& state,
                     CatalogChange& change) {
  for (const auto& [name, collection] : catalog.collections) {
    if (collection.record.state() != CollectionRecord::RENAMING ||
        collection.get_table().get_range_count(shard) == 0) {
      continue;
    }
    const ShardCatalog::Collection* part =
        find_part(state, to_underlying(collection.get_incarnation()));
    if (part == nullptr ||
        part->shard_version() < collection.record.rekeyed_metadata().key_version()) {
      change.MergeFrom(postpone_rename(collection, std::nullopt));
    }
  }
}

// Removes an index that refuses the shard's documents. The shard may have lost the deletion of such
// a document, and could then never serve with that index.
Task<Status> send_repair(const Context& context, ShardId shard, const ShardStep& repair) {
  Status status = co_await send_step(context, shard, repair);
  const auto* request = std::get_if<messages::SetIndexesRequest>(&repair.request);
  if (status.ok() || is_internal_code(status.error().code) || request == nullptr) co_return status;
  const routing::CollectionMetadata& metadata = request->metadata();
  CO_RETURN_IF_ERROR(co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    const Collection* collection =
        context.catalog.find_collection(metadata.name(), IncarnationId{metadata.incarnation()});
    if (collection == nullptr ||
        collection->record.metadata().index_version() != metadata.index_version()) {
      return CatalogChange();
    }
    CatalogChange change = remove_violated_index(context.catalog, *collection, status.error());
    if (!change.collections().empty()) {
      WAYBILL_LOG(context.runtime, error, "index_removed", "shard={} cause={}", shard,
                  status.error().message);
    }
    return change;
  }));
  co_return status;
}

Task<Status> stop_owner_lookups(const Context& context, ShardId owner, std::string name,
                                routing::CollectionMetadata metadata) {
  messages::SetIndexesRequest request;
  *request.mutable_metadata() = std::move(metadata);
  // The owner may await its confirmation too.
  request.set_is_repair(true);
  request.set_wait_ms(static_cast<std::uint32_t>(to_milliseconds(context.options.shard_poll_wait)));

  const Result<messages::OperationProgress> progress =
      co_await context.shards.send_request(owner, messages::shard_methods::set_indexes,
                                           std::move(request), context.options.shard_poll_wait);
  if (progress.ok() && progress->state() == messages::OperationProgress::STATE_SUCCEEDED)
    co_return Status();
  co_return make_error(ErrorCode::unavailable, "shard {} has not answered{}", name,
                       progress.ok() ? "" : ": " + progress.error().message);
}

// The shard's documents may have former values again, whose entries are gone. So it must not serve
// them before every other owner of those entries has logged that they are incomplete.
Task<Status> stop_lookups(const Context& context, ShardId shard) {
  std::vector<Task<Status>> calls;
  for (const auto& [index, entries] : find_affected_indexes(context.catalog, shard)) {
    if (!entries.is_visible()) continue;
    for (const ShardId owner : entries.get_table().get_owners()) {
      if (owner != shard)
        calls.push_back(stop_owner_lookups(context, owner, context.catalog.shards.at(owner).name(),
                                           entries.record.metadata()));
    }
  }
  for (const Status& status : co_await when_all(context.runtime, std::move(calls)))
    CO_RETURN_IF_ERROR(status);
  co_return Status();
}

// For a set whose identifier the catalog does not list. `record` has its name, or is null. A router
// with an old map may still send to it, so it must not serve ranges. addShard leads to its repair.
messages::ConfirmShardReply compare_unlisted_set(const messages::ShardRecord* record,
                                                 const messages::ConfirmShardRequest& request) {
  const ShardCatalog& state = request.catalog();
  messages::ConfirmShardReply reply;
  if (record != nullptr && record->successor_set_id() == state.shard().set_id()) return reply;
  if (record != nullptr && record->set_id() == 0) {
    reply.set_difference("the confirmation of its identity");
    return reply;
  }
  const auto owns_ranges = [](const auto& part) { return !part.owned_intervals().empty(); };
  if (!state.has_migration() && std::ranges::none_of(state.collections(), owns_ranges))
    return reply;
  reply.set_difference("its removal or replacement, which has taken its ranges");
  reply.set_lacks_migration(request.may_log_gap());
  return reply;
}

}  // namespace

Task<Status> require_backfills(const Context& context, ShardId shard) {
  co_return co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    CatalogChange change;
    invalidate_global_indexes(context.catalog, shard, /*is_forced=*/true, change);
    return change;
  });
}

Task<Result<messages::ConfirmShardReply>> confirm_shard(
    const Context& context, const messages::ConfirmShardRequest& request) {
  ShardCatalog state = request.catalog();
  state.set_awaits_confirmation(true);
  const MonotonicTime deadline = context.runtime.get_deadline_after(context.options.request_wait);
  CO_RETURN_IF_ERROR(co_await context.log.prepare_linearizable_read(deadline));
  CO_RETURN_IF_ERROR(require_shards(context.catalog));
  messages::ConfirmShardReply reply;
  const auto record = context.catalog.resolve_shard(state.shard().name());
  if (!record.ok() || (*record)->set_id() != state.shard().set_id()) {
    reply = compare_unlisted_set(record.ok() ? *record : nullptr, request);
    // The set has been removed or replaced, unless this catalog is outdated.
    CO_RETURN_IF_ERROR(co_await context.verifier.wait_until_verified(deadline));
    co_return reply;
  }
  const ShardId shard{(*record)->id()};
  CO_RETURN_IF_ERROR(co_await context.verifier.wait_for_shard(shard, false));
  std::vector<ShardStep> repairs;
  bool has_restarted_renames = false;
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(deadline, [&]() -> Plan {
    // The backfills must follow the list of force-members, or they could write to former members.
    if (context.catalog.shards.contains(shard)) {
      Plan update =
          plan_shard_registration(context.catalog, messages::make_replica_set(state.shard()));
      if (update.ok() && update->ByteSizeLong() > 0) return update;
    }
    CatalogChange change;
    // The shard may have lost its fence or its copy.
    abort_shard_migration(context.catalog, shard, "a shard may have lost log entries", change);
    if (change.migrations().empty()) require_pulled_marks(context.catalog, shard, state, change);
    if (change.ByteSizeLong() == 0)
      invalidate_global_indexes(context.catalog, shard, false, change);
    if (change.ByteSizeLong() > 0) return change;
    reply.set_lacks_migration(request.may_log_gap() &&
                              lacks_migration(context.catalog, shard, state));
    if (reply.lacks_migration()) return change;
    // The shard may have been removed since.
    ASSIGN_OR_RETURN(const messages::ShardRecord* current,
                     context.catalog.resolve_shard(state.shard().name()));
    repairs = plan_repairs(context, *current, state);
    if (repairs.empty() && !std::exchange(has_restarted_renames, true))
      restart_renames(context.catalog, shard, state, change);
    return change;
  }));
  if (reply.lacks_migration()) {
    reply.set_difference("a migration");
    co_return reply;
  }
  if (!request.has_accepted_loss()) {
    for (const std::uint64_t incarnation : list_unconfirmed_incarnations(context.catalog, repairs))
      reply.add_unconfirmed_incarnations(incarnation);
  }
  // A backfill that is about to begin has found no lost ranges.
  if (std::ranges::any_of(repairs, &ShardStep::adds_lost_ranges))
    CO_RETURN_IF_ERROR(co_await require_backfills(context, shard));
  std::vector<Task<Status>> calls;
  calls.reserve(repairs.size());
  for (const ShardStep& repair : repairs) calls.push_back(send_repair(context, shard, repair));
  const std::vector<Status> results = co_await when_all(context.runtime, std::move(calls));
  if (repairs.empty() && request.has_accepted_loss()) {
    const Status stopped = co_await stop_lookups(context, shard);
    if (!stopped.ok())
      reply.set_difference("the suspension of its global indexes: " + stopped.error().message);
  }
  if (repairs.empty()) co_return reply;
  const auto failure = std::ranges::find(results, false, &Status::ok);
  reply.set_difference(failure == results.end()
                           ? repairs.front().difference
                           : fmt::format("{}: {}", repairs[failure - results.begin()].difference,
                                         failure->error().message));
  co_return reply;
}

}  // namespace waybill::config
