#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "shard/state/contexts.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

// One operation's access to the primary's latest state, within one term.
//
// Work is done in *steps* that never suspend: check_primary, read, stage, append_staged. A read
// that needs the disk fails and is remembered; the caller then awaits load_missing and repeats the
// step. Staged writes are visible at once and cannot be withdrawn, so a step finishes the reads
// for a change before it stages any part of that change.
class WriteBatch {
 public:
  using Step = std::function<Status()>;
  using ItemStep = std::function<Status(std::size_t item_index)>;

  struct RangeContent {
    Overlay::Changes entries;
    // False if keys after the last of `entries` were not read.
    bool is_complete = true;
  };

  // Work that is too slow for a step. load_missing runs it, and the repeated step uses its result.
  class Preparation {
   public:
    virtual ~Preparation() = default;
    virtual Task<Status> run() = 0;
  };

  explicit WriteBatch(LogContext& context) : context_(context) {}
  WriteBatch(const WriteBatch&) = delete;
  WriteBatch& operator=(const WriteBatch&) = delete;

  LogContext& get_context() const { return context_; }

  // Fails with not_primary unless this member is the primary of the term of the first call.
  Status check_primary();

  // Returns null for an absent key. Unless load_missing loaded the key, a read may fail even if an
  // earlier read of it in the same step succeeded.
  Result<storage::Value> read(std::string_view key);
  // Returns the first entries of `range`: all of them, or about `max_entries`.
  Result<RangeContent> read_range(const storage::KeyRange& range, std::size_t max_entries);
  // True if a read has failed for lack of loaded data, or a Preparation has to run.
  bool has_missing() const {
    return !missing_keys_.empty() || missing_range_count_ > 0 || is_preparation_pending_;
  }
  bool has_missing_key() const { return !missing_keys_.empty(); }
  // Returns success if the step is going to be repeated, so that it can go on and find every other
  // missing key first. Otherwise returns `status`.
  Status defer_missing(Status status) const { return has_missing() ? Status() : std::move(status); }
  // Adds `key` to the next load_missing, cached or not.
  void request_key(std::string key) { missing_keys_.push_back(std::move(key)); }
  // After it, the reads that failed succeed until release_loaded.
  Task<Status> load_missing();
  void release_loaded();
  // Releases what served only one change: its ranges, which slow every write, and its Preparation.
  void finish_change();

  Preparation* get_preparation() const { return preparation_.get(); }
  void set_preparation(std::unique_ptr<Preparation> preparation);
  // Adds the Preparation to the next load_missing. Returns the error for the step.
  Error request_preparation();
  // Of the document that a prepared write returns, which outlives its Preparation.
  MemoryCharge& get_result_charge() { return result_charge_; }

  void stage_mutation(Mutation mutation);
  void put(std::string key, storage::Value value, MutationKind kind = MutationKind::put);
  void put(std::string key, std::string value, MutationKind kind = MutationKind::put) {
    put(std::move(key), storage::make_value(std::move(value)), kind);
  }
  void remove(std::string key);
  // See Overlay for the precondition.
  void remove_range(storage::KeyRange range);
  std::size_t get_staged_bytes() const { return context_.overlay.get_staged_bytes(); }
  // Call it after each item. True if the step has filled a log entry, or used a quantum since its
  // first item. So a step whose set-up is slow still does more than one.
  bool is_slice_full();
  // Calls `stage_item` for the items from `first` until `last` or a full slice, and for at least
  // one. Returns the first item of the next step. That is the first one with a missing read; later
  // items are tried only to find their missing keys, so `stage_item` must be idempotent.
  template <typename Iterator, typename Function>
  Result<Iterator> stage_slice(Iterator first, Iterator last, Function stage_item) {
    std::optional<Iterator> first_missing;
    Iterator next = first;
    for (; next != last && (next == first || !is_slice_full()); ++next) {
      RETURN_IF_ERROR(defer_missing(stage_item(*next)));
      if (has_missing() && !first_missing) first_missing = next;
      if (is_preparation_pending_) break;
    }
    return first_missing.value_or(next);
  }
  // Appends the staged writes, if any, as one log entry.
  void append_staged(replication::Urgency urgency = replication::Urgency::batched);

  bool has_appended() const { return last_position_.index != 0; }
  replication::LogPosition get_last_position() const { return last_position_; }

  // If the last step wrote, the time of its change events. Otherwise all that this batch wrote or
  // read precedes the applied time after wait_for_commit.
  std::optional<HybridTime> find_change_time() const;

  // True if a step should wait_for_capacity first. Work of another class than point waits earlier.
  bool lacks_capacity() const;
  Task<Status> wait_for_capacity();

  // For background work and catalog changes: runs `step` and appends what it staged, again after
  // each load_missing, so `step` must be idempotent. No catalog change is pending while it runs.
  Task<Status> run_step(const Step& step,
                        replication::Urgency urgency = replication::Urgency::immediate);
  // Stages `item_count` items in as many steps as they need. Each step calls `begin_step`, and then
  // stage_slice with `stage_item`.
  Task<Status> run_slices(std::size_t item_count, const Step& begin_step,
                          const ItemStep& stage_item,
                          replication::Urgency urgency = replication::Urgency::immediate);
  // run_step, then wait_for_commit.
  Task<Status> commit_step(const Step& step);

  // Suspends until everything that this batch wrote or read is committed. The result may outlive
  // the batch.
  replication::PrimaryWait wait_for_commit(MonotonicTime deadline = no_deadline);

 private:
  struct LoadedRange {
    LoadedRange(const storage::KeyRange& range, std::size_t entry_limit)
        : request{.range = range, .max_entries = entry_limit} {}

    storage::ScanRequest request;
    // Both are set by load_missing.
    std::optional<Overlay::Watch> watch;
    storage::ScanResult result;
  };

  // Returns nullopt unless all of `range` is in memory and has fewer than `max_entries`.
  std::optional<RangeContent> read_cached_range(const storage::KeyRange& range,
                                                std::size_t max_entries);
  Task<Status> load_range(LoadedRange& range);

  LogContext& context_;
  replication::Term term_{};
  replication::LogPosition last_position_;
  bool has_read_since_append_ = false;
  bool has_staged_catalog_change_ = false;
  std::vector<std::string> missing_keys_;
  std::vector<storage::Store::Pin> pins_;
  // The last missing_range_count_ are not loaded.
  std::list<LoadedRange> ranges_;
  std::size_t missing_range_count_ = 0;
  std::unique_ptr<Preparation> preparation_;
  MemoryCharge result_charge_;
  bool is_preparation_pending_ = false;
  MonotonicTime slice_end_time_ = no_deadline;
};

}  // namespace waybill::shard
