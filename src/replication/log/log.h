#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/log/entry_cache.h"
#include "replication/log/history.h"
#include "replication/log/recovery.h"
#include "replication/log/segment_pool.h"
#include "storage/disk/ballast.h"

namespace waybill::replication {

Histogram& get_sync_histogram(Runtime& runtime);

// The operation log: segment files, with the newest entries also in memory. Appends change memory
// at once; a background writer makes them durable in batches. A write that finds the disk full
// is repeated until it succeeds. Any other failure, and every failed sync, stops the node.
//
// Invariant: base index <= durable index <= last index, and every entry after the durable index is
// in the cache.
class Log {
 public:
  using SyncHandler = std::function<void(bool has_new_segment)>;

  // Recovers `directory` (see recover_log). `options` outlives the log. `handle_sync` runs after
  // each batch, with true if the batch started a segment, and with true when the window shrinks.
  static Task<Result<std::shared_ptr<Log>>> open(Runtime& runtime, const Options& options,
                                                 std::shared_ptr<storage::Ballast> ballast,
                                                 std::string directory, LogPosition anchor,
                                                 SyncHandler handle_sync);
  Log(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast,
      std::string directory, RecoveredLog recovered, SyncHandler handle_sync);

  const TermIndex& get_term_index() const { return term_index_; }
  const LogPosition& get_last_position() const { return last_position_; }
  LogIndex get_last_index() const { return last_position_.index; }
  LogIndex get_durable_index() const { return durable_index_; }
  EntryId get_durable_id() const {
    return {durable_index_, *term_index_.find_term(durable_index_)};
  }
  // The last intact entry that damage had cut off when the log was opened. Zero if none.
  EntryId get_last_discarded_entry() const { return last_discarded_entry_; }
  // See RecoveredLog::last_tail_entry.
  EntryId get_last_tail_entry() const { return last_tail_entry_; }
  const EntryCache& get_cache() const { return cache_; }
  // How long ago the entry after `index` was appended, or a lower bound if it is no longer cached.
  // Zero if there is none.
  Duration get_age_after(LogIndex index) const;

  // Requires an index in (base index, last index + 1]. Replaces the entries from that index on.
  void append_entry(EntryPointer entry);
  // Returns null unless the writer waits for disk space.
  const Error* find_space_error() const { return space_error_ ? &*space_error_ : nullptr; }
  // Starts making all entries so far durable.
  void request_sync();

  // Returns at least the entry at `first_index`, and none after `last_index` or after `max_bytes`.
  // Suspends only for entries that are not cached. The caller keeps the log alive, and the entries
  // are not replaced meanwhile. Fails with log_trimmed, or with the error of a damaged segment.
  Task<Result<std::vector<EntryPointer>>> read_entries(LogIndex first_index, LogIndex last_index,
                                                       std::size_t max_bytes);
  // As read_entries, but also before the base index, where an omissible command may appear as an
  // entry of kind no_op.
  Task<Result<std::vector<EntryPointer>>> read_history(LogIndex first_index, LogIndex last_index,
                                                       std::size_t max_bytes);
  // The oldest entry that read_history can return, and its time, which is zero without a segment.
  LogIndex get_first_history_index() const;
  HybridTime get_first_history_time() const;
  // Lets the cache evict entries through `index`.
  void set_applied_index(LogIndex index);

  // Starts prewriting segments and permits trimming. After this the directory cannot move.
  void start_maintenance();
  // The size of the segments that hold any entry after `index`.
  std::uint64_t get_file_bytes_after(LogIndex index) const;
  // Options::log_window_bytes, or less while the disk has no room for the log to grow.
  std::uint64_t get_window_bytes() const { return std::min(window_bytes_, affordable_bytes_); }
  bool exceeds_window() const;
  // Sets the window so that the log grows by at most `spare_bytes`, or shrinks if that is negative.
  void set_spare_bytes(std::int64_t spare_bytes);
  // The size of the trimmed files that have yet to be deleted.
  std::uint64_t get_obsolete_bytes() const { return pool_ ? pool_->get_obsolete_bytes() : 0; }
  // Deletes the oldest segments up to entry `index`, while the log would exceed its window even
  // after condense_segment. Returns their number.
  std::size_t trim_to_window(LogIndex index);
  // Deletes the segments that hold no entry after `index`.
  void trim_through(LogIndex index);
  // Returns the end of the segments that no reader from `time` on needs, or zero.
  LogIndex find_index_before(HybridTime time) const;
  // If the log exceeds its window, replaces one segment up to entry `index` with a condensed copy,
  // and makes it and its predecessors history. Returns false if no segment qualifies.
  Task<bool> condense_segment(LogIndex index);

  // Durably replaces `directory`, which no other log may be using, with this log's directory.
  Task<Status> move_directory(std::string directory);
  // Ends all background work. A running write ends before the later jobs of ThreadPool::log start.
  void stop();

 private:
  struct Batch;

  std::uint64_t get_max_segment_bytes() const;
  std::uint64_t get_next_segment_bytes() const;
  void truncate_from(LogIndex index);
  void evict_entries();
  // Counts from the first segment of the history.
  const Segment& get_segment(std::size_t position) const;
  std::size_t count_segments() const { return history_.get_segments().size() + segments_.size(); }
  // Oldest first.
  std::vector<const Segment*> list_condensable_segments() const;
  bool can_trim(const Segment& segment, LogIndex index) const;
  void trim_first_segment();
  Segment pop_first_segment();
  void limit_window(std::uint64_t byte_count);
  template <typename Value, typename Job>
  Task<Value> run_until_written(Job job);
  Task<> run_writer();
  Task<Status> truncate_files();
  Task<Status> write_batch();
  Task<Status> open_segment();

  Runtime& runtime_;
  const Options& options_;
  std::shared_ptr<storage::Ballast> ballast_;
  std::string directory_;
  SyncHandler handle_sync_;
  TermIndex term_index_;
  LogPosition last_position_;
  EntryId last_discarded_entry_;
  EntryId last_tail_entry_;
  EntryCache cache_;
  LogIndex durable_index_;
  LogIndex sync_target_index_;
  LogIndex applied_index_ = 0;
  // The files still hold replaced entries from this index on.
  std::optional<LogIndex> truncation_index_;

  std::optional<Error> space_error_;
  std::uint64_t window_bytes_ = options_.log_window_bytes;
  // What set_spare_bytes allows.
  std::uint64_t affordable_bytes_ = UINT64_MAX;

  History history_;
  std::deque<Segment> segments_;
  // The last segment, unless it was recovered or truncated: those are never written again.
  std::shared_ptr<SynchronousFile> open_file_;
  std::uint64_t open_capacity_bytes_ = 0;
  std::uint64_t write_offset_ = 0;
  std::shared_ptr<Batch> batch_;
  std::optional<SegmentPool> pool_;

  Counter& synced_entries_;
  Counter& written_bytes_;
  Histogram& sync_duration_;
  // Held while files are written or moved.
  Mutex files_mutex_;
  Condition work_added_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
