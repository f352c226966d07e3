#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"
#include "shard/statistics/load_sample.h"
#include "shard/statistics/segment_map.h"

namespace waybill::shard {

class OwnershipCheck;
class WriteBatch;

// The primary's record of the size and load of its collections. Nothing that a client reads or
// writes depends on it, so it lives in memory, and the log holds only checkpoints. A successor
// measures up to max_segment_bytes of each collection again. Beyond that it keeps the checkpoint's
// sizes, which lack at most an eighth of one segment's bytes, and max_unlogged_removals removals.
class Statistics {
 public:
  // `context` is first used by run_maintenance.
  Statistics(Runtime& runtime, LogContext& context, OwnershipCheck& ownership_check)
      : context_(context),
        ownership_check_(ownership_check),
        refresh_requested_(runtime),
        refreshed_(runtime),
        checkpoint_requested_(runtime) {}

  void record_operation(IncarnationId incarnation, std::string_view key);
  // For a change that the caller is staging.
  void record_size_change(IncarnationId incarnation, std::string_view key, Size change);
  // For keys whose documents change without record_size_change.
  void discard_segments(IncarnationId incarnation, const KeyInterval& interval);
  // Replaces the logged sizes with the current ones, so that a successor lacks discarded segments.
  void stage_checkpoint(WriteBatch& write_batch, IncarnationId incarnation);

  // The primary's task that measures, divides and logs segments. It never returns.
  Task<> run_maintenance();
  // Call after cancelling run_maintenance.
  void clear();

  Task<Result<messages::StatisticsReply>> get_statistics();
  Task<Result<messages::CollectionSizeReply>> get_collection_size(
      const messages::CollectionSizeRequest& request);

 private:
  static constexpr std::int64_t max_unlogged_removals = 8192;

  struct CollectionUsage {
    std::uint64_t key_version = 0;
    SegmentMap segments;
    // The shard version under which every owned key was last found measured.
    std::optional<std::uint64_t> complete_version;
    bool is_changed = true;
    bool needs_checkpoint = false;
    // The sum of the sizes of the changes since the last checkpoint, and the most that it may be.
    std::int64_t unlogged_bytes = 0;
    std::int64_t max_unlogged_bytes = std::numeric_limits<std::int64_t>::max();
    std::int64_t unlogged_removal_count = 0;
    // How many primaries have inherited the oldest segment, including this one.
    std::uint64_t failover_count = 0;
    // How much more of the checkpoint's segments this primary measures again.
    std::int64_t inherited_budget_bytes = 0;
    LoadSample current_load;
    LoadSample last_load;

    bool is_checkpoint_urgent() const {
      return unlogged_bytes > max_unlogged_bytes || unlogged_removal_count > max_unlogged_removals;
    }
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
    bool is_void = false;
  };

  Task<> run_measurements();
  Task<> run_checkpoints();
  std::vector<IncarnationId> list_incarnations() const;
  Task<Status> update_usage(IncarnationId incarnation);
  Task<Status> load_usage(IncarnationId incarnation, std::uint64_t key_version);
  Task<Status> measure_segments(const Collection& collection, KeyInterval interval);
  Task<Status> log_checkpoint(IncarnationId incarnation);
  std::int64_t get_segment_limit(const CollectionUsage& usage) const;
  const CollectionUsage* find_usage(const Collection& collection) const;
  bool is_complete(const Collection& collection) const;
  // Waits briefly until every owned key is measured.
  Task<> wait_until_complete();
  messages::CollectionStatistics describe_collection(const Collection& collection);

  LogContext& context_;
  OwnershipCheck& ownership_check_;
  // Only run_measurements adds and erases elements.
  std::map<IncarnationId, CollectionUsage> usages_;
  std::optional<Measurement> measurement_;
  Condition refresh_requested_;
  Condition refreshed_;
  Condition checkpoint_requested_;
  // Completed in this term.
  std::uint64_t load_interval_count_ = 0;
};

}  // namespace waybill::shard
