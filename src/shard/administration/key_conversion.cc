#include "shard/administration/key_conversion.h"

#include "document/rounded_decimals.h"
#include "messages/shard_methods.h"
#include "runtime/executor.h"
#include "shard/administration/conversion_peers.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/sessions/session_records.h"
#include "shard/statistics/statistics.h"
#include "shard/write/document_writer.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

std::optional<IncarnationId> find_unconverted_collection(const Catalog& catalog) {
  for (const auto& [incarnation, collection] : catalog.get_collections()) {
    if (!collection.record.has_current_keys()) return incarnation;
  }
  return std::nullopt;
}

Result<const Collection*> resolve_collection(const Catalog& catalog, IncarnationId incarnation) {
  const Collection* collection = catalog.find_collection(incarnation);
  if (collection != nullptr) return collection;
  return make_error(ErrorCode::namespace_not_found, "incarnation {} was dropped", incarnation);
}

struct AffectedDocument {
  // Without Schema::document_prefix.
  std::string key;
  storage::Value document;
  // Has the keys that `document` had in format 1.
  storage::Value former_document;
};

std::vector<AffectedDocument> select_affected(std::vector<storage::KeyValue> entries,
                                              std::size_t prefix_size) {
  std::vector<AffectedDocument> affected;
  for (auto& [key, value] : entries) {
    if (std::optional<std::string> former =
            document::replace_rounded_decimals(DocumentView(value))) {
      affected.push_back({key.substr(prefix_size), storage::make_value(std::move(value)),
                          storage::make_value(*std::move(former))});
    }
  }
  return affected;
}

class KeyConversion {
 public:
  KeyConversion(LogContext& context, DocumentWriter& document_writer, ConversionPeers& peers,
                IncarnationId incarnation)
      : context_(context),
        document_writer_(document_writer),
        peers_(peers),
        incarnation_(incarnation),
        write_batch_(context) {}

  Task<Status> convert_documents() {
    const std::string prefix =
        context_.catalog.find_collection(incarnation_)->schema->document_prefix;
    storage::RangeReader reader(context_.store, storage::make_prefix_range(prefix), SIZE_MAX,
                                8 * mebibyte);
    reader.avoid_loop_thread();
    while (!reader.is_complete()) {
      CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
      const std::vector<AffectedDocument> affected = co_await run_in_background(
          context_.runtime, ThreadPool::compute,
          [entries = std::move(entries), size = prefix.size()]() mutable {
            return select_affected(std::move(entries), size);
          });
      for (const AffectedDocument& entry : affected)
        CO_RETURN_IF_ERROR(co_await convert_document(entry));
      CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_commit());
    }
    co_return Status();
  }

  Task<Status> commit_completion() {
    co_return co_await write_batch_.commit_step([this]() -> Status {
      ASSIGN_OR_RETURN(const Collection* collection, find_collection());
      CollectionRecord record = collection->record;
      record.set_has_current_keys(true);
      stage_collection(write_batch_, incarnation_, record);
      return {};
    });
  }

 private:
  Result<const Collection*> find_collection() const {
    return resolve_collection(context_.catalog, incarnation_);
  }

  // Each change may be repeated. One log entry moves the document, so a backup finds it once.
  Task<Status> convert_document(const AffectedDocument& entry) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CO_ASSIGN_OR_RETURN(std::string key, collection->schema->pattern.extract_document_key(
                                             DocumentView(*entry.document)));
    if (!collection->owned.contains(entry.key)) {
      // An orphan must stay within its range, which the cleaner removes.
      key = entry.key;
    } else if (!collection->owned.contains(key)) {
      const Status sent = co_await send_document(entry, key);
      if (sent.ok() || sent.error().code != ErrorCode::illegal_operation) co_return sent;
      WAYBILL_LOG(context_.runtime, error, "key_not_converted", "key=0x{}: {}", to_hex(entry.key),
                  sent.error().message);
      key = entry.key;
    }
    if (key == entry.key) {
      co_return co_await change_entries({key, entry.former_document, entry.document});
    }
    CO_RETURN_IF_ERROR(co_await change_entries({entry.key, entry.former_document, nullptr}));
    const WriteBatch::Step move = [&] { return stage_move(entry, key); };
    co_return co_await write_batch_.run_step(move, replication::Urgency::batched);
  }

  Task<Status> send_document(const AffectedDocument& entry, std::string new_key) {
    CO_RETURN_IF_ERROR(co_await peers_.send_document(std::move(new_key), entry.document));
    const WriteBatch::Step remove = [&]() -> Status {
      ASSIGN_OR_RETURN(const Collection* collection, find_collection());
      return document_writer_.stage_change(
          write_batch_, *collection, {entry.key, entry.former_document, nullptr},
          {.is_checked = false, .put_kind = MutationKind::put_uncached});
    };
    co_return co_await write_batch_.commit_step(remove);
  }

  Status stage_move(const AffectedDocument& entry, std::string_view new_key) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    RETURN_IF_ERROR(document_writer_.stage_change(
        write_batch_, *collection, {new_key, nullptr, entry.document},
        {.is_checked = false, .put_kind = MutationKind::put_uncached}));
    write_batch_.remove(collection->schema->make_document_key(entry.key));
    return {};
  }

  Task<Status> change_entries(DocumentChange change) {
    const WriteBatch::Step step = [&]() -> Status {
      ASSIGN_OR_RETURN(const Collection* collection, find_collection());
      return document_writer_.stage_change(write_batch_, *collection, change,
                                           {.is_checked = false, .put_kind = std::nullopt});
    };
    co_return co_await write_batch_.run_step(step, replication::Urgency::batched);
  }

  LogContext& context_;
  DocumentWriter& document_writer_;
  ConversionPeers& peers_;
  IncarnationId incarnation_;
  WriteBatch write_batch_;
};

}  // namespace

Status check_keys_converted(const Catalog& catalog) {
  if (!find_unconverted_collection(catalog)) return {};
  return make_error(ErrorCode::unavailable, "the shard is converting the keys of format 1");
}

KeyConverter::KeyConverter(LogContext& context, DocumentWriter& document_writer,
                           rpc::Server& server, rpc::Client& client)
    : context_(context), document_writer_(document_writer), client_(client) {
  server.register_handler(messages::shard_methods::adopt_document,
                          [this](auto&& request) { return adopt_document(request); });
  server.register_handler(messages::shard_methods::check_conversion,
                          [this](auto&& request) { return check_conversion(request); });
}

// Every shard takes the incarnations in the same order, so their waits for each other form no
// cycle.
Task<> KeyConverter::convert_collections() {
  while (const std::optional<IncarnationId> incarnation =
             find_unconverted_collection(context_.catalog)) {
    WAYBILL_LOG(context_.runtime, info, "key_conversion_started", "incarnation={}", *incarnation);
    const Status status = co_await convert_collection(*incarnation);
    if (status.ok()) continue;
    WAYBILL_LOG(context_.runtime, warning, "key_conversion_failed", "{}",
                status.error().to_string());
    co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
}

Task<Status> KeyConverter::convert_collection(IncarnationId incarnation) {
  Catalog& catalog = context_.catalog;
  // The decision of a migration changes the bounds.
  while (catalog.get_migration().phase() != MigrationRecord::NONE &&
         IncarnationId{catalog.get_migration().incarnation()} == incarnation) {
    co_await catalog.wait_for_change();
  }
  CO_ASSIGN_OR_RETURN(const Collection* collection, resolve_collection(catalog, incarnation));
  const bool may_adopt_documents = has_crossable_bound(*collection);
  ConversionPeers peers(context_, client_, collection->schema);
  KeyConversion conversion(context_, document_writer_, peers, incarnation);
  if (!scanned_incarnations_.contains(incarnation)) {
    CO_RETURN_IF_ERROR(co_await conversion.convert_documents());
    scanned_incarnations_.insert(incarnation);
  }
  if (may_adopt_documents) CO_RETURN_IF_ERROR(co_await peers.wait_for_owners());
  co_return co_await conversion.commit_completion();
}

Task<Result<messages::Acknowledgement>> KeyConverter::adopt_document(
    const messages::AdoptDocumentRequest& request) {
  const storage::Value document = storage::make_value(request.document());
  std::string key;
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const Collection* collection,
                     resolve_collection(context_.catalog, IncarnationId{request.incarnation()}));
    const Schema& schema = *collection->schema;
    if (collection->record.has_current_keys()) {
      return make_error(ErrorCode::illegal_operation, "the owner of the new key already serves {}",
                        schema.name);
    }
    for (const messages::SessionMark& source : request.marks()) {
      const HighWaterMark mark = make_inherited_mark(source, context_.catalog.get_logged_time_ms());
      RETURN_IF_ERROR(write_batch.defer_missing(stage_merged_mark(
          write_batch, make_high_water_mark_key(schema.incarnation, source.session()),
          seal_mark(mark, HighWaterMark::EXPIRED))));
    }
    if (document->empty()) return {};
    ASSIGN_OR_RETURN(key, schema.pattern.extract_document_key(DocumentView(*document)));
    if (!collection->owned.contains(key)) {
      return make_error(ErrorCode::shard_behind, "the shard does not own key=0x{}", to_hex(key));
    }
    return document_writer_.stage_change(
        write_batch, *collection, {key, nullptr, document},
        {.is_checked = false, .put_kind = MutationKind::put_uncached});
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  co_return messages::Acknowledgement();
}

Task<Result<messages::CheckConversionReply>> KeyConverter::check_conversion(
    const messages::CheckConversionRequest& request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  const IncarnationId incarnation{request.incarnation()};
  const Collection* collection = context_.catalog.find_collection(incarnation);
  messages::CheckConversionReply reply;
  reply.set_has_sent_documents(collection == nullptr || collection->record.has_current_keys() ||
                               scanned_incarnations_.contains(incarnation));
  co_return reply;
}

}  // namespace waybill::shard
