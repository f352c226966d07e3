#pragma once

#include <optional>
#include <vector>

#include "replication/applier.h"
#include "replication/checkpoint_copy.h"
#include "replication/snapshot_merge.h"

namespace waybill::replication {

// Replaces the member's state with a peer's checkpoint, after verifying every block of the copy.
//
// A follower that has fallen off the primary's log pulls the entries after the checkpoint into a
// staging log meanwhile. The Store's atomic install is the commit point. Before it, the old state
// and log are intact and decide votes. After it, a restart discards whichever log does not continue
// the Store; the staging log's entries have not been acknowledged yet, so losing them is safe.
//
// A damaged member keeps its log instead, and goes on acknowledging entries. It applies none, so
// the log stays untrimmed until the install.
class Rebuild {
 public:
  Rebuild(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier);

  // Call when `source` lacks the entries that get_pull_log() needs next. Keeps a running rebuild
  // that can still succeed, and otherwise starts a new one.
  void start(const rpc::Peer& source);
  // Starts to replace damaged data with a checkpoint of at least `minimum_index`, unless an attempt
  // is running.
  void start_repair(const rpc::Peer& source, LogIndex minimum_index);
  // The same from `sources`, which are all damaged. See SnapshotMerge.
  void start_merge(std::vector<DamagedPeer> sources, LogIndex minimum_index);
  // Entries after `entry` may exist only in this member's log, so no repair before the start may
  // install a state from which that log cannot reach them. Nullopt if the peers hold every commit.
  void set_replicated_entry(std::optional<EntryId> entry) { replicated_entry_ = entry; }
  // Removes the files of an attempt that no other has resumed. Never returns.
  Task<> remove_abandoned_files();
  Task<> wait_until_idle() { return tasks_.wait_until_empty(); }
  bool is_installing() const { return is_installing_; }
  // Returns false, and does nothing, once the install has begun.
  bool cancel();
  // Null unless a checkpoint is being requested or copied.
  const CheckpointCopy* get_copy() const { return copy_ ? &*copy_ : nullptr; }

 private:
  rpc::Peer choose_source();
  void start_attempt(const rpc::Peer& source, Task<Status> attempt);
  Task<> run_attempt(Task<Status> attempt);
  Task<Status> replace_state_and_log();
  Task<Status> replace_state(LogIndex minimum_index);
  Task<Status> check_own_history(LogPosition position);
  Task<Status> check_log_continues(LogPosition position);
  Task<> run_merge(std::vector<DamagedPeer> sources, LogIndex minimum_index);
  Task<Status> merge_state(std::vector<DamagedPeer> sources, LogIndex minimum_index);
  Task<Status> install_repair(LogPosition position);
  void record_completion(std::uint64_t byte_count);
  Task<Status> open_staging_log(LogPosition position);
  Task<Status> copy_checkpoint();
  Task<Status> install_checkpoint(LogPosition position);
  void finish_attempt();

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  Applier& applier_;
  // Its own connection keeps chunks from delaying pulls and votes.
  rpc::Client bulk_client_;
  rpc::Peer primary_;
  // Of the last attempt, if its copy was damaged or a disk failed.
  rpc::Peer failed_source_;
  rpc::Peer source_;
  std::optional<CheckpointCopy> copy_;
  std::optional<EntryId> replicated_entry_;
  bool is_repair_ = false;
  // An attempt has ended since remove_abandoned_files last looked.
  bool has_recent_attempt_ = false;
  bool is_installing_ = false;
  // start() was called during an install.
  bool is_rebuild_needed_ = false;
  Counter& completed_count_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
