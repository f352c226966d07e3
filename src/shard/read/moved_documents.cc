#include "shard/read/moved_documents.h"

#include <algorithm>

#include "messages/scan_changes.h"
#include "shard/read/document_cursor.h"
#include "shard/state/change_record.h"

namespace waybill::shard {
namespace {

// Of the document keys in a position, which each request and each reply of the scan holds.
constexpr std::size_t max_position_bytes = 4 * mebibyte;

messages::ChangesRequest make_changes_request(const replication::Replica& replica,
                                              const messages::ScanPosition& position) {
  messages::ChangesRequest request = messages::make_entry_changes_request(position);
  request.set_allows_follower(true);
  if (position.replica_set_id() == replica.get_replica_set().id()) {
    messages::ChangeCursor{position.log_index() + 1, position.log_time()}.fill_request(request);
  }
  return request;
}

}  // namespace

MovedDocuments::MovedDocuments(const messages::ScanPosition& position)
    : visited_keys_(position.visited_keys().begin(), position.visited_keys().end()),
      unvisited_keys_(position.unvisited_keys().begin(), position.unvisited_keys().end()) {}

Status MovedDocuments::fill_position(messages::ScanPosition& position) const {
  position.mutable_unvisited_keys()->Assign(unvisited_keys_.begin(), unvisited_keys_.end());
  position.mutable_visited_keys()->Assign(visited_keys_.begin(), visited_keys_.end());
  if (position.ByteSizeLong() - position.key().size() <= max_position_bytes) return {};
  return messages::make_lost_changes_error(
      fmt::format("the keys of the documents that have crossed its position exceed {} bytes",
                  max_position_bytes));
}

std::optional<std::string> MovedDocuments::take_unvisited_key() {
  if (unvisited_keys_.empty()) return std::nullopt;
  return std::move(unvisited_keys_.extract(unvisited_keys_.begin()).value());
}

Status MovedDocuments::apply_changes(const DocumentCursor& cursor,
                                     const storage::Snapshot& snapshot, const std::string& key,
                                     const EntryChanges& changes) {
  const auto is_passed = [&](const std::string& entry) { return cursor.has_passed_entry(entry); };
  const bool is_listed_visited = visited_keys_.erase(key) > 0;
  const bool is_listed_unvisited = unvisited_keys_.erase(key) > 0;
  if (!is_listed_visited && !is_listed_unvisited &&
      std::ranges::none_of(changes, is_passed, &EntryChanges::value_type::first)) {
    return {};
  }
  ASSIGN_OR_RETURN(const storage::Value document,
                   snapshot.get(cursor.get_schema()->make_document_key(key)));
  if (!document) return {};
  ASSIGN_OR_RETURN(const std::vector<std::string> entries, cursor.list_entries(key, *document));
  std::vector<std::string> old_entries = entries;
  std::erase_if(old_entries, [&](const std::string& entry) { return changes.contains(entry); });
  for (const auto& [entry, has_existed] : changes) {
    if (has_existed) old_entries.push_back(entry);
  }
  // Without an entry, the document does not match throughout the scan.
  if (entries.empty() || old_entries.empty()) return {};
  const bool is_visited =
      is_listed_visited || (!is_listed_unvisited && std::ranges::any_of(old_entries, is_passed));
  if (is_visited != std::ranges::any_of(entries, is_passed)) {
    (is_visited ? visited_keys_ : unvisited_keys_).insert(key);
  }
  return {};
}

Task<Result<IndexChanges>> read_index_changes(Runtime& runtime, replication::Replica& replica,
                                              const DocumentCursor& cursor,
                                              const messages::ScanPosition& position,
                                              HybridTime end_time,
                                              std::function<void()> record_progress) {
  IndexChanges changes;
  std::size_t byte_count = 0;
  const auto add_change = [&](const std::string& key, const std::string& entry, bool is_removal) {
    if (!cursor.covers_entry(key, entry) || !changes[key].try_emplace(entry, is_removal).second)
      return Status();
    return messages::count_entry_change(entry, byte_count);
  };
  // These precede every change of this log that they do not include.
  for (const messages::EntryChange& change : position.entry_changes()) {
    CO_RETURN_IF_ERROR(add_change(change.document_key(), change.entry(), change.is_removal()));
    co_await yield_if_needed(runtime);
  }
  messages::ChangesRequest request = make_changes_request(replica, position);
  while (true) {
    const Result<messages::ChangesReply> reply =
        co_await messages::read_changes({runtime, replica, request}, decode_entry_changes);
    // With allows_follower, follower_lagging means that the log has been trimmed.
    if (!reply.ok() && (reply.error().code == ErrorCode::follower_lagging ||
                        reply.error().code == ErrorCode::change_stream_history_lost)) {
      co_return messages::make_lost_changes_error(reply.error().message);
    }
    if (!reply.ok()) co_return reply.error();
    for (const messages::Change& change : reply->changes()) {
      if (HybridTime{change.time()} > end_time) break;
      CO_RETURN_IF_ERROR(add_change(change.document_key(), change.document(),
                                    change.kind() == messages::Change::DELETE));
      co_await yield_if_needed(runtime);
    }
    if (!reply->is_truncated() || HybridTime{reply->complete_time()} >= end_time) co_return changes;
    messages::ChangeCursor{reply->next_index(), reply->last_entry_time()}.fill_request(request);
    record_progress();
  }
}

}  // namespace waybill::shard
