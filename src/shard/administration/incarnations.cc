#include "shard/administration/incarnations.h"

#include "shard/administration/config_record.h"
#include "shard/administration/lost_ranges.h"
#include "shard/conversions.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/sessions/session_records.h"
#include "shard/transaction/drain.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

constexpr int max_former_name_count = 64;

// Lets the recovery of a lost config service find the marks of the writes under `name`.
void add_former_name(CollectionRecord& record, const std::string& name) {
  auto& names = *record.mutable_former_names();
  names.erase(std::remove(names.begin(), names.end(), name), names.end());
  if (names.size() >= max_former_name_count) names.erase(names.begin());
  record.add_former_names(name);
}

// See CreateIncarnationRequest.is_repair.
Status stage_repair(WriteBatch& write_batch, const Collection& collection,
                    const messages::CreateIncarnationRequest& request) {
  const LogContext& context = write_batch.get_context();
  CollectionRecord record = collection.record;
  if (!awaits_confirmation(context) || record.shard_version() >= request.shard_version()) return {};
  const std::vector<KeyInterval> intervals = decode_intervals(request.owned_intervals());
  const bool gains_keys = !std::ranges::all_of(
      intervals, [&](const KeyInterval& interval) { return collection.owned.contains(interval); });
  if (context.catalog.get_migration().phase() != MigrationRecord::NONE ||
      (gains_keys && !record.orphaned_ranges().empty())) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the shard has not finished an earlier migration");
  }
  routing::CollectionMetadata metadata = request.metadata();
  RETURN_IF_ERROR(Schema::compile(metadata));
  if (!collection.owned.empty()) {
    *metadata.mutable_indexes() = record.metadata().indexes();
    metadata.set_options(record.metadata().options());
    metadata.set_index_version(record.metadata().index_version());
    if (record.metadata().name() != metadata.name())
      add_former_name(record, record.metadata().name());
    *record.mutable_metadata() = std::move(metadata);
  } else if (gains_keys) {
    stage_unused_layout_removal(write_batch, *collection.schema);
    *record.mutable_metadata() = std::move(metadata);
    record.clear_building_index_ids();
  }
  record.set_shard_version(request.shard_version());
  record.clear_recent_changes();
  IntervalSet::Edit edit{.inserted = intervals};
  for (const KeyInterval& interval : collection.owned.get_intervals())
    edit.removed_mins.push_back(interval.min);
  IntervalSet orphaned = collection.owned;
  for (const KeyInterval& interval : intervals)
    orphaned.apply_edit(orphaned.plan_removal(interval));
  for (const KeyInterval& interval : orphaned.get_intervals())
    *record.add_orphaned_ranges() = encode_interval(interval);
  update_lost_ranges(context, request, collection.owned.get_intervals(), record);
  const IncarnationId incarnation = collection.schema->incarnation;
  stage_collection(write_batch, incarnation, record);
  stage_ownership(write_batch, incarnation, edit);
  return {};
}

}  // namespace

Task<Status> create_incarnation(LogContext& context,
                                const messages::CreateIncarnationRequest& request) {
  const IncarnationId incarnation{request.metadata().incarnation()};
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    const Catalog& catalog = context.catalog;
    const Collection* collection = catalog.find_collection(incarnation);
    if (collection != nullptr && request.is_repair())
      return stage_repair(write_batch, *collection, request);
    if (collection != nullptr || catalog.is_dropped(incarnation)) return {};
    RETURN_IF_ERROR(Schema::compile(request.metadata()));
    CollectionRecord record;
    *record.mutable_metadata() = request.metadata();
    record.set_shard_version(request.shard_version());
    record.set_has_current_keys(true);
    update_lost_ranges(context, request, {}, record);
    stage_collection(write_batch, incarnation, record);
    stage_ownership(write_batch, incarnation,
                    {.inserted = decode_intervals(request.owned_intervals())});
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Status> inherit_marks(LogContext& context, const messages::InheritMarksRequest& request) {
  const IncarnationId incarnation{request.incarnation()};
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    if (context.catalog.is_dropped(incarnation)) return {};
    for (const messages::SessionMark& source : request.marks()) {
      RETURN_IF_ERROR(write_batch.defer_missing(
          stage_merged_mark(write_batch, make_high_water_mark_key(incarnation, source.session()),
                            make_inherited_mark(source, context.catalog.get_logged_time_ms()))));
    }
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Status> rename_incarnation(LogContext& context,
                                const messages::RenameIncarnationRequest& request) {
  const routing::CollectionMetadata& metadata = request.metadata();
  const IncarnationId incarnation{metadata.incarnation()};
  const std::uint64_t shard_version = std::max(request.shard_version(), metadata.key_version());
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    const Collection* collection = context.catalog.find_collection(incarnation);
    if (collection == nullptr || collection->record.shard_version() >= shard_version) return {};
    RETURN_IF_ERROR(Schema::compile(metadata));
    RETURN_IF_ERROR(drain_transactions(write_batch, incarnation, request.ignores_lost_decisions()));
    CollectionRecord record = collection->record;
    // No write has used the name of a reverted rename.
    if (record.metadata().name() != metadata.name() && request.shard_version() == 0)
      add_former_name(record, record.metadata().name());
    // The recovery of a lost config service abandons a re-keying with this request.
    if (record.metadata().key_version() != metadata.key_version())
      stage_unused_layout_removal(write_batch, *collection->schema);
    // The repair of another owner may have removed an index during the rename.
    for (const routing::IndexDefinition& index : record.metadata().indexes()) {
      if (std::ranges::count(metadata.indexes(), index.id(), &routing::IndexDefinition::id) > 0)
        continue;
      write_batch.remove_range(
          storage::make_prefix_range(collection->schema->make_index_prefix(index.id())));
    }
    *record.mutable_metadata() = metadata;
    record.set_shard_version(shard_version);
    record.clear_recent_changes();
    stage_collection(write_batch, incarnation, record);
    context.catalog.block_requests(incarnation);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Status> drop_incarnation(LogContext& context,
                              const messages::DropIncarnationRequest& request) {
  const IncarnationId incarnation{request.incarnation()};
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    if (context.catalog.is_dropped(incarnation)) return {};
    RETURN_IF_ERROR(
        drain_before_departure(write_batch, incarnation, {}, request.ignores_lost_decisions()));
    CollectionRecord tombstone;
    tombstone.set_is_dropped(true);
    if (const Collection* collection = context.catalog.find_collection(incarnation)) {
      *tombstone.mutable_former_names() = collection->record.former_names();
      add_former_name(tombstone, collection->record.metadata().name());
    } else if (!request.former_name().empty()) {
      add_former_name(tombstone, request.former_name());
    }
    stage_collection(write_batch, incarnation, tombstone);
    for (const std::string_view tag :
         {owned_interval_tag, document_tag, index_tag, record_tag, segment_tag}) {
      write_batch.remove_range(make_incarnation_range(tag, incarnation));
    }
    const MigrationRecord& migration = context.catalog.get_migration();
    if (migration.phase() != MigrationRecord::NONE &&
        migration.incarnation() == request.incarnation()) {
      WAYBILL_PROBE(context.runtime, "shard_drop_ended_migration");
      stage_migration_end(write_batch, migration.id());
    }
    context.catalog.block_requests(incarnation);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Result<messages::ReadMarksReply>> read_marks(LogContext& context,
                                                  const messages::ReadMarksRequest& request) {
  const IncarnationId incarnation{request.incarnation()};
  CO_ASSIGN_OR_RETURN(const replication::Term term, context.replica.check_primary());
  // A deposed primary may lack the last marks. An applied tombstone follows all of them.
  if (!context.catalog.is_dropped(incarnation)) {
    CO_RETURN_IF_ERROR(
        co_await context.replica.confirm_primary(term, get_request_deadline(context.runtime)));
  }
  storage::KeyRange range = make_incarnation_range(high_water_mark_tag, incarnation);
  range.begin.append(request.session().empty() ? request.resume_key() : request.session());
  if (!request.session().empty()) range.end = get_next_key(range.begin);
  storage::RangeReader reader(context.store, std::move(range), context.options.mark_chunk_count);
  const std::int64_t logged_time_ms = context.catalog.get_logged_time_ms();
  CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());

  messages::ReadMarksReply reply;
  for (const auto& [key, value] : entries) {
    CO_ASSIGN_OR_RETURN(const HighWaterMark record, parse_record<HighWaterMark>(value));
    messages::SessionMark& mark = *reply.add_marks();
    mark.set_session(std::string(split_key(high_water_mark_tag, key).suffix));
    mark.set_transaction_number(record.transaction_number());
    mark.set_age_ms(std::max<std::int64_t>(0, logged_time_ms - record.logged_time_ms()));
  }
  if (!reader.is_complete()) {
    reply.set_resume_key(std::string(split_key(high_water_mark_tag, reader.get_position()).suffix));
  }
  co_return reply;
}

}  // namespace waybill::shard
