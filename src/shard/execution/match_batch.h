#pragma once

#include <functional>
#include <optional>

#include "shard/execution/document_cursor.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

// A cursor's batch that stays current: it also reflects the primary's pending and later writes, so
// a step can act on it as if it had scanned the latest state without suspending.
class MatchBatch {
 public:
  // Documents by document key.
  using Matches = Overlay::Changes;

  // Returns what to keep of a scanned document. It may run on a background thread.
  using Reducer = std::function<std::string(std::string_view document)>;

  // Without `reduce`, keeps whole documents. Documents written since the scan are always whole.
  explicit MatchBatch(Reducer reduce = {}) : reduce_(std::move(reduce)) {}

  // Reads the next batch of `cursor`, which must outlive this object. See
  // DocumentCursor::read_batch for `deadline`.
  Task<Status> read_batch(ShardContext& context, DocumentCursor& cursor, std::size_t max_matches, MonotonicTime deadline);
  bool is_read() const { return cursor_ != nullptr; }
  // Requires is_read(). Also returns the error of a filter that failed on a scanned document.
  Result<Matches> get_latest_matches() const;

 private:
  Reducer reduce_;
  const DocumentCursor* cursor_ = nullptr;
  std::optional<Overlay::Watch> watch_;
  Matches scanned_matches_;
  Status filter_status_;
};

}  // namespace waybill::shard
