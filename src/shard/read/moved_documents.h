#pragma once

// Between two batches of an index scan, an update can move a document's entries across the scan's
// position. A batch that does not read its predecessor's snapshot (scan_snapshots.h) finds those
// updates in the log, so that it visits the document exactly once. The state travels in
// messages::ScanPosition, so any member can continue the scan. See
// journal/bugs/index_scan_moved_documents.md.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <string>

#include "messages/shard.pb.h"
#include "replication/replica.h"
#include "shard/ownership/schema.h"
#include "storage/store/snapshot.h"

namespace waybill::shard {

class DocumentCursor;

// The exceptions to the rule that a document has been visited if the scan has passed its first
// entry.
class MovedDocuments {
 public:
  MovedDocuments() = default;
  explicit MovedDocuments(const messages::ScanPosition& position);

  // Fails if the keys exceed a bound on the size of a position.
  Status fill_position(messages::ScanPosition& position) const;

  // Call it at a document's first entry. Returns true, once, if the scan must skip that document.
  bool take_visited_key(std::string_view key) {
    return !visited_keys_.empty() && visited_keys_.erase(std::string(key)) > 0;
  }
  // Returns a document that the scan has passed without a visit, or nullopt.
  std::optional<std::string> take_unvisited_key();
  bool has_unvisited_keys() const { return !unvisited_keys_.empty(); }

  // For one document: whether each entry that changed existed before its first change.
  using EntryChanges = absl::btree_map<std::string, bool>;
  // Accounts for the changes of the document `key`, which `snapshot` has applied. It blocks.
  Status apply_changes(const DocumentCursor& cursor, const storage::Snapshot& snapshot,
                       const std::string& key, const EntryChanges& changes);

 private:
  absl::btree_set<std::string> visited_keys_;
  absl::btree_set<std::string> unvisited_keys_;
};

// By document key.
using IndexChanges = absl::btree_map<std::string, MovedDocuments::EntryChanges>;

// Returns the changes of the entries that `cursor` covers, after `position` and through `end_time`.
// Fails with query_plan_killed if the log lacks a part of them, or if they exceed a memory bound.
// Calls `record_progress` after each read of the log.
Task<Result<IndexChanges>> read_index_changes(Runtime& runtime, replication::Replica& replica,
                                              const DocumentCursor& cursor,
                                              const messages::ScanPosition& position,
                                              HybridTime end_time,
                                              std::function<void()> record_progress);

}  // namespace waybill::shard
