#include "shard/write/unique_check.h"

#include <algorithm>

#include "runtime/executor.h"
#include "shard/index/index_entry.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// Entries read under one unique key: its holder, and those of ranges in transit.
constexpr std::size_t max_unique_entries = 16;
// The loop does not compare a larger run with the write's keys. The search is repeated instead.
constexpr std::size_t max_watched_run_entry_count = 32'768;

storage::KeyRange make_key_range(std::string_view prefix, std::string_view index_key) {
  return make_interval_range(prefix, document::make_prefix_interval(index_key));
}

bool is_foreign_entry(const IndexEntry& entry, std::string_view key, const IntervalSet& owned) {
  return entry.document_key != key && owned.contains(entry.document_key);
}

}  // namespace

Status check_unique_keys(WriteBatch& write_batch, const Schema& schema, const IntervalSet& owned,
                         const DocumentChange& change, const ChangePlan& plan) {
  // A range that is not loaded does not end the loops, so that one load serves all keys.
  Status status;
  for (const auto& [index, keys] : plan.unique_keys) {
    const std::string prefix = schema.make_index_prefix(index->get_id());
    for (const std::string& index_key : keys) {
      const Result<WriteBatch::RangeContent> content =
          write_batch.read_range(make_key_range(prefix, index_key), max_unique_entries);
      if (!content.ok()) status = content.error();
      if (!status.ok()) continue;
      for (const auto& [key, value] : content->entries) {
        const IndexEntry entry =
            parse_index_entry(std::string_view(key).substr(prefix.size()), *value);
        if (!is_foreign_entry(entry, change.key, owned)) continue;
        return index->describe_duplicate(schema.name, index_key,
                                         DocumentView(*change.new_document));
      }
    }
  }
  return status;
}

struct BackgroundUniqueCheck::Search {
  struct Conflict {
    std::string storage_key;
    Status description;
  };

  Result<Conflict> find_conflict(const storage::Snapshot& snapshot,
                                 const CancellationFlag& is_cancelled) const {
    Conflict conflict;
    for (const auto& [index, index_keys] : keys) {
      const std::string prefix = schema->make_index_prefix(index->get_id());
      const storage::Visitor visit = [&](std::string_view storage_key, std::string_view value) {
        const IndexEntry entry = parse_index_entry(storage_key.substr(prefix.size()), value);
        if (!is_foreign_entry(entry, key, owned)) return true;
        conflict = {std::string(storage_key), describe_duplicate(*index, entry)};
        return false;
      };
      for (const std::string& index_key : index_keys) {
        RETURN_IF_ERROR(snapshot.visit_range(make_key_range(prefix, index_key),
                                             storage::Direction::ascending, visit));
        if (!conflict.description.ok() || is_cancelled) return conflict;
      }
    }
    return conflict;
  }

  Error describe_duplicate(const Index& index, const IndexEntry& entry) const {
    return index.describe_duplicate(schema->name, entry.index_key, DocumentView(*document));
  }

  std::shared_ptr<const Schema> schema;
  IntervalSet owned;
  std::string key;
  storage::Value document;
  std::vector<ChangePlan::UniqueKeys> keys;
};

Task<Status> BackgroundUniqueCheck::search_snapshot(LogContext& context,
                                                    std::shared_ptr<const Schema> schema,
                                                    IntervalSet owned, const DocumentChange& change,
                                                    std::vector<ChangePlan::UniqueKeys> keys) {
  WAYBILL_PROBE(context.runtime, "shard_unique_keys_checked_in_background");
  for (const ChangePlan::UniqueKeys& unique : keys) {
    watches_.emplace_back(
        context.overlay,
        storage::make_prefix_range(schema->make_index_prefix(unique.index->get_id())),
        max_watched_run_entry_count);
  }
  search_ =
      std::make_shared<const Search>(std::move(schema), std::move(owned), std::string(change.key),
                                     change.new_document, std::move(keys));
  const storage::Snapshot snapshot = context.store.get_snapshot();
  Result<Search::Conflict> conflict = co_await run_in_background(
      context.runtime, ThreadPool::scan,
      [search = search_, snapshot](const CancellationFlag& is_cancelled) {
        return search->find_conflict(snapshot, is_cancelled);
      });
  if (!conflict.ok()) {
    context.store.report_read_error(snapshot, conflict.error());
    co_return std::move(conflict).error();
  }
  conflict_key_ = std::move(conflict->storage_key);
  conflict_ = std::move(conflict->description);
  co_return Status();
}

Result<bool> BackgroundUniqueCheck::check_latest_state() const {
  if (!search_) return true;
  auto unique = search_->keys.begin();
  for (const Overlay::Watch& watch : watches_) {
    if (!watch.is_complete()) return false;
    const std::size_t prefix_size = search_->schema->make_index_prefix(0).size();
    for (const auto& [key, value] : watch.get_changes()) {
      if (!value && key == conflict_key_) return false;
      if (!value) continue;
      const IndexEntry entry = parse_index_entry(std::string_view(key).substr(prefix_size), *value);
      if (is_foreign_entry(entry, search_->key, search_->owned) &&
          std::ranges::binary_search(unique->keys, entry.index_key, std::less<>())) {
        return search_->describe_duplicate(*unique->index, entry);
      }
    }
    ++unique;
  }
  RETURN_IF_ERROR(Status(conflict_));
  return true;
}

}  // namespace waybill::shard
