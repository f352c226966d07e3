// The passes over a shard's documents, which add their entries or verify them.

#include "shard/global_index/backfill.h"

#include "runtime/backoff.h"
#include "shard/conversions.h"
#include "shard/global_index/global_index_context.h"
#include "shard/ownership/ownership_check.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using Addition = EntryWriter::Addition;

constexpr std::size_t max_batch_key_count = 2048;
constexpr Duration batch_timeout = 5s;

// A background job shares it.
struct KeyBatch {
  // A document that `index` cannot hold. Only a restore or an accepted loss can store one.
  struct Refusal {
    const GlobalIndex* index;
    // {_id: ...}
    std::string id;
    Error error;
  };

  Result<bool> add_document(std::string_view key, std::string_view document) {
    ++document_count;
    for (const GlobalIndex* index : indexes) {
      Result<std::vector<std::string>> keys = index->get_keys(DocumentView(document));
      if (!keys.ok()) {
        const std::string id =
            document::Builder().append_value("_id", DocumentView(document).get("_id")).finish();
        refusals.push_back({index, id, std::move(keys).error()});
        continue;
      }
      for (std::string& index_key : *keys)
        additions.push_back({index, std::string(key), std::move(index_key)});
    }
    return additions.size() + refusals.size() < max_batch_key_count;
  }

  std::shared_ptr<const Schema> schema;
  std::vector<const GlobalIndex*> indexes;
  std::uint64_t document_count = 0;
  std::vector<Addition> additions;
  std::vector<Refusal> refusals;
};

Task<Result<std::shared_ptr<KeyBatch>>> read_keys(StoreContext& context, DocumentCursor& cursor,
                                                  std::vector<const GlobalIndex*> indexes) {
  auto batch = std::make_shared<KeyBatch>(cursor.get_schema(), std::move(indexes));
  ScanMemory memory(context.runtime, ScanMemory::Purpose::write);
  CO_RETURN_IF_ERROR(co_await cursor.read_batch(
      context, memory, std::bind_front(&KeyBatch::add_document, batch.get()), batch));
  co_return batch;
}

// Returns null unless the document still has the key.
Task<Result<storage::Value>> reread_document(storage::Store& store, const Schema& schema,
                                             const Addition& addition) {
  const std::string storage_key = schema.make_document_key(addition.document_key);
  CO_ASSIGN_OR_RETURN(storage::Value document, co_await store.get(storage_key));
  const std::vector<std::string> keys = addition.index->get_stored_keys(document.get());
  co_return std::ranges::binary_search(keys, addition.index_key) ? document : nullptr;
}

void report_duplicate(Runtime& runtime, const Error& error) {
  WAYBILL_LOG(runtime, error, "global_index_duplicate", "{}", error.message);
  runtime.get_metrics()
      .get_gauge(
          "waybill_global_index_duplicates",
          "Duplicates of unique keys that this process has met in rebuilds of global indexes.")
      .add_value(1);
}

std::vector<const GlobalIndex*> list_unique_indexes(const Schema& schema) {
  std::vector<const GlobalIndex*> indexes;
  for (const GlobalIndex& index : schema.global_indexes) {
    if (index.is_unique()) indexes.push_back(&index);
  }
  return indexes;
}

// Gets the duplicate_key error of an addition. Returns true to add it anyway, and false to omit it.
using DuplicateHandler = std::function<Result<bool>(const Addition&, Error)>;

// Empties batch.additions. It omits the keys that their documents have lost meanwhile.
Task<Status> add_batch_holders(LogContext& context, EntryWriter& entry_writer, KeyBatch& batch,
                               DuplicateHandler handle_duplicate, MonotonicTime deadline) {
  Runtime& runtime = context.runtime;
  const Schema& schema = *batch.schema;
  Backoff backoff(10ms, 1s);
  while (true) {
    // It needs no claim: a check releases a document only while it lacks the key, and the write
    // that brings the key back adds the holder itself.
    EntryWriter::AdditionOptions options{.version = runtime.generate_hybrid_time(),
                                         .is_backfill = true};
    const Status status = co_await entry_writer.add_holders(
        batch.schema, batch.additions, options, runtime.get_deadline_after(batch_timeout));
    if (!status.ok() && !is_internal_code(status.error().code)) co_return status;
    for (Addition& addition : std::exchange(batch.additions, {})) {
      if (addition.state == Addition::State::added) continue;
      CO_ASSIGN_OR_RETURN(const storage::Value document,
                          co_await reread_document(context.store, schema, addition));
      if (!document) continue;
      // A transaction may be handing the key over.
      if (addition.state == Addition::State::duplicate &&
          context.catalog.get_locks().find_holder(
              schema.make_document_key(addition.document_key)) == nullptr) {
        CO_ASSIGN_OR_RETURN(
            addition.accepts_duplicate,
            handle_duplicate(addition,
                             addition.index->get_local_form().describe_duplicate(
                                 schema.name, addition.index_key, DocumentView(*document))));
        if (!addition.accepts_duplicate) continue;
      }
      addition.state = Addition::State::pending;
      batch.additions.push_back(std::move(addition));
    }
    if (batch.additions.empty()) co_return Status();
    if (runtime.get_monotonic_time() >= deadline)
      co_return status.ok() ? make_locked_error() : status;
    co_await backoff.wait(runtime);
  }
}

struct Findings {
  std::vector<Addition> missing;
  std::vector<Addition> duplicates;
};

// Compares the keys, which are all of one index, with their entries.
Task<Result<Findings>> compare_entries(OwnerClient& owners, const Schema& schema,
                                       std::vector<Addition> additions, MonotonicTime deadline) {
  Findings findings;
  if (additions.empty()) co_return findings;
  const GlobalIndex& index = *additions.front().index;
  messages::WriteEntriesRequest read;
  for (const Addition& addition : additions)
    read.add_items()->set_key(index.make_entry_key(addition.index_key, addition.document_key));
  CO_ASSIGN_OR_RETURN(
      const messages::WriteEntriesReply entries,
      co_await owners.write_entries(index.get_entry_collection_name(), read, deadline));
  messages::CheckHoldersRequest check;
  check.mutable_header()->set_incarnation(to_underlying(schema.incarnation));
  check.set_index_id(index.get_id());
  // Parallel to check.items.
  std::vector<const Addition*> shared;
  for (int position = 0; position < read.items_size(); ++position) {
    const Addition& addition = additions[position];
    bool is_holder = false;
    for (const messages::EntryHolder& holder : entries.results(position).holders()) {
      is_holder |= holder.document_key() == addition.document_key;
      if (holder.document_key() == addition.document_key || !index.is_unique()) continue;
      messages::CheckHoldersRequest::Item& item = *check.add_items();
      item.set_key(holder.document_key());
      item.set_entry_key(read.items(position).key());
      item.set_index_key(addition.index_key);
      shared.push_back(&addition);
    }
    if (!is_holder) findings.missing.push_back(addition);
  }
  CO_ASSIGN_OR_RETURN(const messages::CheckHoldersReply checked,
                      co_await owners.check_holders(schema.name, std::move(check), deadline));
  const Addition* last_duplicate = nullptr;
  for (int position = 0; const Addition* addition : shared) {
    if (checked.results(position++).state() == messages::HolderCheckResult::HELD &&
        std::exchange(last_duplicate, addition) != addition) {
      findings.duplicates.push_back(*addition);
    }
  }
  co_return findings;
}

// Removes the keys that their documents no longer have, and returns the `_id` of each other.
Task<Result<std::vector<std::string>>> keep_current_keys(storage::Store& store,
                                                         const Schema& schema,
                                                         std::vector<Addition>& additions) {
  std::vector<std::string> ids;
  for (Addition& addition : std::exchange(additions, {})) {
    CO_ASSIGN_OR_RETURN(const storage::Value document,
                        co_await reread_document(store, schema, addition));
    if (!document) continue;
    ids.push_back(
        document::Builder().append_value("_id", DocumentView(*document).get("_id")).finish());
    additions.push_back(std::move(addition));
  }
  co_return ids;
}

}  // namespace

Task<Status> backfill_batch(LogContext& context, EntryWriter& entry_writer, DocumentCursor& cursor,
                            std::vector<const GlobalIndex*> indexes, bool is_checked) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<KeyBatch> batch,
                      co_await read_keys(context, cursor, std::move(indexes)));
  if (!batch->refusals.empty()) {
    KeyBatch::Refusal& refusal = batch->refusals.front();
    // The config service removes the index that this suffix names.
    refusal.error.message += ", in the build of index " + refusal.index->get_name();
    co_return refusal.error;
  }
  const DuplicateHandler handle_duplicate = [&](const Addition& /*addition*/,
                                                Error error) -> Result<bool> {
    if (is_checked) return error;
    report_duplicate(context.runtime, error);
    return true;
  };
  co_return co_await add_batch_holders(context, entry_writer, *batch, handle_duplicate,
                                       no_deadline);
}

Task<Result<std::map<std::string, std::string>>> add_loaded_holders(
    LogContext& context, EntryWriter& entry_writer, std::shared_ptr<const Schema> schema,
    std::vector<std::string> storage_keys) {
  std::map<std::string, std::string> refusals;
  KeyBatch batch{schema};
  for (const GlobalIndex& index : schema->global_indexes) batch.indexes.push_back(&index);
  if (batch.indexes.empty()) co_return refusals;
  const DuplicateHandler handle_duplicate = [&](const Addition& addition,
                                                const Error& error) -> Result<bool> {
    refusals.emplace(schema->make_document_key(addition.document_key), error.message);
    return false;
  };
  const MonotonicTime deadline = get_request_deadline(context.runtime);
  for (const std::string& key : storage_keys) {
    CO_ASSIGN_OR_RETURN(const storage::Value document, co_await context.store.get(key));
    if (document)
      CO_RETURN_IF_ERROR(batch.add_document(key.substr(schema->document_prefix.size()), *document));
    for (const KeyBatch::Refusal& refusal : std::exchange(batch.refusals, {}))
      refusals.emplace(key, refusal.error.message);
    if (batch.additions.size() >= max_batch_key_count || &key == &storage_keys.back()) {
      CO_RETURN_IF_ERROR(
          co_await add_batch_holders(context, entry_writer, batch, handle_duplicate, deadline));
    }
    co_await yield_if_needed(context.runtime);
  }
  co_return refusals;
}

Task<Result<messages::RestoreHoldersReply>> restore_holders(
    GlobalIndexContext& context, const messages::RestoreHoldersRequest& request) {
  TransactionContext& shard = context.shard;
  CO_ASSIGN_OR_RETURN(const replication::Term term, shard.replica.check_primary());
  const std::array intervals{decode_interval(request.interval())};
  const KeyAccess access{.intervals = intervals, .ignores_loss = true};
  OwnershipCheck& ownership_check = shard.read_context.ownership_check;
  const MonotonicTime deadline = ownership_check.get_deadline(request.header());
  CO_ASSIGN_OR_RETURN(const Collection* collection,
                      co_await ownership_check.admit_request(request.header(), access, deadline));
  std::vector<const GlobalIndex*> indexes = list_unique_indexes(*collection->schema);
  std::vector<KeyInterval> kept_intervals =
      document::subtract_interval_sets(intervals, collection->lost.get_intervals());
  messages::RestoreHoldersReply reply;
  if (!indexes.empty() && !kept_intervals.empty()) {
    DocumentCursor cursor(collection->schema, std::move(kept_intervals));
    cursor.enable_streaming();
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<KeyBatch> batch,
                        co_await read_keys(shard, cursor, std::move(indexes)));
    if (!cursor.is_complete()) reply.set_resume_key(cursor.get_position());
    // These documents are served already. The rebuild reports their duplicates.
    for (Addition& addition : batch->additions) addition.accepts_duplicate = true;
    CO_RETURN_IF_ERROR(
        co_await add_batch_holders(shard, context.entry_writer, *batch, {}, deadline));
  }
  // The documents must not have moved meanwhile.
  CO_RETURN_IF_ERROR(co_await ownership_check.admit_request(request.header(), access, deadline));
  CO_RETURN_IF_ERROR(
      co_await shard.replica.confirm_primary(term, get_request_deadline(shard.runtime)));
  co_return reply;
}

Task<Result<messages::VerifyEntriesReply>> verify_entries(
    GlobalIndexContext& context, const messages::VerifyEntriesRequest& request) {
  // A finding must recur this often, because writes go on between the reads of the two shards.
  constexpr int confirmation_count = 4;
  TransactionContext& shard = context.shard;
  CO_ASSIGN_OR_RETURN(const replication::Term term, shard.replica.check_primary());
  const std::vector<KeyInterval> intervals = decode_intervals(request.intervals());
  const KeyAccess access{.intervals = intervals, .restrict_to_owned = request.restrict_to_owned()};
  OwnershipCheck& ownership_check = shard.read_context.ownership_check;
  const MonotonicTime deadline = ownership_check.get_deadline(request.header());
  CO_ASSIGN_OR_RETURN(const Collection* collection,
                      co_await ownership_check.admit_request(request.header(), access, deadline));
  const std::shared_ptr<const Schema> schema = collection->schema;
  const GlobalIndex* const index = schema->find_global_index(request.index_id());
  if (index == nullptr)
    co_return make_error(ErrorCode::index_not_found, "the index of {} was dropped", schema->name);
  DocumentCursor cursor(schema, get_covered_intervals(*collection, access));
  cursor.enable_streaming();
  std::vector<const GlobalIndex*> indexes(1, index);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<KeyBatch> batch,
                      co_await read_keys(shard, cursor, std::move(indexes)));
  messages::VerifyEntriesReply reply;
  reply.set_document_count(batch->document_count);
  reply.set_key_count(batch->additions.size());
  if (!cursor.is_complete()) reply.set_resume_key(cursor.get_position());
  std::vector<Addition> suspects = std::move(batch->additions);
  for (int count = 0; count < confirmation_count; ++count) {
    CO_ASSIGN_OR_RETURN(
        Findings findings,
        co_await compare_entries(context.entry_writer.get_owner_client(), *schema,
                                 std::move(suspects), get_request_deadline(shard.runtime)));
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> missing_ids,
                        co_await keep_current_keys(shard.store, *schema, findings.missing));
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> duplicate_ids,
                        co_await keep_current_keys(shard.store, *schema, findings.duplicates));
    reply.mutable_missing_ids()->Assign(missing_ids.begin(), missing_ids.end());
    reply.mutable_duplicate_ids()->Assign(duplicate_ids.begin(), duplicate_ids.end());
    suspects = std::move(findings.missing);
    for (Addition& duplicate : findings.duplicates) {
      const auto is_same = [&](const Addition& other) {
        return other.document_key == duplicate.document_key &&
               other.index_key == duplicate.index_key;
      };
      if (std::ranges::none_of(suspects, is_same)) suspects.push_back(std::move(duplicate));
    }
  }
  for (const KeyBatch::Refusal& refusal : batch->refusals) reply.add_missing_ids(refusal.id);
  // The documents must not have moved meanwhile.
  CO_RETURN_IF_ERROR(co_await ownership_check.admit_request(request.header(), access, deadline));
  CO_RETURN_IF_ERROR(
      co_await shard.replica.confirm_primary(term, get_request_deadline(shard.runtime)));
  co_return reply;
}

}  // namespace waybill::shard
