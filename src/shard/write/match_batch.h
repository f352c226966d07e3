#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "shard/read/document_cursor.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

// A cursor's batch that stays current: it also reflects the primary's pending and later writes, so
// a step can act on it as if it had scanned the latest state without suspending.
class MatchBatch {
 public:
  // Documents by document key.
  using Matches = Overlay::Changes;

  // Receives each scanned match, possibly on a background thread. If it returns true, the batch
  // does not keep the document; what the caller derived from it is valid unless is_changed(key).
  // It owns what it uses.
  using Consumer = std::function<bool(std::string_view key, std::string_view document)>;

  // Decides whether a changed document is a match.
  using Filter = absl::FunctionRef<Result<bool>(const std::string& key, const storage::Value&)>;

  // How long one step may evaluate a client's filter on changed documents. It exceeds a quantum,
  // because more documents change while a background job evaluates them.
  static constexpr Duration max_filter_duration = 5ms;

  // The keys in which a document that changes during a batch counts as a match of that batch.
  enum class Scope : std::uint8_t { last_batch, all_batches };

  explicit MatchBatch(Scope scope = Scope::last_batch) : scope_(scope) {}
  explicit MatchBatch(Consumer consume) : consume_(std::move(consume)) {}

  // Reads the next batch of `cursor`, which must outlive this object. Consumed matches do not count
  // for `max_matches`, which is positive.
  Task<Status> read_batch(LogContext& context, DocumentCursor& cursor, std::size_t max_matches);
  // For a client's first batch. Returns false, without a batch, after it has waited for memory. The
  // caller then checks the ownership again, and repeats the call.
  Task<Result<bool>> try_read_batch(LogContext& context, DocumentCursor& cursor,
                                    std::size_t max_matches);

  // The methods below require a batch.

  // Adds the cursor's next batch to this one.
  Task<Status> extend_batch(LogContext& context, std::size_t max_matches);
  // Counts the scanned documents that were not consumed, and the changed ones.
  bool retains_less_than(std::size_t document_count, std::size_t byte_count) const;
  // Omits the keys below `min_key`. Also returns the error of a filter that failed on a scanned
  // document.
  Result<Matches> get_latest_matches(std::string_view min_key = {}) const;
  // For a client's filter, which can be too slow for the loop. `filter` replaces the cursor's, and
  // all its calls share one query::WorkBudget of max_filter_duration.
  Result<Matches> get_latest_matches(std::string_view min_key, Filter filter) const;
  // True if the document may differ from the scanned one.
  bool is_changed(std::string_view key) const;
  // True if is_changed holds for any key.
  bool has_changes() const { return !watch_->get_changes().empty(); }

 private:
  Task<Status> begin_batch(LogContext& context, DocumentCursor& cursor, std::size_t max_matches);
  Task<Status> collect_matches(LogContext& context, std::size_t max_matches);
  // Returns the unchanged matches, and the changed documents that the batch would have examined.
  Result<Matches> find_candidates(std::string_view min_key) const;
  Result<Matches> filter_changes(Matches candidates, Filter filter) const;

  Scope scope_ = Scope::last_batch;
  Consumer consume_;
  DocumentCursor* cursor_ = nullptr;
  std::optional<Overlay::Watch> watch_;
  Matches scanned_matches_;
  // Set with the first batch.
  std::optional<ScanMemory> memory_;
  // memory_ has the charge for the next try_read_batch.
  bool has_waited_ = false;
  Status filter_status_;
};

}  // namespace waybill::shard
