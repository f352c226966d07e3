#include "config/operations/collection_coordinator.h"

#include "config/catalog/collection_scan.h"
#include "config/commands/collection_plans.h"
#include "config/commands/global_index_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "config/operations/rename_reversal.h"
#include "config/reconciliation/shard_steps.h"
#include "messages/shard_methods.h"
#include "runtime/interruptible.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::OperationProgress;

Task<> notify_after(Task<> task, Condition& finished) {
  co_await task;
  finished.notify_all();
}

// A removed shard is skipped: its last migration handed over its session marks.
std::vector<ShardId> get_named_shards(const Catalog& catalog, const Collection& collection) {
  std::vector<ShardId> shards;
  for (const std::uint32_t id : collection.record.named_shard_ids()) {
    if (catalog.shards.contains(ShardId{id})) shards.push_back(ShardId{id});
  }
  return shards;
}

std::pair<std::uint64_t, std::string> get_source_key(const UncollectedMarks& source) {
  return {source.incarnation(), source.collection()};
}

UncollectedMarks describe_marks(const Collection& collection, const std::vector<ShardId>& shards) {
  UncollectedMarks marks;
  marks.set_collection(collection.get_name());
  marks.set_incarnation(to_underlying(collection.get_incarnation()));
  for (const ShardId shard : shards) marks.add_shard_ids(to_underlying(shard));
  return marks;
}

}  // namespace

CollectionCoordinator::CollectionCoordinator(const Context& context)
    : context_(context),
      marks_(context),
      tombstone_commits_(context),
      removal_commits_(context),
      tasks_(context.runtime) {
  tasks_.spawn(run_dispatch());
  tasks_.spawn(marks_.run_expiry());
  tasks_.spawn(marks_.run_copies());
}

CollectionCoordinator::Step CollectionCoordinator::get_step(const Collection& collection) {
  return {collection.get_name(), collection.get_incarnation(), collection.record.state(),
          collection.record.operation_id(), collection.record.metadata().index_version()};
}

const Collection* CollectionCoordinator::find_collection_at(const Step& step) const {
  const Collection* collection = context_.catalog.find_collection(step.collection);
  return collection != nullptr && get_step(*collection) == step ? collection : nullptr;
}

bool CollectionCoordinator::update_step(const std::string& name) {
  const auto running = steps_.find(name);
  if (running != steps_.end()) {
    if (find_collection_at(running->second.step) != nullptr) return false;
    steps_.erase(running);
  }
  const Collection* collection = context_.catalog.find_collection(name);
  if (collection == nullptr ||
      (collection->is_active() && !has_suspended_index(collection->record.metadata()))) {
    return false;
  }
  const Step step = get_step(*collection);
  steps_.try_emplace(name, context_.runtime, step).first->second.task.spawn(run_step(step));
  return true;
}

Task<> CollectionCoordinator::run_dispatch() {
  CollectionScan scan(context_.log);
  const std::uint64_t first_version = context_.catalog.cluster.history().version();
  while (true) {
    while (const std::optional<std::string> name = scan.take_next_name()) {
      if (update_step(*name) && context_.catalog.cluster.history().version() == first_version)
        WAYBILL_PROBE(context_.runtime, "config_operation_resumed");
      co_await yield_if_needed(context_.runtime);
    }
    for (const UncollectedMarks& source : context_.catalog.cluster.uncollected_marks()) {
      if (collected_sources_.insert(get_source_key(source)).second) {
        tasks_.spawn(run_mark_collection(source), WorkClass::maintenance);
      }
    }
    co_await context_.log.wait_for_change();
  }
}

Task<> CollectionCoordinator::run_step(Step step) {
  while (const Collection* collection = find_collection_at(step)) {
    if (step.state != CollectionRecord::DROPPING && !collection->is_active() &&
        has_owner_in_migration(*collection)) {
      co_await context_.log.wait_for_change();
      continue;
    }
    if (step.state == CollectionRecord::INDEXING &&
        !has_settled_entry_collections(context_.catalog, collection->record.metadata())) {
      co_await context_.log.wait_for_change();
      continue;
    }
    const Status status = co_await attempt_step(step);
    if (status.ok()) co_return;
    WAYBILL_LOG(context_.runtime, warning, "collection_step_failed", "collection={} error={}",
                step.collection, status.error().to_string());
    co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
}

Task<Status> CollectionCoordinator::attempt_step(const Step& step) {
  switch (step.state) {
    case CollectionRecord::ACTIVE:
      return start_index_resumption(step);
    case CollectionRecord::CREATING:
      return create_incarnation(step);
    case CollectionRecord::REKEYING:
      return rekey_collection(step);
    case CollectionRecord::RENAMING:
      return rename_collection(step);
    case CollectionRecord::INDEXING:
      return change_indexes(step);
    default:
      return drop_incarnation(step);
  }
}

void CollectionCoordinator::log_finished_step(const Step& step) const {
  WAYBILL_LOG(context_.runtime, info, "collection_step_finished",
              "collection={} incarnation={} step={}", step.collection, step.incarnation,
              CollectionRecord::State_Name(step.state));
}

template <typename Finisher>
Task<> CollectionCoordinator::finish_step(const Step& step, Finisher finish) {
  co_await context_.commit_until_done([&]() -> Plan {
    const Collection* collection = find_collection_at(step);
    if (collection == nullptr) return CatalogChange();
    if (step.state == CollectionRecord::CREATING)
      RETURN_IF_ERROR(require_no_database_drop(context_.catalog, step.collection));
    log_finished_step(step);
    return finish(*collection);
  });
}

// Owners that get the marks now need no config service for any write.
Task<Status> CollectionCoordinator::prepare_inheritance(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  if (collection.record.metadata().pulls_inherited_marks()) co_return Status();
  const std::optional<Status> distributed = co_await run_with_deadline(
      context_.runtime,
      marks_.distribute_marks(step.collection, step.incarnation,
                              collection.get_table().get_owners()),
      context_.runtime.get_deadline_after(context_.options.mark_inheritance_timeout));
  if (distributed) co_return *distributed;
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    if (const Collection* created = find_collection_at(step)) {
      edit_collection(*created, change)
          .mutable_record()
          ->mutable_metadata()
          ->set_pulls_inherited_marks(true);
    }
    return change;
  });
  co_return Status();
}

Task<Status> CollectionCoordinator::create_incarnation(const Step& step) {
  CO_RETURN_IF_ERROR(co_await prepare_inheritance(step));
  if (find_collection_at(step) == nullptr) co_return Status();
  const Collection& collection = *find_collection_at(step);
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  std::vector<messages::CreateIncarnationRequest> requests;
  std::vector<Task<Result<messages::Acknowledgement>>> calls;
  requests.reserve(owners.size());
  for (const ShardId owner : owners) {
    requests.push_back(make_creation_request(describe_desired_collection(collection, owner)));
    calls.push_back(context_.shards.call_until_answered(owner, shard_methods::create_incarnation,
                                                        requests.back()));
  }
  co_await when_all(context_.runtime, std::move(calls));
  co_await finish_step(step, [](const Collection& created) {
    CatalogChange change;
    edit_collection(created, change).mutable_record()->set_state(CollectionRecord::ACTIVE);
    return change;
  });
  co_return Status();
}

Task<Status> CollectionCoordinator::rekey_collection(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  messages::RekeyCollectionRequest request;
  request.set_operation_id(step.operation_id);
  *request.mutable_metadata() = collection.record.rekeyed_metadata();
  request.set_shard_version(request.metadata().key_version());
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  const std::optional<messages::WriteError> error =
      co_await poll_shards(owners, shard_methods::rekey_collection, request);
  co_await finish_step(step,
                       [&](const Collection& rekeyed) { return finish_rekeying(rekeyed, error); });
  co_return Status();
}

Task<Status> CollectionCoordinator::rename_collection(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  // Only releases before 0.2.0 started such a rename, whose last change cannot be logged.
  if (!check_map_size(collection, collection.ranges.get_byte_count()).ok())
    co_return co_await abandon_rename(step);
  const std::string target = collection.record.rekeyed_metadata().name();
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  // Under its new name, the incarnation can no longer pull the marks of the old one.
  if (collection.record.metadata().pulls_inherited_marks()) {
    CO_RETURN_IF_ERROR(co_await marks_.distribute_marks(step.collection, step.incarnation, owners));
  }
  // The owners serve the old name while the target's shards are awaited.
  while (context_.catalog.find_collection(target) != nullptr ||
         marks_.has_uncollected_marks(target)) {
    co_await context_.log.wait_for_change();
  }
  const std::uint64_t key_version =
      find_collection_at(step)->record.rekeyed_metadata().key_version();
  Condition failed(context_.runtime);
  TaskGroup monitor(context_.runtime);
  monitor.spawn(notify_after(wait_for_failing_shard(context_, owners), failed));
  const std::optional<Status> renamed =
      co_await Interruptible(rename_on_owners(step), failed.wait());
  if (!renamed) {
    co_await revert_rename(context_, step.collection);
    co_return make_error(ErrorCode::unavailable, "an owner did not answer during the rename");
  }
  CO_RETURN_IF_ERROR(*renamed);
  bool is_postponed = false;
  co_await finish_step(step, [&](const Collection& source) {
    is_postponed = source.record.rekeyed_metadata().key_version() != key_version;
    return is_postponed ? CatalogChange()
                        : finish_rename(context_.catalog, source,
                                        context_.log.get_replica().get_cluster_version());
  });
  if (is_postponed) co_return make_error(ErrorCode::unavailable, "an owner has lost the rename");
  co_return Status();
}

Task<Status> CollectionCoordinator::rename_on_owners(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  messages::RenameIncarnationRequest request;
  *request.mutable_metadata() = collection.record.rekeyed_metadata();
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  UncollectedMarks own_marks = describe_marks(collection, owners);
  co_await context_.shards.call_each_until_answered(owners, shard_methods::rename_incarnation,
                                                    request);
  // A write that took effect under either name must not be applied again by a retry.
  CO_RETURN_IF_ERROR(co_await marks_.collect_marks(std::move(own_marks)));
  co_return co_await marks_.distribute_marks(request.metadata().name(), step.incarnation, owners);
}

Task<Status> CollectionCoordinator::abandon_rename(const Step& step) {
  co_await revert_rename(context_, step.collection);
  co_await finish_step(step, [](const Collection& source) {
    CatalogChange change;
    CollectionRecord& record = *edit_collection(source, change).mutable_record();
    record.set_state(CollectionRecord::ACTIVE);
    record.clear_rekeyed_metadata();
    return change;
  });
  co_return Status();
}

Task<Status> CollectionCoordinator::change_indexes(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  const bool is_building = collection.record.building_index_count() > 0;
  messages::SetIndexesRequest request;
  *request.mutable_metadata() = collection.record.metadata();
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  const std::optional<messages::WriteError> error =
      co_await poll_shards(owners, shard_methods::set_indexes, request);
  if (error && !is_building) {
    // A rebuild has met a document that its global index cannot hold.
    const Error violation{ErrorCode{error->code()}, error->message()};
    const Collection* const rebuilt = find_collection_at(step);
    if (rebuilt != nullptr &&
        !remove_violated_index(context_.catalog, *rebuilt, violation).collections().empty()) {
      WAYBILL_LOG(context_.runtime, error, "index_removed", "collection={} cause={}",
                  step.collection, violation.message);
      co_await finish_step(step, [&](const Collection& indexed) {
        return remove_violated_index(context_.catalog, indexed, violation);
      });
      co_return Status();
    }
    co_return make_error(ErrorCode{error->code()}, "cannot remove an index: {}", error->message());
  }
  co_await finish_step(
      step, [&](const Collection& indexed) { return finish_index_change(indexed, error); });
  co_return Status();
}

// A recovery of the catalog, or a primary of an earlier release, can leave an index suspended.
Task<Status> CollectionCoordinator::start_index_resumption(const Step& step) {
  co_await finish_step(step, [this](const Collection& suspended) {
    CatalogChange change;
    resume_indexes(
        start_operation(context_.catalog, suspended, CollectionRecord::INDEXING, change));
    return change;
  });
  co_return Status();
}

Task<Status> CollectionCoordinator::drop_incarnation(const Step& step) {
  const std::vector<ShardId> shards = get_named_shards(context_.catalog, *find_collection_at(step));
  messages::DropIncarnationRequest request;
  request.set_incarnation(to_underlying(step.incarnation));
  std::vector<Task<Result<messages::Acknowledgement>>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(
        context_.shards.call_with_limit(shard, shard_methods::drop_incarnation, request));
  }
  co_await when_all(context_.runtime, std::move(calls));
  co_await tombstone_commits_.commit_edit([&](CatalogChange& change) {
    const Collection* dropped = find_collection_at(step);
    if (dropped != nullptr && !dropped->record.has_tombstones()) {
      edit_collection(*dropped, change).mutable_record()->set_has_tombstones(true);
    }
    return true;
  });
  co_await removal_commits_.commit_edit([&](CatalogChange& change) {
    const Collection* dropped = find_collection_at(step);
    if (dropped == nullptr) return true;
    log_finished_step(step);
    *edit_cluster(context_.catalog, change).add_uncollected_marks() =
        describe_marks(*dropped, get_named_shards(context_.catalog, *dropped));
    remove_dropped_collection(context_.catalog, *dropped, change);
    return true;
  });
  co_return Status();
}

Task<> CollectionCoordinator::run_mark_collection(UncollectedMarks source) {
  while (true) {
    const Status status = co_await marks_.collect_marks(source);
    if (status.ok()) break;
    WAYBILL_LOG(context_.runtime, warning, "mark_collection_failed", "collection={} error={}",
                source.collection(), status.error().to_string());
    co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
  // The shards keep their marks until they expire, in case the config service is lost.
  co_await removal_commits_.commit_edit([&](CatalogChange& change) {
    auto& sources = *edit_cluster(context_.catalog, change).mutable_uncollected_marks();
    const auto found = std::ranges::find_if(sources, [&](const UncollectedMarks& other) {
      return other.incarnation() == source.incarnation() &&
             other.collection() == source.collection();
    });
    if (found != sources.end()) sources.erase(found);
    return true;
  });
  collected_sources_.erase(get_source_key(source));
}

template <typename Request>
Task<std::optional<messages::WriteError>> CollectionCoordinator::poll_shards(
    const std::vector<ShardId>& shards, rpc::Method<Request, OperationProgress> method,
    Request request) {
  const Duration wait = context_.options.shard_poll_wait;
  request.set_wait_ms(static_cast<std::uint32_t>(to_milliseconds(wait)));
  for (std::vector<ShardId> running = shards; !running.empty();) {
    std::vector<Task<Result<OperationProgress>>> calls;
    calls.reserve(running.size());
    for (const ShardId shard : running) {
      calls.push_back(context_.shards.call_until_answered(shard, method, request, wait));
    }
    const auto replies = co_await when_all(context_.runtime, std::move(calls));
    std::vector<ShardId> still_running;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      // A shard that was removed after this step ended has nothing left to do.
      if (!replies[index].ok()) continue;
      const OperationProgress& progress = *replies[index];
      if (progress.state() == OperationProgress::STATE_FAILED) co_return progress.error();
      if (progress.state() == OperationProgress::STATE_RUNNING) {
        still_running.push_back(running[index]);
      }
    }
    running = std::move(still_running);
  }
  co_return std::nullopt;
}

bool CollectionCoordinator::has_owner_in_migration(const Collection& collection) const {
  return std::ranges::any_of(collection.get_table().get_owners(), [&](ShardId owner) {
    const MigrationRecord* migration = context_.catalog.find_unfinished_migration(owner);
    return migration != nullptr && is_migrating(*migration, collection);
  });
}

}  // namespace waybill::config
