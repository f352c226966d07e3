#include "shard/administration/lost_ranges.h"

#include <ranges>

#include "messages/global_index.h"
#include "shard/administration/config_record.h"
#include "shard/global_index/backfill.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/sessions/session_records.h"
#include "shard/state/paced_read.h"
#include "shard/statistics/statistics.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;
using messages::decode_interval_set;
using messages::encode_interval_set;
using messages::LoadIdentity;
using messages::LostRanges;

// Of one BeginLoadRequest, well below its sender's timeout.
constexpr Duration max_clearing_duration = 1s;

// Like a migration's copy, a load is invisible to change streams.
ChangeRules make_load_rules() {
  return {.is_restore = true, .put_kind = MutationKind::put_uncached};
}

std::vector<KeyInterval> unite_interval_sets(std::vector<KeyInterval> left,
                                             std::span<const KeyInterval> right) {
  left.insert(left.end(), right.begin(), right.end());
  document::normalize_intervals(left);
  return left;
}

bool is_current_load(const LostRanges& ranges, const LoadIdentity& identity) {
  return ranges.load_number() == identity.number() && ranges.load_nonce() == identity.nonce();
}

// Returns the collection's record, with `identity` as its load in `phase`.
CollectionRecord make_load_record(const Collection& collection, const LoadIdentity& identity,
                                  LostRanges::Phase phase) {
  CollectionRecord record = collection.record;
  LostRanges& ranges = *record.mutable_lost_ranges();
  ranges.set_load_number(identity.number());
  ranges.set_load_nonce(identity.nonce());
  ranges.set_phase(phase);
  return record;
}

Status require_loading(const Collection& collection) {
  const LostRanges::Phase phase = collection.record.lost_ranges().phase();
  if (phase == LostRanges::LOADING) return {};
  return make_error(ErrorCode::conflicting_operation_in_progress, "the load of {} is in phase={}",
                    collection.schema->name, LostRanges::Phase_Name(phase));
}

}  // namespace

void update_lost_ranges(const LogContext& context,
                        const messages::CreateIncarnationRequest& request,
                        std::span<const KeyInterval> formerly_owned, CollectionRecord& record) {
  using document::intersect_interval_sets;
  using document::subtract_interval_sets;
  const std::vector<KeyInterval> owned = decode_interval_set(request.owned_intervals());
  const std::vector<KeyInterval> former = decode_interval_set(record.lost_ranges().intervals());
  const std::vector<KeyInterval> returned = subtract_interval_sets(
      intersect_interval_sets(decode_interval_set(request.returned_intervals()), formerly_owned),
      former);
  std::vector<KeyInterval> added = returned;
  if (request.lacks_documents())
    added = unite_interval_sets(std::move(added), subtract_interval_sets(owned, formerly_owned));
  if (former.empty() && added.empty()) return;
  if (!added.empty()) {
    WAYBILL_LOG(context.runtime, error, "shard_ranges_lost", "collection={} interval_count={}",
                record.metadata().name(), added.size());
  }
  LostRanges& ranges = *record.mutable_lost_ranges();
  const std::vector<KeyInterval> outdated =
      unite_interval_sets(decode_interval_set(ranges.outdated_intervals()), returned);
  *ranges.mutable_intervals() =
      encode_interval_set(intersect_interval_sets(unite_interval_sets(former, added), owned));
  *ranges.mutable_outdated_intervals() =
      encode_interval_set(intersect_interval_sets(outdated, owned));
  ranges.set_phase(LostRanges::IDLE);
}

LostRangeLoader::LostRangeLoader(LogContext& context, DocumentWriter& document_writer,
                                 Statistics& statistics, rpc::Server& server)
    : context_(context), document_writer_(document_writer), statistics_(statistics) {
  server.register_handler(methods::list_lost_ranges,
                          [this](auto&& request) { return list_lost_ranges(request); });
  server.register_handler(methods::begin_load,
                          [this](auto&& request) { return begin_load(request); });
  server.register_handler(methods::load_documents,
                          [this](auto&& request) { return load_documents(request); });
  server.register_handler(methods::load_marks,
                          [this](auto&& request) { return load_marks(request); });
  server.register_handler(methods::finish_load,
                          [this](auto&& request) { return finish_load(request); });
}

Task<Result<messages::ListLostRangesReply>> LostRangeLoader::list_lost_ranges(
    const messages::ListLostRangesRequest& request) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  messages::ListLostRangesReply reply;
  reply.set_term(to_underlying(term));
  reply.set_awaits_confirmation(awaits_confirmation(context_));
  for (const auto& [incarnation, collection] : context_.catalog.get_collections()) {
    if (collection.lost.empty() || (messages::is_entry_collection(collection.schema->name) &&
                                    !request.includes_entry_collections()))
      continue;
    messages::ListLostRangesReply::Collection& added = *reply.add_collections();
    added.set_incarnation(to_underlying(incarnation));
    added.set_name(collection.record.metadata().name());
    added.set_shard_key(collection.record.metadata().shard_key());
    *added.mutable_ranges() = collection.record.lost_ranges();
  }
  CO_RETURN_IF_ERROR(
      co_await context_.replica.confirm_primary(term, get_request_deadline(context_.runtime)));
  co_return reply;
}

Result<const Collection*> LostRangeLoader::find_load(const LoadIdentity& identity,
                                                     bool may_be_next) const {
  const Collection* collection =
      context_.catalog.find_collection(IncarnationId{identity.incarnation()});
  // The lost entries may be batches of this load.
  if (awaits_confirmation(context_) ||
      replication::follows_recovery(replication::Term{identity.term()},
                                    context_.replica.get_last_position().term)) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "{} may have lost log entries since term={}; repeat the command",
                      context_.replica.get_replica_set().name(), identity.term());
  }
  if (collection == nullptr) {
    return make_error(ErrorCode::namespace_not_found, "incarnation {} was dropped",
                      identity.incarnation());
  }
  const LostRanges& ranges = collection->record.lost_ranges();
  if (is_current_load(ranges, identity) ||
      (may_be_next && identity.number() == ranges.load_number() + 1 && !collection->lost.empty())) {
    return collection;
  }
  return make_error(ErrorCode::conflicting_operation_in_progress,
                    "another restore --shard or accept-loss has taken over the lost ranges of {}",
                    collection->schema->name);
}

Task<Status> LostRangeLoader::take_over_ranges(const LoadIdentity& identity,
                                               LostRanges::Phase phase, bool includes_outdated) {
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection, find_load(identity, /*may_be_next=*/true));
    if (is_current_load(collection->record.lost_ranges(), identity)) return {};
    CollectionRecord record = make_load_record(*collection, identity, phase);
    if (includes_outdated) record.mutable_lost_ranges()->clear_outdated_intervals();
    stage_collection(write_batch, collection->schema->incarnation, record);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Result<messages::BeginLoadReply>> LostRangeLoader::begin_load(
    const messages::BeginLoadRequest& request) {
  const LoadIdentity& identity = request.identity();
  const IncarnationId incarnation{identity.incarnation()};
  CO_RETURN_IF_ERROR(
      co_await take_over_ranges(identity, LostRanges::CLEARING, request.replaces_outdated()));
  messages::BeginLoadReply reply;
  CO_ASSIGN_OR_RETURN(*reply.mutable_resume_key(),
                      co_await clear_documents(identity, request.resume_key()));
  if (reply.resume_key() < document::key_space_max) co_return reply;
  WriteBatch write_batch(context_);
  const WriteBatch::Step finish = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection, find_load(identity));
    if (collection->record.lost_ranges().phase() != LostRanges::CLEARING) return {};
    stage_collection(write_batch, incarnation,
                     make_load_record(*collection, identity, LostRanges::LOADING));
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(finish));
  reply.set_is_cleared(true);
  co_return reply;
}

Task<Result<std::string>> LostRangeLoader::clear_documents(const LoadIdentity& identity,
                                                           std::string resume_key) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(max_clearing_duration);
  CO_ASSIGN_OR_RETURN(const Collection* collection, find_load(identity));
  const std::string prefix = collection->schema->document_prefix;
  const std::array remaining{KeyInterval{.min = std::move(resume_key)}};
  const std::vector<KeyInterval> intervals = document::intersect_interval_sets(
      messages::get_load_intervals(collection->record.lost_ranges()), remaining);
  for (const KeyInterval& interval : intervals) {
    storage::RangeReader reader(context_.store, make_interval_range(prefix, interval),
                                context_.options.slice_documents, context_.options.slice_bytes);
    while (!reader.is_complete()) {
      CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries,
                          co_await read_paced_chunk(context_.store, reader));
      std::vector<std::string> keys;
      std::ranges::transform(entries, std::back_inserter(keys), &storage::KeyValue::key);
      CO_RETURN_IF_ERROR(
          co_await remove_documents(identity, LostRanges::CLEARING, std::move(keys)));
      if (context_.runtime.get_monotonic_time() >= deadline)
        co_return reader.is_complete() ? interval.max : reader.get_position().substr(prefix.size());
    }
  }
  co_return std::string(document::key_space_max);
}

// One document at a time and not as a range, because an index build may run meanwhile.
Task<Status> LostRangeLoader::remove_documents(const LoadIdentity& identity,
                                               LostRanges::Phase phase,
                                               std::vector<std::string> storage_keys) {
  if (storage_keys.empty()) co_return Status();
  WriteBatch write_batch(context_);
  const Collection* collection = nullptr;
  const WriteBatch::Step begin_step = [&]() -> Status {
    ASSIGN_OR_RETURN(collection, find_load(identity));
    return {};
  };
  const WriteBatch::ItemStep stage_removal = [&](std::size_t index) -> Status {
    // This request is a late duplicate, so a later phase may have written the document.
    if (collection->record.lost_ranges().phase() != phase) return {};
    const std::string_view key = storage_keys[index];
    DocumentChange removal{.key = key.substr(collection->schema->document_prefix.size())};
    ASSIGN_OR_RETURN(removal.old_document, write_batch.read(key));
    if (!removal.old_document) return {};
    return document_writer_.stage_change(write_batch, *collection, removal, make_load_rules());
  };
  CO_RETURN_IF_ERROR(
      co_await write_batch.run_slices(storage_keys.size(), begin_step, stage_removal));
  co_return co_await write_batch.wait_for_commit();
}

Task<Result<messages::LoadDocumentsReply>> LostRangeLoader::load_documents(
    const messages::LoadDocumentsRequest& request) {
  if (request.keys_size() != request.documents_size()) {
    co_return make_error(ErrorCode::bad_value, "a load has {} keys for {} documents",
                         request.keys_size(), request.documents_size());
  }
  std::string prefix;
  const auto find_collection = [&]() -> Result<const Collection*> {
    ASSIGN_OR_RETURN(const Collection* collection, find_load(request.identity()));
    RETURN_IF_ERROR(require_loading(*collection));
    if (prefix.empty()) prefix = collection->schema->document_prefix;
    if (prefix == collection->schema->document_prefix) return collection;
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the shard key of {} has changed; repeat the command",
                      collection->schema->name);
  };
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
  std::vector<LoadItem> items;
  items.reserve(request.keys_size());
  for (int index = 0; index < request.keys_size(); ++index) {
    const std::string& key = request.keys(index);
    if (!collection->lost.contains(key) || request.documents(index).empty()) {
      co_return make_error(ErrorCode::bad_value,
                           "the key 0x{} of {} is not lost, or has no document", to_hex(key),
                           collection->schema->name);
    }
    items.push_back({prefix + key, storage::make_value(request.documents(index))});
  }
  std::vector<std::string> storage_keys;
  std::ranges::transform(items, std::back_inserter(storage_keys), &LoadItem::key);
  Refusals refusals;
  const auto stage_item = [&](WriteBatch& write_batch, const Collection& current,
                              const LoadItem& item) {
    return stage_document(write_batch, current, item, refusals);
  };
  const LoadTarget target{document_writer_.get_load_dictionaries(), find_collection, stage_item,
                          make_load_rules()};
  CO_RETURN_IF_ERROR(co_await shard::load_documents(context_, target, std::move(items)));
  // The documents are stored first, so that a check of their holders finds them.
  CO_ASSIGN_OR_RETURN(collection, find_collection());
  CO_ASSIGN_OR_RETURN(Refusals duplicates,
                      co_await add_loaded_holders(context_, document_writer_.get_entry_writer(),
                                                  collection->schema, std::move(storage_keys)));
  std::vector<std::string> duplicate_keys;
  std::ranges::copy(duplicates | std::views::keys, std::back_inserter(duplicate_keys));
  CO_RETURN_IF_ERROR(co_await remove_documents(request.identity(), LostRanges::LOADING,
                                               std::move(duplicate_keys)));
  refusals.merge(duplicates);
  messages::LoadDocumentsReply reply;
  reply.set_refused_count(refusals.size());
  if (!refusals.empty()) reply.set_first_refusal(refusals.begin()->second);
  co_return reply;
}

Status LostRangeLoader::stage_document(WriteBatch& write_batch, const Collection& collection,
                                       const LoadItem& item, Refusals& refusals) {
  if (refusals.contains(item.key)) return {};
  ASSIGN_OR_RETURN(const storage::Value existing, write_batch.read(item.key));
  // An earlier attempt of the request has stored it.
  if (existing) return {};
  const std::string_view key =
      std::string_view(item.key).substr(collection.schema->document_prefix.size());
  Status status = document_writer_.stage_change(write_batch, collection,
                                                {key, nullptr, item.document}, make_load_rules());
  if (status.ok() || is_internal_code(status.error().code)) return status;
  refusals.emplace(item.key, status.error().message);
  return {};
}

Task<Result<messages::Acknowledgement>> LostRangeLoader::load_marks(
    const messages::LoadMarksRequest& request) {
  WriteBatch write_batch(context_);
  IncarnationId incarnation{};
  HighWaterMark mark;
  const WriteBatch::Step begin_step = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection, find_load(request.identity()));
    RETURN_IF_ERROR(require_loading(*collection));
    incarnation = collection->schema->incarnation;
    mark.Clear();
    mark.set_state(HighWaterMark::EXPIRED);
    mark.set_logged_time_ms(context_.catalog.get_logged_time_ms());
    mark.set_bounds_key_version(collection->schema->key_version);
    for (const KeyInterval& interval : collection->lost.get_intervals())
      extend_key_bounds(mark, interval.min, interval.max);
    return {};
  };
  const WriteBatch::ItemStep stage_mark = [&](std::size_t index) {
    const messages::SessionMark& source = request.marks(static_cast<int>(index));
    mark.set_transaction_number(source.transaction_number());
    return stage_merged_mark(write_batch, make_high_water_mark_key(incarnation, source.session()),
                             mark);
  };
  CO_RETURN_IF_ERROR(co_await write_batch.run_slices(request.marks_size(), begin_step, stage_mark));
  CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
  co_return messages::Acknowledgement();
}

Task<Result<messages::Acknowledgement>> LostRangeLoader::finish_load(
    const messages::FinishLoadRequest& request) {
  const LoadIdentity& identity = request.identity();
  const IncarnationId incarnation{identity.incarnation()};
  if (request.accepts_loss())
    CO_RETURN_IF_ERROR(co_await take_over_ranges(identity, LostRanges::IDLE, false));
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection, find_load(identity));
    if (collection->record.lost_ranges().phase() == LostRanges::FINISHED) return {};
    if (!request.accepts_loss()) RETURN_IF_ERROR(require_loading(*collection));
    CollectionRecord record = make_load_record(*collection, identity, LostRanges::FINISHED);
    LostRanges& ranges = *record.mutable_lost_ranges();
    if (request.accepts_loss()) ranges.clear_outdated_intervals();
    *ranges.mutable_intervals() = ranges.outdated_intervals();
    stage_collection(write_batch, incarnation, record);
    for (const KeyInterval& interval : collection->lost.get_intervals())
      statistics_.discard_segments(incarnation, interval);
    statistics_.stage_checkpoint(write_batch, incarnation);
    WAYBILL_LOG(context_.runtime, warning, "lost_ranges_resolved",
                "collection={} is_loss_accepted={}", collection->schema->name,
                request.accepts_loss());
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  co_return messages::Acknowledgement();
}

}  // namespace waybill::shard
