#include "shard/migration/chunk_writer.h"

#include "shard/execution/document_writer.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {
namespace {

using messages::TransferredItem;

// Only changes replace documents, and only index entries depend on the replaced ones.
bool needs_old_documents(const Schema& schema, const messages::FetchChunkReply& chunk) {
  return chunk.holds_changes() && !schema.indexes.get_indexes().empty();
}

// Reads every key that staging will read, so that it cannot stop halfway.
Status read_inputs(Transaction& transaction, const Schema& schema,
                   const messages::FetchChunkReply& chunk) {
  std::vector<std::string> keys;
  for (const TransferredItem& item : chunk.items()) {
    if (item.key().starts_with(record_tag)) {
      keys.push_back(get_mark_key_of_record(item.key()));
    } else if (item.key().starts_with(mark_tag) || needs_old_documents(schema, chunk)) {
      keys.push_back(item.key());
    }
  }
  for (const std::string& key : keys) {
    Result<storage::Value> value = transaction.read(key);
    if (value.ok()) continue;
    for (std::string& requested : keys) transaction.request_key(std::move(requested));
    return std::move(value).error();
  }
  return {};
}

Status stage_mark(Transaction& transaction, const TransferredItem& item,
                  std::int64_t donor_time_ms) {
  ASSIGN_OR_RETURN(MarkRecord mark, parse_record<MarkRecord>(item.value()));
  const std::int64_t age_ms = donor_time_ms - mark.logged_time_ms();
  mark.set_logged_time_ms(transaction.get_context().catalog.get_logged_time_ms() - age_ms);
  return stage_merged_mark(transaction, item.key(), std::move(mark));
}

Status stage_record(Transaction& transaction, const TransferredItem& item) {
  ASSIGN_OR_RETURN(const RetryRecord record, parse_record<RetryRecord>(item.value()));
  ASSIGN_OR_RETURN(const std::optional<MarkRecord> mark,
                   read_mark(transaction, get_mark_key_of_record(item.key())));
  if (is_record_current(record, mark))
    transaction.put(item.key(), item.value(), MutationKind::put_uncached);
  return {};
}

Status stage_document(Transaction& transaction, const Schema& schema, TransferredItem& item,
                      bool needs_old_document) {
  if (!item.key().starts_with(schema.document_prefix)) {
    return make_error(ErrorCode::protocol_error, "the donor sent the key 0x{}, which is not in {}",
                      to_hex(item.key()), schema.name);
  }
  DocumentChange change{.key = std::string_view(item.key()).substr(schema.document_prefix.size())};
  if (needs_old_document) {
    ASSIGN_OR_RETURN(change.old_document, transaction.read(item.key()));
  }
  if (!item.is_removed())
    change.new_document = storage::make_value(std::move(*item.mutable_value()));
  return stage_document_copy(transaction, schema, std::move(change));
}

}  // namespace

Status stage_chunk(Transaction& transaction, const Schema& schema,
                   messages::FetchChunkReply& chunk) {
  RETURN_IF_ERROR(read_inputs(transaction, schema, chunk));
  for (TransferredItem& item : *chunk.mutable_items()) {
    if (item.key().starts_with(mark_tag)) {
      RETURN_IF_ERROR(stage_mark(transaction, item, chunk.logged_time_ms()));
    } else if (item.key().starts_with(record_tag)) {
      RETURN_IF_ERROR(stage_record(transaction, item));
    } else {
      RETURN_IF_ERROR(
          stage_document(transaction, schema, item, needs_old_documents(schema, chunk)));
    }
  }
  return {};
}

}  // namespace waybill::shard
