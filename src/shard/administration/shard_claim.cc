#include "shard/administration/shard_claim.h"

#include "messages/shard_record.h"
#include "shard/administration/config_record.h"
#include "shard/administration/user_replication.h"
#include "shard/conversions.h"
#include "shard/ownership/catalog_changes.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

Error make_foreign_config_error(const LogContext& context, std::uint64_t config_set_id) {
  return make_error(ErrorCode::illegal_operation,
                    "{} belongs to the config service with id={:016x}, not to this one with "
                    "id={:016x}; see 'A lost replica set' in operations.md",
                    context.replica.get_replica_set().name(), context.catalog.get_config_set_id(),
                    config_set_id);
}

// Visits each incarnation that has a session mark.
Task<Status> describe_former_names(const LogContext& context, messages::ShardCatalog& description) {
  storage::KeyRange range = storage::make_prefix_range(high_water_mark_tag);
  while (true) {
    storage::RangeReader reader(context.store, range, 1);
    std::vector<storage::KeyValue> marks;
    while (marks.empty() && !reader.is_complete()) {
      CO_ASSIGN_OR_RETURN(marks, co_await reader.read_chunk());
    }
    if (marks.empty()) co_return Status();
    const IncarnationId incarnation = split_key(high_water_mark_tag, marks.front().key).incarnation;
    range.begin = make_incarnation_range(high_water_mark_tag, incarnation).end;
    const std::string key = make_key(collection_tag, incarnation);
    CO_ASSIGN_OR_RETURN(const storage::Value value, co_await context.store.get(key));
    if (!value) continue;
    CO_ASSIGN_OR_RETURN(const CollectionRecord record, parse_record<CollectionRecord>(*value));
    if (record.former_names().empty()) continue;
    messages::ShardCatalog::FormerNames& added = *description.add_former_names();
    added.set_incarnation(to_underlying(incarnation));
    *added.mutable_names() = record.former_names();
  }
}

Status check_claim(const LogContext& context, const messages::ClaimShardRequest& request) {
  const Catalog& catalog = context.catalog;
  RETURN_IF_ERROR(check_config_set_id(context, request.config_set_id()));
  if (catalog.get_config_set_id() == 0 && request.is_new() && !catalog.get_collections().empty()) {
    return make_foreign_config_error(context, request.config_set_id());
  }
  for (const std::uint64_t value : request.required_incarnations()) {
    const IncarnationId incarnation{value};
    if (catalog.find_collection(incarnation) != nullptr || catalog.is_dropped(incarnation))
      continue;
    return make_error(ErrorCode::illegal_operation,
                      "{} has lost its ranges of incarnation {}; see 'A lost replica set' in "
                      "operations.md",
                      context.replica.get_replica_set().name(), incarnation);
  }
  return {};
}

}  // namespace

messages::ShardCatalog describe_catalog(const LogContext& context,
                                        const messages::ReadCatalogRequest& request) {
  const Catalog& catalog = context.catalog;
  const MigrationRecord& migration = catalog.get_migration();
  messages::ShardCatalog description;
  *description.mutable_shard() = messages::make_shard_record(context.replica.get_replica_set());
  description.set_config_set_id(catalog.get_config_set_id());
  description.set_cluster_version(context.replica.get_replica_set().cluster_version());
  description.set_cluster_uuid(context.replica.get_replica_set().cluster_uuid());
  description.set_users_version(catalog.get_users().get_version());
  std::uint64_t last_operation_id = std::max(migration.id(), migration.last_finished_id());
  std::size_t byte_count = 0;
  for (const auto& [incarnation, collection] : catalog.get_collections()) {
    if (incarnation < IncarnationId{request.min_incarnation()}) continue;
    if (request.max_bytes() > 0 && byte_count >= request.max_bytes()) {
      description.set_next_incarnation(to_underlying(incarnation));
      break;
    }
    messages::ShardCatalog::Collection& added = *description.add_collections();
    *added.mutable_metadata() = collection.record.metadata();
    added.set_shard_version(collection.record.shard_version());
    *added.mutable_building_index_ids() = collection.record.building_index_ids();
    if (has_deferred_indexes(collection.record) && !collection.owned.empty())
      *added.mutable_deferred_metadata() = collection.record.deferred_metadata();
    for (const KeyInterval& interval : collection.owned.get_intervals()) {
      *added.add_owned_intervals() = encode_interval(interval);
    }
    last_operation_id = std::max(last_operation_id, collection.record.failed_rekey_id());
    byte_count += added.ByteSizeLong();
  }
  description.set_last_operation_id(last_operation_id);
  for (const IncarnationId incarnation : catalog.get_tombstones()) {
    description.add_dropped_incarnations(to_underlying(incarnation));
  }
  if (migration.phase() == MigrationRecord::NONE) return description;
  messages::ShardCatalog::Migration& undecided = *description.mutable_migration();
  undecided.set_id(migration.id());
  undecided.set_incarnation(migration.incarnation());
  *undecided.mutable_interval() = migration.interval();
  undecided.set_is_fenced(migration.phase() == MigrationRecord::FENCED);
  undecided.set_is_prepared(migration.phase() == MigrationRecord::PREPARED);
  return description;
}

Task<Result<replication::ReplicaSet>> claim_shard(LogContext& context,
                                                  const messages::ClaimShardRequest& request) {
  WriteBatch write_batch(context);
  // The shard has lost its passing to this config service, and is repaired like any other loss.
  if (awaits_confirmation(context) && std::ranges::count(request.former_config_set_ids(),
                                                         context.catalog.get_config_set_id()) > 0) {
    const WriteBatch::Step pass = [&] {
      return stage_config_set_id(write_batch, request.config_set_id(), false);
    };
    CO_RETURN_IF_ERROR(co_await write_batch.commit_step(pass));
  }
  if (request.is_check()) {
    CO_RETURN_IF_ERROR(co_await check_catalog_history(context, request.history()));
    CO_RETURN_IF_ERROR(check_claim(context, request));
    co_return context.replica.get_replica_set();
  }
  const WriteBatch::Step step = [&]() -> Status {
    RETURN_IF_ERROR(check_claim(context, request));
    const bool is_unused =
        context.catalog.get_config_set_id() == 0 && context.catalog.get_collections().empty();
    RETURN_IF_ERROR(request.has_history()
                        ? stage_catalog_version(write_batch, request)
                        : stage_config_set_id(write_batch, request.config_set_id(), is_unused));
    stage_users(write_batch, request.users());
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  CO_RETURN_IF_ERROR(co_await context.replica.join_cluster(
      ClusterVersion{request.cluster_version()}, request.cluster_uuid(),
      get_request_deadline(context.runtime)));
  co_return context.replica.get_replica_set();
}

Status check_not_retired(const LogContext& context) {
  if (context.catalog.get_config_set_id() != messages::retired_config_set_id) return {};
  return make_error(ErrorCode::wrong_peer, "reset-shard has replaced {} with id={:016x}",
                    context.replica.get_replica_set().name(),
                    context.replica.get_replica_set().id());
}

Status check_config_set_id(const LogContext& context, std::uint64_t config_set_id) {
  const std::uint64_t claimed_id = context.catalog.get_config_set_id();
  if (config_set_id == 0 || claimed_id == 0 || config_set_id == claimed_id) return {};
  // The retirement may be the caller's own.
  if (claimed_id == messages::retired_config_set_id)
    return Error{ErrorCode::illegal_operation, check_not_retired(context).error().message};
  return mark_catalog_outdated(make_foreign_config_error(context, config_set_id));
}

Task<Result<messages::ShardCatalog>> read_catalog(LogContext& context,
                                                  const messages::ReadCatalogRequest& request) {
  WriteBatch write_batch(context);
  const WriteBatch::Step claim = [&]() -> Status {
    const std::uint64_t id = request.new_config_set_id();
    if (id == 0) return {};
    if (id != messages::retired_config_set_id) RETURN_IF_ERROR(check_not_retired(context));
    const auto lacks_indexes = [](const auto& entry) {
      return has_deferred_indexes(entry.second.record) && !entry.second.owned.empty();
    };
    // The new catalog is built from the shards, so the shard lacks nothing else of it.
    const bool is_confirmed =
        !request.continues_repair() ||
        std::ranges::none_of(context.catalog.get_collections(), lacks_indexes);
    const auto& set_ids = request.recovered_set_ids();
    return stage_config_set_id(write_batch, id, is_confirmed,
                               std::span(set_ids.data(), set_ids.size()));
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(claim));
  messages::ShardCatalog description;
  const WriteBatch::Step read = [&]() -> Status {
    ASSIGN_OR_RETURN(const ConfigRecord record, read_config_record(write_batch));
    description = describe_catalog(context, request);
    description.set_awaits_confirmation(awaits_confirmation(context));
    if (record.has_shard_list()) *description.mutable_shard_list() = record.shard_list();
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(read));
  if (description.next_incarnation() == 0) {
    CO_RETURN_IF_ERROR(co_await describe_former_names(context, description));
  }
  co_return description;
}

}  // namespace waybill::shard
