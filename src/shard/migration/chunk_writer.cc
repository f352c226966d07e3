#include "shard/migration/chunk_writer.h"

#include <algorithm>

#include "shard/sessions/session_records.h"

namespace waybill::shard {

ChunkWriter::ChunkWriter(DocumentWriter& writer, messages::FetchChunkReply& chunk)
    : writer_(writer), donor_time_ms_(chunk.logged_time_ms()) {
  items_.reserve(chunk.keys_size());
  for (int index = 0; index < chunk.keys_size(); ++index) {
    std::string& value = *chunk.mutable_values(index);
    items_.push_back({std::move(*chunk.mutable_keys(index)),
                      value.empty() ? nullptr : storage::make_value(std::move(value))});
  }
  next_item_ = items_.begin();
}

std::vector<LoadItem> ChunkWriter::extract_documents(std::string_view document_prefix) {
  const auto extracted = std::ranges::stable_partition(items_, [&](const Item& item) {
    return !item.document || !item.key.starts_with(document_prefix);
  });
  std::vector<LoadItem> documents(std::make_move_iterator(extracted.begin()),
                                  std::make_move_iterator(extracted.end()));
  items_.erase(extracted.begin(), extracted.end());
  next_item_ = items_.begin();
  return documents;
}

Status ChunkWriter::stage_items(WriteBatch& write_batch, const Collection& collection) {
  const auto stage_next = [&](const Item& item) {
    return stage_item(write_batch, collection, item);
  };
  ASSIGN_OR_RETURN(next_item_, write_batch.stage_slice(next_item_, items_.cend(), stage_next));
  return {};
}

Status ChunkWriter::stage_item(WriteBatch& write_batch, const Collection& collection,
                               const Item& item) const {
  const Schema& schema = *collection.schema;
  if (item.key.starts_with(schema.document_prefix))
    return stage_document(write_batch, collection, item);
  if (item.document && item.key.starts_with(high_water_mark_tag))
    return stage_mark(write_batch, item);
  if (item.document && item.key.starts_with(record_tag)) return stage_record(write_batch, item);
  return make_error(ErrorCode::protocol_error, "the donor sent the key 0x{}, which is not in {}",
                    to_hex(item.key), schema.name);
}

Status ChunkWriter::stage_mark(WriteBatch& write_batch, const Item& item) const {
  ASSIGN_OR_RETURN(HighWaterMark mark, parse_record<HighWaterMark>(*item.document));
  const LogContext& context = write_batch.get_context();
  // This shard's logged time can be one sweep further behind the present than the donor's.
  const std::int64_t age_ms =
      std::max<std::int64_t>(0, donor_time_ms_ - mark.logged_time_ms() -
                                    to_milliseconds(context.options.session_sweep_interval));
  mark.set_logged_time_ms(context.catalog.get_logged_time_ms() - age_ms);
  return stage_merged_mark(write_batch, item.key, std::move(mark));
}

Status ChunkWriter::stage_record(WriteBatch& write_batch, const Item& item) {
  ASSIGN_OR_RETURN(const RetryRecord record, parse_record<RetryRecord>(*item.document));
  ASSIGN_OR_RETURN(const std::optional<HighWaterMark> mark,
                   read_high_water_mark(write_batch, get_high_water_mark_key(item.key)));
  if (!is_record_current(record, mark)) return {};
  WAYBILL_PROBE(write_batch.get_context().runtime, "shard_retry_record_migrated");
  write_batch.put(item.key, item.document, MutationKind::put_uncached);
  return {};
}

Status ChunkWriter::stage_document(WriteBatch& write_batch, const Collection& collection,
                                   const Item& item) const {
  const Schema& schema = *collection.schema;
  DocumentChange change{.key = std::string_view(item.key).substr(schema.document_prefix.size()),
                        .new_document = item.document};
  // Only index entries depend on the replaced document.
  if (!schema.indexes.get_indexes().empty()) {
    ASSIGN_OR_RETURN(change.old_document, write_batch.read(item.key));
  }
  return writer_.stage_change(write_batch, collection, std::move(change), make_migration_rules());
}

}  // namespace waybill::shard
