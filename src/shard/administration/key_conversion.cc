#include "shard/administration/key_conversion.h"

#include "document/rounded_decimals.h"
#include "runtime/executor.h"
#include "shard/execution/document_writer.h"
#include "shard/ownership/catalog_changes.h"
#include "storage/range_reader.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

std::optional<IncarnationId> find_unconverted_collection(const Catalog& catalog) {
  for (const auto& [incarnation, collection] : catalog.get_collections()) {
    if (!collection.record.has_current_keys()) return incarnation;
  }
  return std::nullopt;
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
  KeyConversion(LogContext& context, DocumentWriter& document_writer, IncarnationId incarnation)
      : context_(context),
        document_writer_(document_writer),
        incarnation_(incarnation),
        write_batch_(context) {}

  Task<Status> run() {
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
    const Collection* collection = context_.catalog.find_collection(incarnation_);
    if (collection != nullptr) return collection;
    return make_error(ErrorCode::namespace_not_found, "incarnation {} was dropped", incarnation_);
  }

  // Each change may be repeated. One log entry moves the document, so a backup finds it once.
  Task<Status> convert_document(const AffectedDocument& entry) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CO_ASSIGN_OR_RETURN(std::string key, collection->schema->pattern.extract_document_key(
                                             DocumentView(*entry.document)));
    if (collection->owned.contains(key) != collection->owned.contains(entry.key)) {
      WAYBILL_LOG(context_.runtime, error, "key_not_converted",
                  "collection={} key=0x{}: its new key is in another shard's range",
                  collection->schema->name, to_hex(entry.key));
      key = entry.key;
    }
    if (key == entry.key) {
      co_return co_await change_entries({key, entry.former_document, entry.document});
    }
    CO_RETURN_IF_ERROR(co_await change_entries({entry.key, entry.former_document, nullptr}));
    const WriteBatch::Step move = [&] { return stage_move(entry, key); };
    co_return co_await write_batch_.run_step(move, replication::Urgency::batched);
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
  IncarnationId incarnation_;
  WriteBatch write_batch_;
};

}  // namespace

Status check_keys_converted(const Catalog& catalog) {
  if (!find_unconverted_collection(catalog)) return {};
  return make_error(ErrorCode::unavailable, "the shard is converting the keys of format 1");
}

Task<> convert_format_1_keys(LogContext& context, DocumentWriter& document_writer) {
  while (const std::optional<IncarnationId> incarnation =
             find_unconverted_collection(context.catalog)) {
    WAYBILL_LOG(context.runtime, info, "key_conversion_started", "incarnation={}", *incarnation);
    KeyConversion conversion(context, document_writer, *incarnation);
    const Status status = co_await conversion.run();
    if (status.ok()) continue;
    WAYBILL_LOG(context.runtime, warning, "key_conversion_failed", "{}",
                status.error().to_string());
    co_await sleep_for(context.runtime, context.options.retry_delay);
  }
}

}  // namespace waybill::shard
