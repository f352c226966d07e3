#include "shard/migration/migration_source.h"

namespace waybill::shard {
namespace {

// take_changes relies on this order.
static_assert(high_water_mark_tag < record_tag);

std::size_t get_change_bytes(std::string_view key, const storage::Value& value) {
  return key.size() + (value ? value->size() : 0);
}

}  // namespace

MigrationSource::MigrationSource(ShardContext& context, const Collection& collection,
                                 KeyInterval interval)
    : context_(context),
      key_version_(collection.schema->key_version),
      interval_(std::move(interval)),
      marks_(make_incarnation_range(high_water_mark_tag, collection.schema->incarnation)),
      records_(make_incarnation_range(record_tag, collection.schema->incarnation)),
      documents_(make_interval_range(collection.schema->document_prefix, interval_)),
      reader_(context, {marks_, records_, documents_}) {}

bool MigrationSource::is_transferred(std::string_view key, const std::string* value) const {
  if (documents_.contains(key)) return true;
  // Each shard expires its own marks and records.
  if (value == nullptr) return false;
  if (marks_.contains(key)) return true;
  if (!records_.contains(key)) return false;
  const Result<RetryRecord> record = parse_record<RetryRecord>(*value);
  if (!record.ok() || record->key_version() != key_version_) return true;
  return interval_.overlaps(decode_interval(record->interval()));
}

void MigrationSource::collect_changes(std::span<const Mutation> mutations) {
  if (!is_collecting_) return;
  for (const Mutation& mutation : mutations) {
    if (mutation.kind == MutationKind::remove_range) continue;
    if (!is_transferred(mutation.key, mutation.value.get())) continue;
    const auto [change, is_new] = changes_.try_emplace(mutation.key);
    if (!is_new) change_bytes_ -= get_change_bytes(change->first, change->second);
    change->second = mutation.value;
    change_bytes_ += get_change_bytes(change->first, change->second);
  }
  if (change_bytes_ > context_.options.max_migration_backlog_bytes) {
    WAYBILL_PROBE(context_.runtime, "shard_migration_backlog_overflowed");
    has_overflowed_ = true;
    is_collecting_ = false;
    changes_.clear();
  }
}

Task<Status> MigrationSource::copy_entries(std::size_t max_bytes,
                                           messages::FetchChunkReply& chunk) {
  CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries,
                      co_await reader_.take_entries(max_bytes));
  for (auto& [key, value] : entries) {
    if (!is_transferred(key, &value)) continue;
    messages::TransferredItem& item = *chunk.add_items();
    item.set_key(std::move(key));
    item.set_value(std::move(value));
  }
  co_return Status();
}

void MigrationSource::take_changes(std::size_t max_bytes, messages::FetchChunkReply& chunk) {
  std::size_t chunk_bytes = 0;
  while (!changes_.empty() && chunk_bytes < max_bytes &&
         std::cmp_less(chunk.items_size(), context_.options.migration_chunk_items)) {
    auto change = changes_.extract(changes_.begin());
    chunk_bytes += get_change_bytes(change.key(), change.mapped());
    messages::TransferredItem& item = *chunk.add_items();
    item.set_key(std::move(change.key()));
    item.set_is_removed(!change.mapped());
    if (change.mapped()) item.set_value(*change.mapped());
  }
  change_bytes_ -= chunk_bytes;
  chunk.set_holds_changes(true);
  chunk.set_is_caught_up(changes_.empty());
}

Task<Result<messages::FetchChunkReply>> MigrationSource::take_chunk(std::size_t max_bytes) {
  max_bytes = std::max<std::size_t>(max_bytes, 1);
  messages::FetchChunkReply chunk;
  if (reader_.is_complete()) {
    take_changes(max_bytes, chunk);
  } else {
    CO_RETURN_IF_ERROR(co_await copy_entries(max_bytes, chunk));
  }
  chunk.set_backlog_bytes(change_bytes_);
  co_return chunk;
}

}  // namespace waybill::shard
