#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "backup/job.h"
#include "backup/prepared_writes.h"
#include "config/catalog/catalog.h"
#include "replication/methods.h"
#include "storage/store/snapshot.h"

namespace waybill::backup {

inline constexpr Duration default_hold_duration = 60s;

// The state of the config service and of every shard as of one hybrid time.
//
// Every message carries its sender's hybrid clock, so whatever an entry depends on has an earlier
// time, on any replica set. In particular, the owner that the catalog names for a range holds all
// of that range, also in the middle of a migration. Every member keeps the snapshot, so reading
// continues on another member after a failure.
class ClusterSnapshot {
 public:
  // Members drop the snapshot `hold_duration` after this process has died.
  explicit ClusterSnapshot(ClusterAccess cluster, Duration hold_duration = default_hold_duration)
      : cluster_(cluster), hold_duration_(hold_duration), renewal_(cluster.runtime) {}

  // Chooses a time after every write acknowledged so far, and has the members hold it. This
  // process's wall clock has no part in that.
  Task<Status> acquire();
  // Takes over the cut of an interrupted backup. Returns false if a set no longer holds it.
  Task<Result<bool>> reacquire(const Manifest& manifest);
  // Lets the members drop the snapshot before it expires.
  Task<> release();
  // Tells the config members that a backup of `time` is complete, for their metric.
  Task<> report_backup(HybridTime time);

  // The config service, then the shards.
  std::vector<replication::ReplicaSetClient*> list_sets() const;
  std::uint64_t get_config_set_id() const { return config_set_id_; }
  const std::string& get_cluster_uuid() const { return cluster_uuid_; }
  HybridTime get_time() const { return time_; }
  // Manifest::last_entry_times.
  const std::map<std::uint64_t, std::uint64_t>& get_last_entry_times() const {
    return last_entry_times_;
  }
  const config::Catalog& get_catalog() const { return catalog_; }
  // Returns the name under which the cut holds `collection`, or nullopt if it omits it. A rename in
  // progress counts as complete, unless the cut still has all of the target that it replaces.
  std::optional<std::string> find_name_in_cut(const config::Collection& collection) const;
  // Reads the first part of `range` on a shard that owns a range in the catalog.
  Task<Result<storage::ScanResult>> scan_shard(ShardId shard, storage::KeyRange range);

 private:
  // True if no owner of `collection`, which is being dropped, has logged that.
  bool is_drop_pending(const config::Collection& collection) const;
  // Returns an empty reason on success, and otherwise why another attempt may succeed.
  Task<Result<std::string>> try_acquire(Duration margin);
  // These return a reason as try_acquire does.
  Task<Result<std::string>> load_cut();
  Task<Result<std::string>> find_shard_under_repair();
  Task<Result<HybridTime>> find_latest_time();
  Task<Result<replication::LogTimeReply>> get_log_time(replication::ReplicaSetClient& set);
  // Returns the first refusal by a member that is up.
  Task<Status> hold_on_members(Duration duration, Duration timeout);
  Task<std::vector<Result<replication::Empty>>> send_hold(
      const std::vector<replication::ReplicaSetClient*>& sets,
      const replication::HoldSnapshotRequest& request, Duration timeout);
  replication::HoldSnapshotRequest make_hold_request(Duration duration) const;
  Task<> renew_holds();
  // Moves every set past the time at once. Cluster time that leads the wall clocks would otherwise
  // pass it only on the sets that are read first.
  Task<Status> capture_on_sets();
  Task<Result<storage::ScanResult>> scan_set(replication::ReplicaSetClient& set,
                                             storage::KeyRange range);
  std::string find_unstable_collection() const;
  // Returns why the shard's documents are not under the keys that the catalog implies, or an empty
  // string. Sets is_converting_keys_ if it was converting the keys of format 1, and so may have
  // been sending a document.
  Task<Result<std::string>> find_mismatched_keys(ShardId id);

  ClusterAccess cluster_;
  Duration hold_duration_;
  std::map<ShardId, std::unique_ptr<replication::ReplicaSetClient>> shards_;
  // The parts of the collections in state DROPPING that their owners have not dropped.
  std::set<std::pair<ShardId, IncarnationId>> undropped_parts_;
  std::uint64_t config_set_id_ = 0;
  std::string cluster_uuid_;
  HybridTime time_{};
  std::map<std::uint64_t, std::uint64_t> last_entry_times_;
  config::Catalog catalog_;
  PreparedWrites prepared_writes_;
  // Of the last attempt.
  bool is_converting_keys_ = false;
  TaskGroup renewal_;
};

}  // namespace waybill::backup
