#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/control/consensus.h"

namespace waybill::replication {

// Keeps Store snapshots as of chosen hybrid times. The snapshots of one time on all replica sets
// form a causally consistent cut of the cluster, which a backup reads.
class SnapshotHolder {
 public:
  SnapshotHolder(MemberContext& context, const Consensus& consensus);

  // Fails with conflicting_operation_in_progress if a later entry has already been applied.
  // See HoldSnapshotRequest for `member_name`.
  Status hold_snapshot(HybridTime time, Duration duration, const std::string& member_name = {});
  // Fails with `recovering`, so that clients try another member, if `time` is not held. Returns
  // nullopt until a later entry is applied.
  Result<std::optional<storage::Snapshot>> find_snapshot(HybridTime time) const;

  // Call before applying each entry.
  void capture_before(HybridTime entry_time) {
    for (auto& [time, hold] : holds_) {
      if (!hold.snapshot && time < entry_time) hold.snapshot = context_.store.get_snapshot();
    }
  }
  // Call when the Store's content has been replaced.
  void release_all() { holds_.clear(); }

 private:
  struct Hold {
    // By member_name.
    std::map<std::string, MonotonicTime> deadlines;
    std::optional<storage::Snapshot> snapshot;
  };

  void remove_unused_holds();
  Task<> expire_holds();

  MemberContext& context_;
  const Consensus& consensus_;
  std::map<HybridTime, Hold> holds_;
  Condition holds_changed_;
  TaskGroup tasks_;
};

// Reads about a mebibyte from the start of `range`, off the loop thread. The result ends before
// damaged data, and is an error only if that comes first.
Task<Result<storage::ScanResult>> scan_until_damage(storage::Store& store,
                                                    storage::Snapshot snapshot,
                                                    storage::KeyRange range);

}  // namespace waybill::replication
