#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/matcher.h"
#include "runtime/executor.h"
#include "shard/index/merged_entries.h"
#include "shard/ownership/catalog.h"
#include "shard/read/moved_documents.h"
#include "shard/read/scan_memory.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// For plan_selection.h. A count treats every entry as a match, without reading its document.
enum class TrialKind : std::uint8_t { count, sample };

struct TrialInput {
  Runtime& runtime;
  storage::Store& store;
  std::shared_ptr<FirstEntryCache> first_entries;
  storage::Snapshot snapshot;
  storage::ReadMode mode;
  std::size_t max_inline_bytes;
  MonotonicTime end_time;
};

struct TrialProgress {
  std::size_t entry_count = 0;
  // Those that the scan itself would examine.
  std::size_t document_count = 0;
  std::size_t match_count = 0;
  std::size_t seek_count = 0;
};

// Finds the documents that match a filter within an interval set of document keys, in batches, by
// document key or through a secondary index.
class DocumentCursor {
 public:
  // Receives a match, possibly on a background thread. Returns false to end the batch after it,
  // which it must do to bound the memory that it holds.
  using Visitor = std::function<Result<bool>(std::string_view key, std::string_view document)>;

  // `plan_request.unusable_index_ids` is taken from `collection`, and compiled_filter from
  // `matcher`. The cursor has the most promising plan; see plan_selection.h for a better choice.
  static Result<DocumentCursor> open(const Collection& collection,
                                     std::vector<KeyInterval> intervals, query::Matcher matcher,
                                     PlanRequest plan_request);
  // Visits every document in key order.
  DocumentCursor(std::shared_ptr<const Schema> schema, std::vector<KeyInterval> intervals);

  const std::shared_ptr<const Schema>& get_schema() const { return schema_; }
  const query::Matcher& get_matcher() const { return matcher_; }
  const ScanPlan& get_plan() const { return plan_; }
  storage::KeyRange get_document_range() const;

  // These are for plan_selection.h, before the first batch. Candidate 0 is get_plan().
  bool has_alternatives() const { return !alternatives_.empty(); }
  std::size_t get_candidate_count() const { return alternatives_.size() + 1; }
  const ScanPlan& get_candidate(std::size_t index) const {
    return index == 0 ? plan_ : alternatives_[index - 1];
  }
  // See PlanRequest::limit.
  std::uint64_t get_limit() const { return limit_; }
  // True if copying the candidates or seeking their first entries takes longer than a quantum.
  bool has_large_plans() const;
  // True if memory shows that the plan reads at most one document.
  bool is_sole_document_lookup(StoreContext& context) const;
  DocumentCursor make_trial_cursor(std::size_t candidate_index, TrialKind kind) const;
  // Adds up to `entry_count` entries to `progress`, or fewer once that has `max_match_count`.
  Status read_trial(const TrialInput& input, std::size_t entry_count, std::size_t max_match_count,
                    TrialProgress& progress);
  void adopt_plan(std::size_t candidate_index, std::string explanation);

  // See messages::ScanPosition.key.
  const std::string& get_position() const;
  void set_position(std::string position);
  const std::vector<KeyInterval>& get_intervals() const { return intervals_; }
  bool is_complete() const { return is_complete_; }
  // Later batches omit the document keys outside `owned`.
  void restrict_intervals(const IntervalSet& owned) { intervals_ = owned.intersect(intervals_); }

  // These require a plan with an index. An entry is an index key followed by a document key.
  bool covers_entry(std::string_view document_key, std::string_view entry) const;
  bool has_passed_entry(std::string_view entry) const {
    return !remaining_.contains(get_merged_entry(plan_, std::string(entry)));
  }
  // Returns the covered entries of a document.
  Result<std::vector<std::string>> list_entries(std::string_view key,
                                                std::string_view document) const;
  MovedDocuments& get_moved_documents() { return moved_documents_; }
  // The next batch first visits the documents that moved behind the position, out of order. With
  // `requires_order`, it fails if one of them matches.
  void include_unvisited_documents(bool requires_order) {
    includes_unvisited_ = avoids_loop_thread_ = true;
    requires_order_ = requires_order;
  }

  // Lets the cursor pass zero bytes for a document if the index proves that it matches.
  void omit_documents() { needs_documents_ = false; }

  // For a long scan that is not going to be repeated. It fills no cache.
  void enable_streaming() { is_streaming_ = avoids_loop_thread_ = true; }
  // For a visitor that can take very long on one document.
  void avoid_loop_thread() { avoids_loop_thread_ = true; }

  // For a visitor that only copies, with a matcher that accepts everything. The clock is then read
  // less often.
  void expect_fast_visits() { has_fast_visits_ = true; }

  // A batch may then end without progress, once another scan has skipped the same removed keys.
  void allow_empty_batches() { allows_empty_batches_ = true; }

  // Reads one batch from the state that is applied when the task starts. A small batch of cached
  // data is read without suspending. A large one makes a request bulk work, and maintenance
  // pays the I/O budget. `visitor_state` owns all
  // that `visitor` uses, because a background job can outlive the caller. A `snapshot` replaces the
  // applied state. `memory` is charged for the most that the visitor may keep, and a batch that it
  // refuses ends early.
  Task<Status> read_batch(StoreContext& context, ScanMemory& memory, Visitor visitor,
                          std::shared_ptr<void> visitor_state,
                          std::optional<storage::Snapshot> snapshot = {});
  // True if the last batch failed because the visitor evaluated expressions for longer than a
  // quantum. Repeat it with a new cursor and visitor, after avoid_loop_thread.
  bool was_visit_interrupted() const { return was_visit_interrupted_; }
  // For is_in_last_batch, the reads from here on form one batch.
  void begin_batch() { remaining_before_batch_ = remaining_; }
  // True if the last batch would have examined this document, had its state held it.
  Result<bool> is_in_last_batch(std::string_view key, std::string_view document) const;

  // Call it once for each query, when its plan is final.
  void record_index_use() const;
  std::uint64_t get_examined_document_count() const { return examined_document_count_; }
  // Adds this cursor's work to a ScanReply, WriteReply or LocateReply.
  template <typename Reply>
  void add_profile(Reply& reply) const {
    reply.set_global_index_version(schema_->global_index_version);
    reply.set_examined_keys(reply.examined_keys() + examined_key_count_);
    reply.set_examined_documents(reply.examined_documents() + examined_document_count_);
    if (plan_.index != nullptr || !plan_.branches.empty()) reply.set_index_names(get_index_names());
  }

 private:
  struct Batch {
    storage::Store* store;
    std::shared_ptr<FirstEntryCache> first_entries;
    storage::Snapshot snapshot;
    Visitor visitor;
    std::shared_ptr<void> visitor_state;
    std::size_t max_entries = 0;
    // The loop thread visits no larger document.
    std::size_t max_inline_bytes = 0;
    Runtime* runtime;
    MonotonicTime end_time;
    storage::ReadMode mode = storage::ReadMode::memory_only;
    std::size_t entry_count = 0;
    // Of the examined documents.
    std::size_t byte_count = 0;
    // A read ends at this byte_count.
    std::size_t max_bytes = SIZE_MAX;
    // Unknown until the index's markers have been read.
    std::optional<bool> is_multikey;
    // What ScanPlan::branches leave of the cursor's intervals; unknown until they have been read.
    std::optional<std::vector<KeyInterval>> candidates;
    // False while a call of read_entries with a higher max_entries can follow.
    bool is_last_read = false;
    bool is_ended = false;
    bool has_slow_document = false;
    std::size_t seek_count = 0;
    // The entries with this prefix need no visit; see ScanPlan::distinct_field_count.
    std::string skipped_prefix;
    std::size_t skipped_count = 0;
    // The consecutive values whose end was reached by a seek.
    std::size_t long_run_count = 0;
    // The fetched documents that the value cache lacked.
    std::vector<storage::BaseValue> uncached_documents;

    // Counts an entry. Returns false at max_entries, which it lowers once `end_time` has passed.
    bool count_entry(bool is_fast);
    // True if a scan for distinct values must seek the next one, instead of stepping to it.
    bool should_seek() const;
    // Returns an error that ends this read, and leaves the next document to the last read.
    Error defer_slow_document();
  };

  bool is_ascending() const { return plan_.direction == document::Direction::ascending; }
  void set_plan(ScanPlan plan);
  std::string get_index_names() const;
  bool is_prefix_lookup() const;
  bool can_copy_more(const Batch& batch, const Options& options) const;
  Task<Status> read_in_background(StoreContext& context, ScanMemory& memory, ThreadPool pool,
                                  Batch& batch);
  Status read_single_document(StoreContext& context, Batch& batch);
  Status read_entries(Batch& batch);
  Status visit_unvisited_documents(Batch& batch);
  Status read_interval(Batch& batch, const KeyInterval& interval);
  Result<bool> has_multikey_marker(const Batch& batch, const ScanPlan& plan) const;
  // Returns nullopt if the branches have more than batch.max_entries index entries.
  Result<std::optional<std::vector<KeyInterval>>> find_candidates(const Batch& batch);
  Status visit_index_entry(Batch& batch, std::string_view key, std::string_view value);
  // Returns false if the key shows that its document needs no visit. Requires no arrays.
  Result<bool> filter_entry(Batch& batch, std::string_view key) const;
  Status visit_entry_document(Batch& batch, std::string_view key, std::string_view document_key);
  // True if the cache names an entry of the document that the scan visits before `key`.
  Result<bool> follows_known_entry(const Batch& batch, std::string_view key,
                                   std::string_view document_key) const;
  Result<storage::Value> fetch_document(Batch& batch, std::string_view key) const;
  Status visit_document(Batch& batch, std::string_view key, std::string_view document,
                        bool is_known_match = false);
  Status call_visitor(Batch& batch, std::string_view key, std::string_view document);
  // True if ScanPlan::restricting_index is null or has the document.
  Result<bool> is_in_restricting_index(std::string_view document) const;
  // Returns the document's first entry in the scan as it is stored, without get_merged_entry.
  Result<std::optional<std::string>> find_first_entry(std::string_view key,
                                                      std::string_view document) const;

  std::shared_ptr<const Schema> schema_;
  std::vector<KeyInterval> intervals_;
  query::Matcher matcher_;
  ScanPlan plan_;
  std::vector<ScanPlan> alternatives_;
  std::uint64_t limit_ = 0;
  // See TrialKind::count.
  bool counts_entries_ = false;
  MovedDocuments moved_documents_;
  bool includes_unvisited_ = false;
  bool requires_order_ = false;
  // Multiplies the limits of a batch. Each request plans again, which must not dominate its time.
  std::size_t batch_scale_ = 1;
  bool needs_documents_ = true;
  bool has_fast_visits_ = false;
  bool allows_empty_batches_ = false;
  bool is_streaming_ = false;
  bool avoids_loop_thread_ = false;
  // Of the storage keys that are scanned: those of documents, or of the index's entries.
  std::string prefix_;
  // The scanned keys, without prefix_, that are unread now and that were before the last batch.
  KeyInterval remaining_;
  KeyInterval remaining_before_batch_;
  bool is_complete_ = false;
  bool was_visit_interrupted_ = false;
  std::uint64_t match_count_ = 0;
  std::uint64_t examined_key_count_ = 0;
  std::uint64_t examined_document_count_ = 0;
};

}  // namespace waybill::shard
