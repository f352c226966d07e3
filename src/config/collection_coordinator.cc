#include "config/collection_coordinator.h"

#include "config/collection_plans.h"
#include "config/index_plans.h"
#include "config/range_plans.h"
#include "config/rename_plans.h"
#include "messages/shard_methods.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::OperationProgress;

// A removed shard is skipped: its last migration handed over its session marks.
std::vector<ShardId> get_named_shards(const Catalog& catalog, const Collection& collection) {
  std::vector<ShardId> shards;
  for (const std::uint32_t id : collection.record.named_shard_ids()) {
    if (catalog.shards.contains(ShardId{id})) shards.push_back(ShardId{id});
  }
  return shards;
}

}  // namespace

CollectionCoordinator::CollectionCoordinator(const Context& context)
    : context_(context), marks_(context), tasks_(context.runtime) {
  for (const auto& [name, collection] : context.catalog.collections) {
    if (!collection.is_active()) WAYBILL_PROBE(context.runtime, "config_operation_resumed");
  }
  tasks_.spawn(run_dispatch());
  tasks_.spawn(marks_.run_expiry());
}

CollectionCoordinator::Step CollectionCoordinator::get_step(const Collection& collection) {
  return {collection.get_name(), collection.get_incarnation(), collection.record.state(),
          collection.record.operation_id(), collection.record.metadata().index_version()};
}

const Collection* CollectionCoordinator::find_collection_at(const Step& step) const {
  const Collection* collection = context_.catalog.find_collection(step.collection);
  return collection != nullptr && get_step(*collection) == step ? collection : nullptr;
}

Task<> CollectionCoordinator::run_dispatch() {
  while (true) {
    std::erase_if(steps_, [&](const auto& entry) { return !find_collection_at(entry.first); });
    for (const auto& [name, collection] : context_.catalog.collections) {
      if (collection.is_active()) continue;
      std::unique_ptr<TaskGroup>& group = steps_[get_step(collection)];
      if (group) continue;
      group = std::make_unique<TaskGroup>(context_.runtime);
      group->spawn(run_step(get_step(collection)));
    }
    co_await context_.log.wait_for_change();
  }
}

Task<> CollectionCoordinator::run_step(Step step) {
  while (const Collection* collection = find_collection_at(step)) {
    if (step.state != CollectionRecord::DROPPING && has_owner_in_migration(*collection)) {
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

template <typename Finisher>
Task<> CollectionCoordinator::finish_step(const Step& step, Finisher finish) {
  co_await context_.commit_until_done([&]() -> Plan {
    const Collection* collection = find_collection_at(step);
    if (collection == nullptr) return CatalogChange();
    WAYBILL_LOG(context_.runtime, info, "collection_step_finished",
                "collection={} incarnation={} step={}", step.collection, step.incarnation,
                CollectionRecord::State_Name(step.state));
    return finish(*collection);
  });
}

Task<Status> CollectionCoordinator::create_incarnation(const Step& step) {
  const Collection& collection = *find_collection_at(step);
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  std::vector<messages::CreateIncarnationRequest> requests;
  std::vector<Task<Result<messages::Acknowledgement>>> calls;
  requests.reserve(owners.size());
  for (const ShardId owner : owners) {
    requests.push_back(make_creation_request(collection, owner));
    calls.push_back(context_.shards.call_until_answered(owner, shard_methods::create_incarnation,
                                                        requests.back()));
  }
  CO_RETURN_IF_ERROR(co_await marks_.distribute_marks(step.collection, step.incarnation, owners));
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
  messages::RenameIncarnationRequest request;
  *request.mutable_metadata() = collection.record.rekeyed_metadata();
  const std::string& target = request.metadata().name();
  const std::vector<ShardId> owners = collection.get_table().get_owners();
  while (context_.catalog.find_collection(target) != nullptr)
    co_await context_.log.wait_for_change();
  co_await context_.shards.call_each_until_answered(owners, shard_methods::rename_incarnation,
                                                    request);
  // A write that took effect under either name must not be applied again by a retry.
  messages::ReadMarksRequest read_request;
  read_request.set_incarnation(to_underlying(step.incarnation));
  read_request.set_is_renamed(true);
  CO_RETURN_IF_ERROR(co_await marks_.collect_marks(step.collection, read_request, owners));
  CO_RETURN_IF_ERROR(co_await marks_.distribute_marks(target, step.incarnation, owners));
  co_await finish_step(
      step, [this](const Collection& renamed) { return finish_rename(context_.catalog, renamed); });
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
    co_return make_error(ErrorCode{error->code()}, "cannot remove an index: {}", error->message());
  }
  co_await finish_step(
      step, [&](const Collection& indexed) { return finish_index_change(indexed, error); });
  co_return Status();
}

Task<Status> CollectionCoordinator::drop_incarnation(const Step& step) {
  const std::vector<ShardId> shards = get_named_shards(context_.catalog, *find_collection_at(step));
  messages::DropIncarnationRequest request;
  request.set_incarnation(to_underlying(step.incarnation));
  co_await context_.shards.call_each_until_answered(shards, shard_methods::drop_incarnation,
                                                    request);
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    const Collection* dropped = find_collection_at(step);
    if (dropped != nullptr && !dropped->record.has_tombstones()) {
      edit_collection(*dropped, change).mutable_record()->set_has_tombstones(true);
    }
    return change;
  });
  messages::ReadMarksRequest read_request;
  read_request.set_incarnation(request.incarnation());
  CO_RETURN_IF_ERROR(co_await marks_.collect_marks(step.collection, read_request, shards));
  // The catalog holds every mark now, so a successor that repeats this step needs none of them.
  for (const ShardId shard : shards) tasks_.spawn(purge_marks(shard, step.incarnation));
  co_await finish_step(step, [](const Collection& dropped) {
    CatalogChange change;
    change.add_removed_collections(dropped.get_name());
    return change;
  });
  co_return Status();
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

// One attempt suffices, because the marks also expire on the shard.
Task<> CollectionCoordinator::purge_marks(ShardId shard, IncarnationId incarnation) {
  messages::PurgeMarksRequest request;
  request.set_incarnation(to_underlying(incarnation));
  std::ignore = co_await context_.shards.call_shard(shard, shard_methods::purge_marks, request);
}

bool CollectionCoordinator::has_owner_in_migration(const Collection& collection) const {
  return std::ranges::any_of(collection.get_table().get_owners(), [&](ShardId owner) {
    const MigrationRecord* migration = context_.catalog.find_unfinished_migration(owner);
    return migration != nullptr && is_migrating(*migration, collection);
  });
}

}  // namespace waybill::config
