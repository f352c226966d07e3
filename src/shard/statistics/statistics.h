#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"
#include "shard/statistics/count_journal.h"
#include "shard/statistics/load_sample.h"
#include "shard/statistics/segment_map.h"

namespace waybill::shard {

class OwnershipCheck;
class WriteBatch;

// The primary's record of the size and load of its collections. It lives in memory, and the log
// holds checkpoints and a CountJournal, from which a successor takes exact counts. Its byte totals
// lack the last updates, at most an eighth of one segment's bytes. So it measures max_segment_bytes
// of each collection again at once, and as much again once per remeasurement_interval.
class Statistics {
 public:
  // `context` is first used by run_maintenance.
  Statistics(Runtime& runtime, LogContext& context, OwnershipCheck& ownership_check)
      : context_(context),
        ownership_check_(ownership_check),
        refresh_requested_(runtime),
        refreshed_(runtime),
        checkpoint_requested_(runtime),
        start_time_(runtime.get_monotonic_time()) {}

  void record_operation(IncarnationId incarnation, std::string_view key);
  // For a change that the caller is staging.
  void record_size_change(IncarnationId incarnation, std::string_view key, Size change);
  // For keys whose documents change without record_size_change. Call stage_checkpoint next.
  void discard_segments(IncarnationId incarnation, const KeyInterval& interval);
  // Replaces the logged sizes with the current ones, so that a successor lacks discarded segments.
  void stage_checkpoint(WriteBatch& write_batch, IncarnationId incarnation);

  // The primary's task that measures, divides and logs segments. It never returns.
  Task<> run_maintenance();
  // Call after cancelling run_maintenance.
  void clear();

  Task<Result<messages::StatisticsReply>> get_statistics();
  // Waits until the count is exact.
  Task<Result<messages::CollectionSizeReply>> get_collection_size(
      const messages::CollectionSizeRequest& request);

 private:
  static constexpr Duration remeasurement_interval = std::chrono::minutes(15);

  struct CollectionUsage {
    // A rename keeps it, and the segments with it.
    document::ShardKeyPattern pattern;
    SegmentMap segments;
    // The shard version under which every owned key was last found measured.
    std::optional<std::uint64_t> complete_version;
    bool is_changed = true;
    bool needs_checkpoint = false;
    // The sum of the sizes of the changes since the last checkpoint, and the most that it may be.
    std::int64_t unlogged_bytes = 0;
    std::int64_t max_unlogged_bytes = std::numeric_limits<std::int64_t>::max();
    // The store holds journal records of earlier terms, which the next checkpoint removes.
    bool has_earlier_journal = false;
    // How much more of the checkpoint's segments this primary measures again.
    std::int64_t inherited_budget_bytes = 0;
    LoadSample current_load;
    LoadSample last_load;
  };

  // The requests that wait for one collection's exact count.
  struct Demand {
    int request_count = 0;
    // Of a measurement since the first of them arrived.
    Status failure;
  };

  struct SizeChange {
    replication::LogIndex index;
    std::string key;
    Size change;
  };

  // A scan in progress, and the changes that its snapshot may lack.
  struct Measurement {
    IncarnationId incarnation;
    KeyInterval interval;
    std::vector<SizeChange> changes;
    replication::LogIndex snapshot_index = 0;
    bool is_void = false;
  };

  Task<> run_measurements();
  Task<> run_checkpoints();
  std::vector<IncarnationId> list_incarnations() const;
  std::optional<IncarnationId> find_demanded_incarnation() const;
  // Runs at most one load or scan. Returns true if there may be more to do.
  Task<bool> advance_usage(IncarnationId incarnation);
  std::optional<KeyInterval> select_interval(const Collection& collection, CollectionUsage& usage);
  // Sets measurement_, and waits until the applied state holds every change that it omits.
  Task<Status> begin_measurement(const Collection& collection, KeyInterval interval);
  Task<Status> load_usage(const Collection& collection);
  Task<Result<CollectionUsage>> read_usage(const Collection& collection);
  Task<Status> measure_segments(const Collection& collection, KeyInterval interval);
  bool is_checkpoint_urgent(IncarnationId incarnation, const CollectionUsage& usage) const;
  bool uses_journal() const;
  Task<Status> log_checkpoint(IncarnationId incarnation);
  std::int64_t get_segment_limit(const CollectionUsage& usage) const;
  const CollectionUsage* find_usage(const Collection& collection) const;
  bool is_complete(const Collection& collection) const;
  bool has_exact_count(const Collection& collection) const;
  Task<Result<const Collection*>> wait_for_exact_count(const messages::RequestHeader& header,
                                                       MonotonicTime deadline);
  // Waits briefly until every owned key is measured.
  Task<> wait_until_complete();
  messages::CollectionStatistics describe_collection(const Collection& collection);

  LogContext& context_;
  OwnershipCheck& ownership_check_;
  // Only run_measurements adds and erases elements.
  std::map<IncarnationId, CollectionUsage> usages_;
  std::map<IncarnationId, Demand> demands_;
  std::optional<Measurement> measurement_;
  Condition refresh_requested_;
  Condition refreshed_;
  Condition checkpoint_requested_;
  // Completed in this term.
  std::uint64_t load_interval_count_ = 0;
  const MonotonicTime start_time_;
};

}  // namespace waybill::shard
