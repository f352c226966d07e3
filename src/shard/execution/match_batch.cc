#include "shard/execution/match_batch.h"

namespace waybill::shard {

Task<Status> MatchBatch::read_batch(ShardContext& context, DocumentCursor& cursor,
                                    std::size_t max_matches, MonotonicTime deadline) {
  scanned_matches_.clear();
  watch_.emplace(context.overlay, cursor.get_document_range());
  const DocumentCursor::Visitor collect =
      make_collector(max_matches, context.options.scan_batch_bytes);
  if (scope_ == Scope::last_batch) cursor.begin_batch();
  filter_status_ = co_await cursor.read_batch(context, collect, deadline);
  if (!filter_status_.ok() && is_internal_code(filter_status_.error().code))
    co_return filter_status_;
  cursor_ = &cursor;
  co_return Status();
}

Task<Status> MatchBatch::extend_batch(ShardContext& context, std::size_t max_matches) {
  CO_RETURN_IF_ERROR(Status(filter_status_));
  const DocumentCursor::Visitor collect =
      make_collector(max_matches, context.options.scan_batch_bytes);
  co_return co_await cursor_->read_batch(context, collect, no_deadline);
}

DocumentCursor::Visitor MatchBatch::make_collector(std::size_t max_matches, std::size_t max_bytes) {
  return [this, max_matches, max_bytes](std::string_view key, std::string_view document) mutable {
    if (consume_ && consume_(key, document)) return true;
    scanned_matches_.emplace_hint(scanned_matches_.end(), key,
                                  storage::make_value(std::string(document)));
    max_bytes -= std::min(max_bytes, document.size());
    return --max_matches > 0 && max_bytes > 0;
  };
}

bool MatchBatch::retains_less_than(std::size_t document_count, std::size_t byte_count) const {
  if (scanned_matches_.size() + watch_->get_changes().size() >= document_count) return false;
  std::size_t retained_bytes = 0;
  for (const Matches* documents : {&scanned_matches_, &watch_->get_changes()}) {
    for (const auto& [key, document] : *documents)
      retained_bytes += document ? document->size() : 0;
  }
  return retained_bytes < byte_count;
}

Result<MatchBatch::Matches> MatchBatch::get_latest_matches(std::string_view min_key) const {
  RETURN_IF_ERROR(Status(filter_status_));
  Matches matches(scanned_matches_.lower_bound(min_key), scanned_matches_.end());
  const std::size_t prefix_size = cursor_->get_schema()->document_prefix.size();
  for (const auto& [storage_key, document] : watch_->get_changes()) {
    std::string key = storage_key.substr(prefix_size);
    if (key < min_key) continue;
    matches.erase(key);
    if (!document) continue;
    ASSIGN_OR_RETURN(const bool is_match, cursor_->is_in_last_batch(key, *document));
    if (is_match) matches.emplace(std::move(key), document);
  }
  return matches;
}

bool MatchBatch::is_changed(std::string_view key) const {
  const Overlay::Changes& changes = watch_->get_changes();
  return !changes.empty() && changes.contains(cursor_->get_schema()->make_document_key(key));
}

}  // namespace waybill::shard
