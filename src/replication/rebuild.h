#pragma once

#include <optional>

#include "replication/applier.h"
#include "replication/checkpoint_copy.h"

namespace waybill::replication {

inline constexpr const char* active_log_name = "log";
inline constexpr const char* staging_log_name = "staging-log";

// Replaces the state of a follower that has fallen off the primary's log.
//
// It copies a checkpoint while the follower pulls the entries after it into a staging log. The
// Store's atomic install is the commit point. Before it, the old state and log are intact and
// decide votes. After it, a restart discards whichever log does not continue the Store; the
// staging log's entries have not been acknowledged yet, so losing them is safe.
class Rebuild {
 public:
  Rebuild(ReplicaState& state, Applier& applier);

  // Call when `source` lacks the entries that get_pull_log() needs next. Keeps a running rebuild
  // that can still succeed, and otherwise starts a new one.
  void start(const rpc::Peer& source);
  // Returns false, and does nothing, once the install has begun.
  bool cancel();
  // Null unless a checkpoint is being requested or copied.
  const CheckpointCopy* get_copy() const { return copy_ ? &*copy_ : nullptr; }

 private:
  Task<> run_attempt();
  Task<Status> stage_checkpoint();
  Task<Status> install_checkpoint();
  void set_staging_log(std::shared_ptr<Log> log);
  void finish_attempt();

  ReplicaState& state_;
  Applier& applier_;
  // Its own connection keeps chunks from delaying pulls and votes.
  rpc::Client bulk_client_;
  rpc::Peer source_;
  std::optional<CheckpointCopy> copy_;
  bool is_installing_ = false;
  Counter& completed_count_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
