// The requests to a primary of an entry collection.

#include "messages/global_index.h"
#include "shard/conversions.h"
#include "shard/global_index/entry_document.h"
#include "shard/global_index/global_index_context.h"
#include "shard/global_index/lost_holders.h"
#include "shard/state/overlay.h"
#include "shard/statistics/statistics.h"
#include "shard/transaction/snapshot_reader.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

using messages::EntryHolder;
using messages::HolderCheckResult;
using Item = messages::WriteEntriesRequest::Item;

bool is_covered(const Item& item, const EntryHolder& holder, HolderCheckResult::State state) {
  return std::ranges::any_of(item.checks(), [&](const HolderCheckResult& check) {
    return check.state() == state && check.document_key() == holder.document_key() &&
           holder.version() <= check.time();
  });
}

// Returns the holders of WriteEntriesReply.Result.
std::vector<EntryHolder> apply_item(const Item& item, std::vector<EntryHolder>& holders,
                                    RemovalCounters& removal_counters) {
  const auto is_released = [&](const EntryHolder& holder) {
    return is_covered(item, holder, HolderCheckResult::RELEASED);
  };
  if (std::erase_if(holders, is_released) > 0) removal_counters.record_removal(item.key());
  if (!item.has_holder()) return holders;
  const EntryHolder& added = item.holder();
  std::vector<EntryHolder> rivals = holders;
  std::erase_if(rivals, [&](const EntryHolder& holder) {
    return !item.is_exclusive() || holder.document_key() == added.document_key();
  });
  const auto is_shared = [&](const EntryHolder& rival) {
    return is_covered(item, rival, HolderCheckResult::SHARED);
  };
  if (!std::ranges::all_of(rivals, is_shared)) return rivals;
  const auto own = std::ranges::find(holders, added.document_key(), &EntryHolder::document_key);
  if (own == holders.end()) {
    holders.push_back(added);
  } else {
    own->set_version(std::max(own->version(), added.version()));
  }
  return {};
}

// True if the entry may have had a holder at `snapshot_time` that is neither the item's nor in
// `holders`. The snapshot could then have two documents with a unique key.
bool has_released_holder(TransactionContext& context, const Schema& schema, const Item& item,
                         std::uint64_t snapshot_time, std::span<const EntryHolder> holders) {
  messages::SnapshotContext snapshot;
  snapshot.set_snapshot_time(snapshot_time);
  const std::array<KeyInterval, 1> keys{{{item.key(), get_next_key(item.key())}}};
  const std::string storage_key = schema.make_document_key(item.key());
  context.history.keep_recording();
  if (context.catalog.has_anticipated_move() ||
      !context.history.check_readable(snapshot, schema, keys).ok())
    return true;
  std::optional<storage::Value> entry =
      context.history.find_document(snapshot, storage_key).value();
  if (!entry && !context.overlay.find_value(storage_key)) return false;
  if (!entry) entry = context.store.get_cached(storage_key);
  if (!entry || !*entry) return !entry;
  bool is_released = false;
  visit_holders(**entry, [&](std::string_view document_key, std::uint64_t /*version*/) {
    is_released |= document_key != item.holder().document_key() &&
                   std::ranges::count(holders, document_key, &EntryHolder::document_key) == 0;
  });
  return is_released;
}

Status stage_item(GlobalIndexContext& context, WriteBatch& write_batch, std::uint64_t snapshot_time,
                  const Collection& collection, const Item& item,
                  messages::WriteEntriesReply& reply) {
  const std::optional<std::string> id = messages::decode_entry_id(item.key());
  if (!id || !messages::is_entry_collection(collection.schema->name))
    return make_error(ErrorCode::bad_value, "key=0x{} is no entry's key", to_hex(item.key()));
  ASSIGN_OR_RETURN(storage::Value old_entry,
                   write_batch.read(collection.schema->make_lookup_key(item.key())));
  std::vector<EntryHolder> holders;
  if (old_entry) {
    visit_holders(*old_entry, [&](std::string_view document_key, std::uint64_t version) {
      holders.emplace_back().set_document_key(std::string(document_key));
      holders.back().set_version(version);
    });
  }
  if (snapshot_time != 0 && item.is_exclusive() &&
      has_released_holder(context.shard, *collection.schema, item, snapshot_time, holders)) {
    reply.add_results()->set_has_released_holder(true);
    return {};
  }
  const std::vector<EntryHolder> reported = apply_item(item, holders, context.removal_counters);
  storage::Value entry =
      holders.empty() ? nullptr : storage::make_value(encode_entry(*id, holders));
  if (entry && old_entry ? *entry != *old_entry : entry != old_entry) {
    RETURN_IF_ERROR(context.shard.document_writer.stage_document_write(
        write_batch, collection,
        {item.key(), std::move(old_entry), std::move(entry), /*is_replacement=*/true}));
  }
  reply.add_results()->mutable_holders()->Add(reported.begin(), reported.end());
  return {};
}

Status check_complete(const Catalog& catalog, const messages::RequestHeader& header) {
  const Collection* collection = catalog.find_collection(IncarnationId{header.incarnation()});
  if (collection == nullptr || collection->record.metadata().required_backfill_number() == 0)
    return {};
  return make_error(ErrorCode::index_not_found, "the global index is being built");
}

// See FindEntriesReply.removal_token. Another primary or owner may have removed any holder.
Result<std::string> make_removal_token(const GlobalIndexContext& context, const Schema& schema,
                                       std::span<const KeyInterval> intervals) {
  ASSIGN_OR_RETURN(const replication::Term term, context.shard.replica.check_primary());
  const Collection* const collection = context.shard.catalog.find_collection(schema.incarnation);
  if (collection == nullptr)
    return make_error(ErrorCode::index_not_found, "the global index has been dropped");
  std::string token;
  for (const std::uint64_t part :
       {context.shard.replica.get_replica_set().id(), to_underlying(term),
        collection->record.shard_version(), context.removal_counters.sum_counts(intervals)}) {
    append_little_endian(token, part);
  }
  return token;
}

Task<Status> read_entries(storage::Store& store, const storage::Snapshot& snapshot,
                          const Schema& schema, const messages::FindEntriesRequest& request,
                          messages::FindEntriesReply& reply) {
  const auto add_key = [&](std::string_view document_key, std::uint64_t /*version*/) {
    reply.add_document_keys(std::string(document_key));
  };
  std::size_t remaining_count = request.max_entry_count();
  const int interval_count = request.intervals_size();
  for (int count = 0; count < interval_count; ++count) {
    const messages::Interval& interval =
        request.intervals(request.is_descending() ? interval_count - 1 - count : count);
    if (request.has_points()) {
      CO_ASSIGN_OR_RETURN(const storage::Value entry,
                          co_await store.get(snapshot, schema.make_document_key(interval.min())));
      if (entry) visit_holders(*entry, add_key);
      continue;
    }
    storage::ScanRequest scan{
        .range = make_interval_range(schema.document_prefix, decode_interval(interval)),
        .direction = request.is_descending() ? storage::Direction::descending
                                             : storage::Direction::ascending,
        .max_entries = std::max<std::size_t>(remaining_count, 1)};
    CO_ASSIGN_OR_RETURN(const storage::ScanResult result,
                        co_await store.scan(snapshot, std::move(scan)));
    for (const storage::KeyValue& entry : result.entries) visit_holders(entry.value, add_key);
    remaining_count -= std::min(remaining_count, result.entries.size());
    if (result.is_complete) continue;
    reply.set_last_entry_key(result.entries.back().key.substr(schema.document_prefix.size()));
    break;
  }
  co_return Status();
}

}  // namespace

Task<Result<messages::WriteEntriesReply>> write_entries(
    GlobalIndexContext& context, const messages::WriteEntriesRequest& request) {
  // A lost range gets the entries of its rebuild, but cannot tell that a key is unique.
  KeyAccess access{.is_write = true,
                   .ignores_loss = request.is_backfill() ||
                                   std::ranges::none_of(request.items(), &Item::is_exclusive)};
  for (const Item& item : request.items()) access.keys.push_back(item.key());
  messages::WriteEntriesReply reply;
  const ItemStager stage = [&](WriteBatch& write_batch, const Collection& collection,
                               int index) -> Status {
    const Item& item = request.items(index);
    if (!access.ignores_loss) RETURN_IF_ERROR(check_no_lost_holders(context.shard, collection));
    RETURN_IF_ERROR(
        stage_item(context, write_batch, request.snapshot_time(), collection, item, reply));
    context.shard.read_context.statistics.record_operation(collection.schema->incarnation,
                                                           item.key());
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await run_item_steps(context.shard, request.header(), access, stage));
  co_return reply;
}

Task<Result<messages::FindEntriesReply>> find_entries(GlobalIndexContext& context,
                                                      const messages::FindEntriesRequest& request) {
  TransactionContext& shard = context.shard;
  const messages::RequestHeader& header = request.header();
  CO_ASSIGN_OR_RETURN(const replication::Term term, shard.replica.check_primary());
  const std::vector<KeyInterval> intervals = decode_intervals(request.intervals());
  if (intervals.empty()) co_return make_error(ErrorCode::bad_value, "the request has no interval");
  const KeyAccess access{.intervals = intervals, .ignores_locks = true, .ignores_loss = true};
  OwnershipCheck& ownership_check = shard.read_context.ownership_check;
  const MonotonicTime deadline = ownership_check.get_deadline(header);
  std::optional<storage::Snapshot> snapshot;
  if (request.has_snapshot()) {
    SnapshotReader reader(shard, request.snapshot(), header);
    CO_RETURN_IF_ERROR(co_await reader.open());
    CO_ASSIGN_OR_RETURN(ScanSnapshots::Entry view, co_await reader.build_view(access));
    snapshot = std::move(view.snapshot);
  }
  CO_ASSIGN_OR_RETURN(const Collection* collection,
                      co_await ownership_check.admit_request(header, access, deadline));
  CO_RETURN_IF_ERROR(check_complete(shard.catalog, header));
  const std::shared_ptr<const Schema> schema = collection->schema;
  shard.read_context.statistics.record_operation(schema->incarnation, intervals.front().min);
  messages::FindEntriesReply reply;
  if (request.skips_entries()) {
    CO_ASSIGN_OR_RETURN(*reply.mutable_removal_token(),
                        make_removal_token(context, *schema, intervals));
    co_return reply;
  }
  if (!snapshot && request.has_points() && intervals.size() == 1) {
    // Unlike a snapshot, it uses the cache. Ownership must hold for the state that it has read.
    const std::string key = schema->make_document_key(intervals.front().min);
    CO_ASSIGN_OR_RETURN(const storage::Value entry, co_await shard.store.get(key));
    if (check_request(shard.catalog, header, access) != Verdict::serve)
      co_return make_error(ErrorCode::unavailable, "the range has begun to move");
    if (entry) {
      visit_holders(*entry, [&](std::string_view document_key, std::uint64_t /*version*/) {
        reply.add_document_keys(std::string(document_key));
      });
    }
  } else {
    if (!snapshot) snapshot = shard.store.get_snapshot();
    CO_RETURN_IF_ERROR(co_await read_entries(shard.store, *snapshot, *schema, request, reply));
    snapshot.reset();
  }
  if (request.has_snapshot()) co_return reply;
  reply.set_operation_time(to_underlying(shard.replica.get_applied_time()));
  CO_ASSIGN_OR_RETURN(*reply.mutable_removal_token(),
                      make_removal_token(context, *schema, intervals));
  CO_RETURN_IF_ERROR(co_await shard.replica.confirm_primary(term, deadline));
  co_return reply;
}

}  // namespace waybill::shard
