#include "shard/write/match_batch.h"

#include "query/work_budget.h"

namespace waybill::shard {

Task<Status> MatchBatch::read_batch(LogContext& context, DocumentCursor& cursor,
                                    std::size_t max_matches) {
  memory_.emplace(context.runtime, ScanMemory::Purpose::write);
  return begin_batch(context, cursor, max_matches);
}

Task<Result<bool>> MatchBatch::try_read_batch(LogContext& context, DocumentCursor& cursor,
                                              std::size_t max_matches) {
  if (!std::exchange(has_waited_, false))
    memory_.emplace(context.runtime, ScanMemory::Purpose::write);
  if (memory_->try_begin_batch(/*is_long=*/false)) {
    std::string position = cursor.get_position();
    CO_RETURN_IF_ERROR(co_await begin_batch(context, cursor, max_matches));
    if (!memory_->is_refused()) co_return true;
    cursor.set_position(std::move(position));
  }
  // The watch would keep every document that other requests write meanwhile.
  watch_.reset();
  scanned_matches_.clear();
  co_await memory_->wait_for_charge();
  has_waited_ = true;
  co_return false;
}

Task<Status> MatchBatch::begin_batch(LogContext& context, DocumentCursor& cursor,
                                     std::size_t max_matches) {
  scanned_matches_.clear();
  cursor_ = &cursor;
  watch_.emplace(context.overlay, cursor.get_document_range());
  if (scope_ == Scope::last_batch) cursor.begin_batch();
  filter_status_ = co_await collect_matches(context, max_matches);
  if (!filter_status_.ok() && is_internal_code(filter_status_.error().code))
    co_return filter_status_;
  co_return Status();
}

Task<Status> MatchBatch::extend_batch(LogContext& context, std::size_t max_matches) {
  CO_RETURN_IF_ERROR(Status(filter_status_));
  co_return co_await collect_matches(context, max_matches);
}

Task<Status> MatchBatch::collect_matches(LogContext& context, std::size_t max_matches) {
  struct Collector {
    bool add_match(std::string_view key, std::string_view document) {
      if (consume && consume(key, document)) return true;
      matches.emplace_hint(matches.end(), key, storage::make_value(std::string(document)));
      remaining_bytes -= std::min(remaining_bytes, document.size());
      return --remaining_count > 0 && remaining_bytes > 0;
    }

    Consumer consume;
    Matches matches;
    std::size_t remaining_count;
    std::size_t remaining_bytes;
  };
  const auto collector = std::make_shared<Collector>(consume_, std::move(scanned_matches_),
                                                     max_matches, context.options.scan_batch_bytes);
  Status status = co_await cursor_->read_batch(
      context, *memory_, std::bind_front(&Collector::add_match, collector.get()), collector);
  scanned_matches_ = std::move(collector->matches);
  // A map's node, and the allocations of a key and a shared string.
  constexpr std::size_t match_overhead_bytes = 160;
  std::size_t byte_count = 0;
  for (const auto& [key, document] : scanned_matches_)
    byte_count += key.size() + document->size() + match_overhead_bytes;
  memory_->retain_bytes(byte_count);
  co_return status;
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
  ASSIGN_OR_RETURN(Matches candidates, find_candidates(min_key));
  const auto match_document = [&](const std::string& /*key*/, const storage::Value& value) {
    return cursor_->get_matcher().matches(document::DocumentView(*value));
  };
  return filter_changes(std::move(candidates), match_document);
}

Result<MatchBatch::Matches> MatchBatch::get_latest_matches(std::string_view min_key,
                                                           Filter filter) const {
  ASSIGN_OR_RETURN(Matches candidates, find_candidates(min_key));
  const query::WorkBudget budget(max_filter_duration);
  return filter_changes(std::move(candidates), filter);
}

Result<MatchBatch::Matches> MatchBatch::filter_changes(Matches candidates, Filter filter) const {
  const std::size_t prefix_size = cursor_->get_schema()->document_prefix.size();
  for (const auto& [storage_key, document] : watch_->get_changes()) {
    const auto candidate = candidates.find(std::string_view(storage_key).substr(prefix_size));
    if (candidate == candidates.end()) continue;
    ASSIGN_OR_RETURN(const bool is_match, filter(candidate->first, document));
    if (!is_match) candidates.erase(candidate);
  }
  return candidates;
}

Result<MatchBatch::Matches> MatchBatch::find_candidates(std::string_view min_key) const {
  RETURN_IF_ERROR(Status(filter_status_));
  Matches matches(scanned_matches_.lower_bound(min_key), scanned_matches_.end());
  const std::size_t prefix_size = cursor_->get_schema()->document_prefix.size();
  for (const auto& [storage_key, document] : watch_->get_changes()) {
    std::string key = storage_key.substr(prefix_size);
    if (key < min_key) continue;
    matches.erase(key);
    if (!document) continue;
    ASSIGN_OR_RETURN(const bool is_in_batch, cursor_->is_in_last_batch(key, *document));
    if (is_in_batch) matches.emplace(std::move(key), document);
  }
  return matches;
}

bool MatchBatch::is_changed(std::string_view key) const {
  const Overlay::Changes& changes = watch_->get_changes();
  return !changes.empty() && changes.contains(cursor_->get_schema()->make_document_key(key));
}

}  // namespace waybill::shard
