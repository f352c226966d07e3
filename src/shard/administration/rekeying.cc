#include "messages/write_error.h"
#include "shard/administration/operation_runner.h"
#include "shard/administration/schema_changes.h"
#include "shard/execution/document_writer.h"
#include "shard/ownership/catalog_changes.h"
#include "storage/range_reader.h"

namespace waybill::shard {
namespace {

// Writes wait for as long as this object lives. The pause need not be logged: a new primary has
// switched nothing, so it serves the old layout and starts again when the config service polls.
//
// Retry records stay as they are. Those of the old key_version accompany every migration.
class Rekeying {
 public:
  Rekeying(LogContext& context, DocumentWriter& document_writer,
           const messages::RekeyCollectionRequest& request)
      : context_(context),
        document_writer_(document_writer),
        request_(request),
        incarnation_(IncarnationId{request.metadata().incarnation()}),
        write_batch_(context) {}
  Rekeying(const Rekeying&) = delete;
  Rekeying& operator=(const Rekeying&) = delete;
  ~Rekeying() {
    if (is_paused_) context_.catalog.set_writes_paused(incarnation_, false);
  }

  Task<Status> execute() {
    CO_ASSIGN_OR_RETURN(new_schema_, Schema::compile(request_.metadata()));
    const WriteBatch::Step begin = [this] { return stage_start(); };
    // This entry follows every admitted write, so its commit makes the Store complete.
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, begin));
    if (!old_schema_) co_return Status();

    Status status;
    if (changes_layout()) status = co_await copy_documents();
    if (!status.ok() && is_internal_code(status.error().code)) co_return status;
    const WriteBatch::Step finish = [&] { return stage_outcome(status); };
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, finish));
    co_return status;
  }

 private:
  bool changes_layout() const {
    return old_schema_->document_prefix != new_schema_->document_prefix;
  }

  Result<const Collection*> find_collection() const {
    const Collection* collection = context_.catalog.find_collection(incarnation_);
    if (collection != nullptr) return collection;
    return make_error(ErrorCode::namespace_not_found, "{} was dropped", request_.metadata().name());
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
    if (request_.operation_id() <= record.failed_rekey_id()) {
      const messages::WriteError& error = record.rekey_error();
      return Error{ErrorCode{error.code()}, error.message(), false, error.details()};
    }
    if (record.shard_version() >= request_.shard_version()) return {};
    if (!collection->owned.contains(KeyInterval())) {
      return make_error(ErrorCode::shard_behind, "this member does not own all of {}",
                        request_.metadata().name());
    }
    old_schema_ = collection->schema;
    is_paused_ = true;
    context_.catalog.set_writes_paused(incarnation_, true);
    remove_layout(*new_schema_);
    stage_collection(write_batch_, incarnation_, record);
    return {};
  }

  Task<Status> copy_documents() {
    // Clients' writes wait for the copy, so the I/O budget does not pace it.
    set_work_class(context_.runtime, WorkClass::bulk);
    storage::RangeReader reader(context_.store,
                                storage::make_prefix_range(old_schema_->document_prefix),
                                context_.options.slice_documents, context_.options.slice_bytes);
    reader.avoid_loop_thread();
    while (!reader.is_complete()) {
      CO_RETURN_IF_ERROR(context_.store.check_free_space());
      CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries,
                          co_await reader.read_chunk());
      auto next = entries.begin();
      const WriteBatch::Step step = [&]() -> Status {
        ASSIGN_OR_RETURN(const Collection* collection, find_collection());
        const Collection rekeyed{collection->record, new_schema_, collection->owned};
        const auto stage_entry = [&](const storage::KeyValue& entry) {
          return stage_copy(entry.value, rekeyed);
        };
        ASSIGN_OR_RETURN(next, write_batch_.stage_slice(next, entries.end(), stage_entry));
        return {};
      };
      CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_commit());
      while (next != entries.end()) CO_RETURN_IF_ERROR(co_await write_batch_.run_step(step));
    }
    co_return Status();
  }

  Status stage_copy(const std::string& document, const Collection& rekeyed) {
    ASSIGN_OR_RETURN(const std::string key,
                     new_schema_->pattern.extract_document_key(document::DocumentView(document)));
    return document_writer_.stage_change(write_batch_, rekeyed,
                                         {key, nullptr, storage::make_value(document)},
                                         {.put_kind = MutationKind::put_uncached});
  }

  Status stage_outcome(const Status& outcome) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CollectionRecord record = collection->record;
    if (outcome.ok()) {
      WAYBILL_PROBE(context_.runtime, "shard_collection_rekeyed");
      *record.mutable_metadata() = request_.metadata();
      record.set_shard_version(request_.shard_version());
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
  const messages::RekeyCollectionRequest& request_;
  IncarnationId incarnation_;
  WriteBatch write_batch_;
  std::shared_ptr<const Schema> old_schema_;
  std::shared_ptr<const Schema> new_schema_;
  bool is_paused_ = false;
};

}  // namespace

Task<Status> rekey_documents(LogContext& context, DocumentWriter& document_writer,
                             messages::RekeyCollectionRequest request) {
  Rekeying rekeying(context, document_writer, request);
  co_return co_await rekeying.execute();
}

}  // namespace waybill::shard
