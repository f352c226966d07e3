#include "shard/execution/moved_documents.h"

#include <algorithm>

#include "shard/execution/document_cursor.h"
#include "shard/state/change_record.h"

namespace waybill::shard {
namespace {

// Of the document keys in a position, which each request and each reply of the scan holds.
constexpr std::size_t max_position_bytes = mebibyte;
constexpr std::size_t max_change_bytes = 32 * mebibyte;
constexpr std::size_t change_overhead_bytes = 128;
constexpr std::uint32_t log_read_bytes = 256 * kibibyte;

messages::ChangesRequest make_changes_request(const replication::Replica& replica,
                                              const DocumentCursor& cursor,
                                              const messages::ScanPosition& position) {
  messages::ChangesRequest request;
  request.set_scope(cursor.get_schema()->make_index_prefix(cursor.get_plan().index->get_id()));
  request.set_after_time(position.log_time());
  request.set_max_bytes(log_read_bytes);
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

void MovedDocuments::fill_position(messages::ScanPosition& position) const {
  std::size_t byte_count = 0;
  for (const std::string& key : unvisited_keys_) {
    byte_count += key.size();
    if (byte_count > max_position_bytes) break;
    position.add_unvisited_keys(key);
  }
  byte_count = 0;
  for (const std::string& key : visited_keys_) {
    byte_count += key.size();
    if (byte_count > max_position_bytes) break;
    position.add_visited_keys(key);
  }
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

Task<IndexChanges> read_index_changes(Runtime& runtime, replication::Replica& replica,
                                      const DocumentCursor& cursor,
                                      const messages::ScanPosition& position, HybridTime end_time,
                                      MonotonicTime deadline) {
  messages::ChangesRequest request = make_changes_request(replica, cursor, position);
  IndexChanges changes;
  std::size_t byte_count = 0;
  while (byte_count <= max_change_bytes && runtime.get_monotonic_time() < deadline) {
    const Result<messages::ChangesReply> reply =
        co_await messages::read_changes({runtime, replica, request}, decode_entry_changes);
    if (!reply.ok()) break;
    for (const messages::Change& change : reply->changes()) {
      if (HybridTime{change.time()} > end_time) break;
      if (!cursor.covers_entry(change.document_key(), change.document())) continue;
      changes[change.document_key()].try_emplace(change.document(),
                                                 change.kind() == messages::Change::DELETE);
      byte_count += 2 * change.document().size() + change_overhead_bytes;
      co_await yield_if_needed(runtime);
    }
    if (!reply->is_truncated() || HybridTime{reply->complete_time()} >= end_time) co_return changes;
    messages::ChangeCursor{reply->next_index(), reply->last_entry_time()}.fill_request(request);
  }
  WAYBILL_LOG(runtime, warning, "index_scan_lost_changes",
              "a scan of {} continues without the updates since its last batch, and can miss or "
              "repeat documents whose indexed fields changed",
              cursor.get_schema()->name);
  co_return IndexChanges();
}

}  // namespace waybill::shard
