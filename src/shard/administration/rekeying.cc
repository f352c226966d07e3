#include "messages/lost_ranges.h"
#include "messages/write_error.h"
#include "runtime/executor.h"
#include "shard/administration/operation_runner.h"
#include "shard/administration/schema_changes.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/transaction/drain.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

// Blocks. Returns the documents under the first of `keys`, about `max_bytes` of them, with null for
// an absent one.
Result<std::vector<storage::Value>> read_documents(const storage::Snapshot& snapshot,
                                                   const std::vector<std::string>& keys,
                                                   std::size_t max_bytes) {
  std::vector<storage::Value> documents;
  std::size_t byte_count = 0;
  for (const std::string& key : keys) {
    ASSIGN_OR_RETURN(storage::Value document, snapshot.get(key));
    if (document) byte_count += document->size();
    documents.push_back(std::move(document));
    if (byte_count >= max_bytes) break;
  }
  return documents;
}

// Builds the new layout under live writes, in rounds. After each round it holds exactly the
// documents of snapshot_ that precede unread_range_, so its unique indexes refuse only documents
// that have coexisted. Nothing about the rounds is logged: a new primary has switched nothing, so
// it serves the old layout and starts again when the config service polls.
//
// Retry records stay as they are. Those of the old key_version accompany every migration.
class Rekeying {
 public:
  Rekeying(LogContext& context, DocumentWriter& document_writer, RekeyingBacklogs& backlogs,
           const messages::RekeyCollectionRequest& request)
      : context_(context),
        document_writer_(document_writer),
        backlogs_(backlogs),
        request_(request),
        incarnation_(IncarnationId{request.metadata().incarnation()}),
        write_batch_(context) {}
  Rekeying(const Rekeying&) = delete;
  Rekeying& operator=(const Rekeying&) = delete;

  Task<Status> execute() {
    CO_ASSIGN_OR_RETURN(new_schema_, Schema::compile(request_.metadata()));
    // A repair is repeated until space returns, and must not use it up with log entries.
    if (request_.is_repair()) CO_RETURN_IF_ERROR(context_.store.check_free_space());
    const WriteBatch::Step begin = [this] { return stage_start(); };
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, begin));
    if (!old_schema_) co_return Status();

    Status status;
    if (changes_layout()) status = co_await copy_documents();
    if (!status.ok() && is_internal_code(status.error().code)) co_return status;
    const WriteBatch::Step finish = [&] { return stage_outcome(status); };
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, finish));
    if (status.ok())
      WAYBILL_LOG(context_.runtime, info, "collection_rekeyed", "collection={}", new_schema_->name);
    co_return status;
  }

 private:
  enum class Action : std::uint8_t { insert, remove };

  bool changes_layout() const {
    return old_schema_->document_prefix != new_schema_->document_prefix;
  }

  Result<const Collection*> find_collection() const {
    const Collection* collection = context_.catalog.find_collection(incarnation_);
    // A change of key_version removes the copied documents.
    if (collection != nullptr &&
        (!old_schema_ || old_schema_->key_version == collection->schema->key_version)) {
      return collection;
    }
    return make_error(ErrorCode::namespace_not_found, "{} was dropped or renamed",
                      request_.metadata().name());
  }

  void remove_layout(const Schema& schema) {
    if (!changes_layout()) return;
    write_batch_.remove_range(storage::make_prefix_range(schema.document_prefix));
    write_batch_.remove_range(storage::make_prefix_range(schema.indexes_prefix));
  }

  // Leaves old_schema_ null if the switch has already happened.
  Status stage_start() {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    const CollectionRecord& record = collection->record;
    if (!request_.is_repair() && request_.operation_id() <= record.failed_rekey_id()) {
      const messages::WriteError& error = record.rekey_error();
      return Error{ErrorCode{error.code()}, error.message(), false, error.details()};
    }
    if (record.shard_version() >= request_.shard_version()) return {};
    if (!collection->owned.contains(KeyInterval())) {
      return make_error(ErrorCode::shard_behind, "this member does not own all of {}",
                        request_.metadata().name());
    }
    // A repair keeps the loss, which is of all keys because the collection was one range.
    if (!request_.is_repair() && !collection->lost.empty()) {
      return messages::make_lost_range_error(context_.replica.get_replica_set().name(),
                                             request_.metadata().name());
    }
    if (!request_.is_repair() &&
        request_.metadata().index_version() < record.metadata().index_version()) {
      return make_error(ErrorCode::stale_routing, "index_version={} is below the current {}",
                        request_.metadata().index_version(), record.metadata().index_version());
    }
    old_schema_ = collection->schema;
    remove_layout(*new_schema_);
    stage_collection(write_batch_, incarnation_, record);
    return {};
  }

  // Returns with writes paused, unless it fails.
  Task<Status> copy_documents() {
    // Clients' writes can wait for a round, so the I/O budget does not pace it.
    set_work_class(context_.runtime, WorkClass::bulk);
    backlog_.emplace(context_, backlogs_, *old_schema_);
    snapshot_ = context_.store.get_snapshot();
    unread_range_ = storage::make_prefix_range(old_schema_->document_prefix);
    while (unread_range_) {
      CO_ASSIGN_OR_RETURN(const std::size_t change_count, co_await apply_backlog());
      CO_RETURN_IF_ERROR(co_await copy_unread_documents(change_count));
    }
    backlog_->pause_writes();
    const WriteBatch::Step barrier = [this]() -> Status {
      ASSIGN_OR_RETURN(const Collection* collection, find_collection());
      RETURN_IF_ERROR(drain_transactions(write_batch_, incarnation_));
      stage_collection(write_batch_, incarnation_, collection->record);
      return {};
    };
    // This entry follows every admitted write, so its commit makes the backlog complete.
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, barrier));
    CO_RETURN_IF_ERROR(co_await apply_backlog());
    CHECK(backlog_->empty(), "{} changed while its writes were paused", old_schema_->name);
    co_return Status();
  }

  // Advances snapshot_ to the applied state. Returns the number of copied documents that changed.
  Task<Result<std::size_t>> apply_backlog() {
    std::vector<std::string> keys = backlog_->take_keys();
    const storage::Snapshot previous = std::exchange(snapshot_, context_.store.get_snapshot());
    if (unread_range_) keys.erase(std::ranges::lower_bound(keys, unread_range_->begin), keys.end());
    if (!keys.empty()) WAYBILL_PROBE(context_.runtime, "shard_rekeying_applied_changes");
    // All removals come first, because two documents may have exchanged a unique key.
    CO_RETURN_IF_ERROR(co_await write_keys(Action::remove, previous, keys));
    CO_RETURN_IF_ERROR(co_await write_keys(Action::insert, snapshot_, keys));
    co_return keys.size();
  }

  Task<Status> write_keys(Action action, const storage::Snapshot& snapshot,
                          std::span<const std::string> keys) {
    while (!keys.empty()) {
      const auto slice =
          keys.first(std::min<std::size_t>(keys.size(), context_.options.slice_documents));
      auto read = [snapshot, slice_keys = std::vector(slice.begin(), slice.end()),
                   max_bytes = context_.options.slice_bytes] {
        return read_documents(snapshot, slice_keys, max_bytes);
      };
      Result<std::vector<storage::Value>> documents =
          co_await run_in_background(context_.runtime, ThreadPool::scan, std::move(read));
      if (!documents.ok()) context_.store.report_read_error(snapshot, documents.error());
      CO_RETURN_IF_ERROR(documents);
      keys = keys.subspan(documents->size());
      std::erase(*documents, nullptr);
      CO_RETURN_IF_ERROR(co_await write_documents(action, *documents));
    }
    co_return Status();
  }

  // Copies more than `min_count` documents, or one slice of large ones, so that writes slow the
  // copy by a bounded factor.
  Task<Status> copy_unread_documents(std::size_t min_count) {
    for (std::size_t count = 0; unread_range_ && count <= min_count;) {
      const storage::ScanRequest request{.range = *unread_range_,
                                         .max_entries = context_.options.slice_documents,
                                         .max_bytes = context_.options.slice_bytes,
                                         .avoids_loop_thread = true};
      CO_ASSIGN_OR_RETURN(storage::ScanResult chunk,
                          co_await context_.store.scan(snapshot_, request));
      unread_range_.reset();
      if (!chunk.is_complete) unread_range_ = std::move(chunk.remaining_range);
      std::vector<storage::Value> documents;
      documents.reserve(chunk.entries.size());
      for (auto& [key, value] : chunk.entries)
        documents.push_back(storage::make_value(std::move(value)));
      if (request_.is_repair()) CO_RETURN_IF_ERROR(co_await discard_keyless_documents(documents));
      CO_RETURN_IF_ERROR(co_await write_documents(Action::insert, documents));
      count += documents.size();
      if (chunk.entries.size() < request.max_entries) break;
    }
    co_return Status();
  }

  // Moves the documents that have no valid shard key from `documents` to a file. The entries that
  // the shard has lost had deleted or replaced each of them, because the first re-keying succeeded.
  Task<Status> discard_keyless_documents(std::vector<storage::Value>& documents) {
    std::string content;
    std::string cause;
    const std::size_t count = std::erase_if(documents, [&](const storage::Value& document) {
      const auto key = new_schema_->pattern.extract_document_key(document::DocumentView(*document));
      if (key.ok()) return false;
      content.append(*document);
      cause = key.error().message;
      return true;
    });
    if (count == 0) co_return Status();
    const std::string& directory = context_.options.replication.directory;
    const std::string path = fmt::format("{}/discarded-{}-{:016x}.bson", directory, incarnation_,
                                         compute_checksum(content));
    auto write = [&file_system = context_.runtime.get_file_system(), path,
                  content = std::move(content)] {
      return replace_file(file_system, path, content);
    };
    const Status status =
        co_await run_in_background(context_.runtime, ThreadPool::maintenance, std::move(write));
    // An internal code makes the next request repeat the re-keying.
    if (!status.ok()) co_return Error{ErrorCode::cancelled, status.error().message};
    WAYBILL_LOG(context_.runtime, error, "documents_discarded",
                "collection={} count={} file={} cause={}", new_schema_->name, count, path, cause);
    co_return Status();
  }

  Task<Status> write_documents(Action action, const std::vector<storage::Value>& documents) {
    CO_RETURN_IF_ERROR(context_.store.check_free_space());
    std::optional<Collection> rekeyed;
    const WriteBatch::Step begin_step = [&]() -> Status {
      ASSIGN_OR_RETURN(const Collection* collection, find_collection());
      rekeyed.emplace(Collection{collection->record, new_schema_, collection->owned});
      return {};
    };
    const WriteBatch::ItemStep stage_item = [&](std::size_t index) {
      return stage_document(action, documents[index], *rekeyed);
    };
    CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_commit());
    co_return co_await write_batch_.run_slices(documents.size(), begin_step, stage_item);
  }

  Status stage_document(Action action, const storage::Value& document, const Collection& rekeyed) {
    ASSIGN_OR_RETURN(const std::string key,
                     new_schema_->pattern.extract_document_key(document::DocumentView(*document)));
    DocumentChange change{.key = key};
    (action == Action::insert ? change.new_document : change.old_document) = document;
    return document_writer_.stage_change(write_batch_, rekeyed, std::move(change),
                                         {.put_kind = MutationKind::put_uncached});
  }

  Status stage_outcome(const Status& outcome) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CollectionRecord record = collection->record;
    if (outcome.ok()) {
      RETURN_IF_ERROR(drain_transactions(write_batch_, incarnation_));
      WAYBILL_PROBE(context_.runtime, "shard_collection_rekeyed");
      *record.mutable_metadata() = request_.metadata();
      record.set_shard_version(request_.shard_version());
      if (request_.has_deferred_metadata())
        *record.mutable_deferred_metadata() = request_.deferred_metadata();
      record.clear_recent_changes();
      record.clear_index_build_position();
      context_.catalog.block_requests(incarnation_);
    } else {
      record.set_failed_rekey_id(request_.operation_id());
      *record.mutable_rekey_error() = messages::encode_write_error(outcome.error());
    }
    remove_layout(outcome.ok() ? *old_schema_ : *new_schema_);
    stage_collection(write_batch_, incarnation_, record);
    return {};
  }

  LogContext& context_;
  DocumentWriter& document_writer_;
  RekeyingBacklogs& backlogs_;
  const messages::RekeyCollectionRequest& request_;
  IncarnationId incarnation_;
  WriteBatch write_batch_;
  std::shared_ptr<const Schema> old_schema_;
  std::shared_ptr<const Schema> new_schema_;
  std::optional<RekeyingBacklog> backlog_;
  storage::Snapshot snapshot_;
  // Of the old layout; nullopt once all of it has been read.
  std::optional<storage::KeyRange> unread_range_;
};

}  // namespace

Task<Status> rekey_documents(LogContext& context, DocumentWriter& document_writer,
                             RekeyingBacklogs& backlogs, messages::RekeyCollectionRequest request) {
  Rekeying rekeying(context, document_writer, backlogs, request);
  co_return co_await rekeying.execute();
}

}  // namespace waybill::shard
