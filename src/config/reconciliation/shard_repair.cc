#include "config/reconciliation/shard_repair.h"

#include <algorithm>
#include <map>
#include <variant>

#include "config/commands/cluster_plans.h"
#include "config/commands/collection_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/lost_migration.h"
#include "config/topology/shard_registration.h"
#include "messages/shard_methods.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::ShardCatalog;

constexpr std::size_t max_repair_count = 32;

// Every request is idempotent, and has no effect on a shard that does not lack it.
struct Repair {
  std::string difference;
  std::variant<messages::FinishMigrationRequest, messages::DropIncarnationRequest,
               messages::RekeyCollectionRequest, messages::CreateIncarnationRequest,
               messages::SetIndexesRequest>
      request;
  // The keys that the shard gains without their documents.
  Intervals lost_intervals;
};

const ShardCatalog::Collection* find_part(const ShardCatalog& state, std::uint64_t incarnation) {
  const auto found = std::ranges::find(state.collections(), incarnation, [](const auto& part) {
    return part.metadata().incarnation();
  });
  return found == state.collections().end() ? nullptr : &*found;
}

// The shard's migration has been decided. A later step corrects what this decision omits.
Repair plan_migration_end(const Context& context, ShardId shard, const ShardCatalog& state) {
  const ShardCatalog::Migration& joined = state.migration();
  messages::FinishMigrationRequest request;
  messages::MigrationDecision& decision = *request.mutable_decision();
  decision.set_id(joined.id());
  decision.set_incarnation(joined.incarnation());
  const MigrationRecord* migration = context.catalog.find_migration(MigrationId{joined.id()});
  const ShardCatalog::Collection* part = find_part(state, joined.incarnation());
  if (migration != nullptr && (joined.is_fenced() || joined.is_prepared())) {
    decision = describe_decision(context.catalog, *migration, context.options.max_carried_ranges);
  } else if (joined.is_prepared() && part != nullptr) {
    // The copy is complete, so it is kept if the shard owns it now.
    Intervals copied;
    *copied.Add() = joined.interval();
    for (const auto& [name, collection] : context.catalog.collections) {
      if (collection.get_incarnation() != IncarnationId{joined.incarnation()}) continue;
      const auto owned = make_creation_request(collection, shard).owned_intervals();
      decision.set_is_committed(subtract_intervals(copied, owned).empty());
      decision.set_routing_version(part->shard_version() + 1);
    }
  }
  return {fmt::format("the end of migration {}", joined.id()), std::move(request)};
}

bool lacks_index(const Collection& collection, const ShardCatalog::Collection& part) {
  if (part.metadata().index_version() != collection.record.metadata().index_version())
    return part.metadata().index_version() < collection.record.metadata().index_version();
  const routing::CollectionMetadata built = get_built_metadata(collection.record);
  return std::ranges::any_of(built.indexes(), [&](const routing::IndexDefinition& index) {
    return std::ranges::count(part.building_index_ids(), index.id()) > 0;
  });
}

// `part` is null if the shard does not know the incarnation. It includes the steps of a running
// operation other than a rename, whose coordinator may have the shard's answer from before the
// loss.
std::optional<Repair> plan_collection_repair(const Collection& collection, ShardId shard,
                                             const ShardCatalog::Collection* part) {
  messages::CreateIncarnationRequest expected = make_creation_request(collection, shard);
  const routing::CollectionMetadata& metadata = expected.metadata();
  const bool has_documents = part != nullptr && !part->owned_intervals().empty();
  // The shard has lost the moves of its removal, and has been added again under a new identifier.
  if (has_documents && expected.shard_version() == 0)
    expected.set_shard_version(to_underlying(collection.get_table().get_version()));
  if (expected.shard_version() > (part == nullptr ? 0 : part->shard_version())) {
    if (has_documents && part->metadata().shard_key() != metadata.shard_key()) {
      messages::RekeyCollectionRequest request;
      request.set_operation_id(std::max<std::uint64_t>(collection.record.operation_id(), 1));
      *request.mutable_metadata() = metadata;
      // An index may refuse a document that has since been deleted or has moved away, so a later
      // step builds the indexes.
      request.mutable_metadata()->clear_indexes();
      request.mutable_metadata()->clear_index_version();
      request.set_shard_version(part->shard_version() + 1);
      request.set_is_repair(true);
      return Repair{"the shard key of " + collection.get_name(), std::move(request)};
    }
    Intervals lost;
    if (collection.is_visible()) {
      lost = subtract_intervals(expected.owned_intervals(),
                                part == nullptr ? Intervals() : part->owned_intervals());
    }
    expected.set_is_repair(true);
    return Repair{"the name or the ranges of " + collection.get_name(), std::move(expected),
                  std::move(lost)};
  }
  if (!has_documents || !lacks_index(collection, *part)) return std::nullopt;
  messages::SetIndexesRequest request;
  *request.mutable_metadata() = metadata;
  request.set_is_repair(true);
  return Repair{"the indexes of " + collection.get_name(), std::move(request)};
}

// `state` must be older than the catalog, and no migration that it has joined undecided.
std::vector<Repair> plan_repairs(const Context& context, ShardId shard, const ShardCatalog& state) {
  std::vector<Repair> repairs;
  if (state.has_migration()) {
    repairs.push_back(plan_migration_end(context, shard, state));
    return repairs;
  }
  std::map<IncarnationId, const ShardCatalog::Collection*> parts;
  for (const ShardCatalog::Collection& part : state.collections())
    parts[IncarnationId{part.metadata().incarnation()}] = &part;
  for (const auto& [name, collection] : context.catalog.collections) {
    if (collection.record.state() == CollectionRecord::DROPPING) continue;
    const auto part = parts.extract(collection.get_incarnation());
    if (repairs.size() >= max_repair_count) continue;
    if (auto repair = plan_collection_repair(collection, shard, part ? part.mapped() : nullptr))
      repairs.push_back(*std::move(repair));
  }
  for (const auto& [incarnation, part] : parts) {
    // The shard has accepted the catalog's history, so the catalog has had every such
    // incarnation.
    if (repairs.size() >= max_repair_count ||
        incarnation > IncarnationId{context.catalog.cluster.last_incarnation()}) {
      break;
    }
    messages::DropIncarnationRequest request;
    request.set_incarnation(to_underlying(incarnation));
    repairs.push_back({"the drop of " + part->metadata().name(), std::move(request)});
  }
  return repairs;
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

// Lets `restore --shard` load the documents of `intervals`.
Task<Status> record_lost_intervals(const Context& context, ShardId shard,
                                   const messages::CreateIncarnationRequest& creation,
                                   const Intervals& intervals) {
  const std::uint64_t incarnation = creation.metadata().incarnation();
  // The request may be a late copy.
  CO_ASSIGN_OR_RETURN(const ShardCatalog state,
                      co_await context.shards.call_shard(shard, shard_methods::read_catalog,
                                                         make_short_catalog_request(incarnation),
                                                         context.options.shard_scan_timeout));
  const ShardCatalog::Collection* part = find_part(state, incarnation);
  if (part != nullptr && part->shard_version() >= creation.shard_version()) co_return Status();
  messages::LostRanges lost;
  lost.set_shard_name(state.shard().name());
  lost.set_successor_set_id(state.shard().set_id());
  lost.set_reset_time(to_underlying(context.runtime.get_hybrid_clock().get_time()));
  *lost.mutable_intervals() = intervals;
  lost.set_repaired_shard_version(creation.shard_version());
  // Only an earlier attempt of this repair. An older loss may stay unrestored for good.
  const auto is_same_loss = [&](const messages::LostRanges& other) {
    return other.successor_set_id() == lost.successor_set_id() && other.first_backup_time() == 0 &&
           other.repaired_shard_version() == lost.repaired_shard_version() &&
           subtract_intervals(intervals, other.intervals()).empty();
  };
  co_return co_await context.log.commit_plan(no_deadline, [&]() -> Plan {
    CatalogChange change;
    for (const auto& [name, collection] : context.catalog.collections) {
      if (collection.get_incarnation() != IncarnationId{incarnation} || !collection.is_visible() ||
          std::ranges::any_of(collection.record.lost_ranges(), is_same_loss)) {
        continue;
      }
      WAYBILL_LOG(context.runtime, error, "shard_ranges_lost", "shard={} collection={}",
                  lost.shard_name(), name);
      *edit_collection(collection, change).mutable_record()->add_lost_ranges() = lost;
    }
    return change;
  });
}

template <typename Request, typename Reply>
Task<Status> send_step(const Context& context, ShardId shard, rpc::Method<Request, Reply> method,
                       Request request) {
  const Duration wait = context.options.shard_poll_wait;
  if constexpr (requires { request.wait_ms(); })
    request.set_wait_ms(static_cast<std::uint32_t>(to_milliseconds(wait)));
  // The shard has accepted the catalog's history, and must not wait for a second shard to log it.
  CO_ASSIGN_OR_RETURN(
      [[maybe_unused]] const Reply reply,
      co_await context.shards.send_request(shard, method, std::move(request), wait));
  if constexpr (std::is_same_v<Reply, messages::OperationProgress>) {
    if (reply.has_error())
      co_return Error{ErrorCode{reply.error().code()}, reply.error().message()};
  }
  co_return Status();
}

// The shard may have lost the deletion of a document that an index refuses. It could then never
// serve with that index.
Task<Status> repair_indexes(const Context& context, ShardId shard,
                            const messages::SetIndexesRequest& request) {
  Status status = co_await send_step(context, shard, shard_methods::set_indexes, request);
  if (status.ok() || is_internal_code(status.error().code)) co_return status;
  const routing::CollectionMetadata& metadata = request.metadata();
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

Task<Status> send_repair(const Context& context, ShardId shard, const Repair& repair) {
  if (const auto* request = std::get_if<messages::FinishMigrationRequest>(&repair.request))
    co_return co_await send_step(context, shard, shard_methods::finish_migration, *request);
  if (const auto* request = std::get_if<messages::DropIncarnationRequest>(&repair.request))
    co_return co_await send_step(context, shard, shard_methods::drop_incarnation, *request);
  if (const auto* request = std::get_if<messages::RekeyCollectionRequest>(&repair.request))
    co_return co_await send_step(context, shard, shard_methods::rekey_collection, *request);
  if (const auto* request = std::get_if<messages::SetIndexesRequest>(&repair.request))
    co_return co_await repair_indexes(context, shard, *request);
  const auto& creation = std::get<messages::CreateIncarnationRequest>(repair.request);
  if (!repair.lost_intervals.empty()) {
    CO_RETURN_IF_ERROR(
        co_await record_lost_intervals(context, shard, creation, repair.lost_intervals));
  }
  co_return co_await send_step(context, shard, shard_methods::create_incarnation, creation);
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

Intervals subtract_intervals(const Intervals& intervals, const Intervals& removed) {
  Intervals remaining;
  auto next = removed.begin();
  for (messages::Interval interval : intervals) {
    while (next != removed.end() && next->max() <= interval.min()) ++next;
    for (auto other = next; other != removed.end() && other->min() < interval.max(); ++other) {
      if (interval.min() < other->min()) (*remaining.Add() = interval).set_max(other->min());
      interval.set_min(other->max());
    }
    if (interval.min() < interval.max()) *remaining.Add() = std::move(interval);
  }
  return remaining;
}

Task<Result<messages::ConfirmShardReply>> confirm_shard(
    const Context& context, const messages::ConfirmShardRequest& request) {
  const ShardCatalog& state = request.catalog();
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
  std::vector<Repair> repairs;
  bool has_restarted_renames = false;
  CO_RETURN_IF_ERROR(co_await context.log.reach_goal(deadline, [&]() -> Plan {
    CatalogChange change;
    // The shard may have lost its fence or its copy.
    abort_shard_migration(context.catalog, shard, "a shard may have lost log entries", change);
    if (change.migrations().empty()) require_pulled_marks(context.catalog, shard, state, change);
    if (change.ByteSizeLong() > 0) return change;
    reply.set_lacks_migration(request.may_log_gap() &&
                              lacks_migration(context.catalog, shard, state));
    if (reply.lacks_migration()) return change;
    repairs = plan_repairs(context, shard, state);
    if (repairs.empty() && !std::exchange(has_restarted_renames, true))
      restart_renames(context.catalog, shard, state, change);
    return change;
  }));
  if (reply.lacks_migration()) {
    reply.set_difference("a migration");
    co_return reply;
  }
  std::vector<Task<Status>> calls;
  calls.reserve(repairs.size());
  for (const Repair& repair : repairs) calls.push_back(send_repair(context, shard, repair));
  const std::vector<Status> results = co_await when_all(context.runtime, std::move(calls));
  if (repairs.empty()) co_return reply;
  const auto failure = std::ranges::find(results, false, &Status::ok);
  reply.set_difference(failure == results.end()
                           ? repairs.front().difference
                           : fmt::format("{}: {}", repairs[failure - results.begin()].difference,
                                         failure->error().message));
  co_return reply;
}

}  // namespace waybill::config
