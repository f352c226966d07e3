#include "shard/execution/match_batch.h"

namespace waybill::shard {

Task<Status> MatchBatch::read_batch(ShardContext& context, DocumentCursor& cursor,
                                    std::size_t max_matches, MonotonicTime deadline) {
  scanned_matches_.clear();
  watch_.emplace(context.overlay, cursor.get_document_range());
  std::size_t match_count = 0;
  const DocumentCursor::Visitor collect = [&](std::string_view key, std::string_view document) {
    if (!consume_ || !consume_(key, document)) {
      scanned_matches_.emplace_hint(scanned_matches_.end(), key,
                                    storage::make_value(std::string(document)));
    }
    return ++match_count < max_matches;
  };
  filter_status_ = co_await cursor.read_batch(context, collect, deadline);
  if (!filter_status_.ok() && is_internal_code(filter_status_.error().code))
    co_return filter_status_;
  cursor_ = &cursor;
  co_return Status();
}

Result<MatchBatch::Matches> MatchBatch::get_latest_matches() const {
  RETURN_IF_ERROR(Status(filter_status_));
  Matches matches = scanned_matches_;
  const std::size_t prefix_size = cursor_->get_schema()->document_prefix.size();
  for (const auto& [storage_key, document] : watch_->get_changes()) {
    std::string key = storage_key.substr(prefix_size);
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
