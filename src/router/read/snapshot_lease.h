#pragma once

#include <cstdint>
#include <memory>

#include "base/identifiers.h"
#include "messages/shard.pb.h"
#include "rpc/client.h"
#include "runtime/task_group.h"

namespace waybill::router {

struct Context;

// Tells members that scans no longer need their snapshots. A member that misses the message ends
// the snapshot after a timeout.
class SnapshotReleaser {
 public:
  SnapshotReleaser(Runtime& runtime, rpc::Client& client)
      : runtime_(runtime), client_(client), tasks_(runtime, WorkClass::point) {}

  void release_snapshot(rpc::Peer member, std::uint64_t id) {
    tasks_.spawn(send_release(std::move(member), id));
  }
  Task<> wait_for_releases() { return tasks_.wait_until_empty(); }

 private:
  Task<> send_release(rpc::Peer member, std::uint64_t id);

  Runtime& runtime_;
  rpc::Client& client_;
  TaskGroup tasks_;
};

// The snapshot that one member keeps for one stream of an index scan. It decides whether the next
// batch reads that snapshot, or the shard's current state through its log. Either can fail where
// the other succeeds. Destroy it on the loop thread.
class SnapshotLease {
 public:
  // Returns null if `reply`, which `shard` sent, names no snapshot.
  static std::unique_ptr<SnapshotLease> create(Context& context, ShardId shard,
                                               const messages::ScanReply& reply);
  SnapshotLease(Context& context, ShardId shard, rpc::Peer member, std::uint64_t id);
  SnapshotLease(const SnapshotLease&) = delete;
  SnapshotLease& operator=(const SnapshotLease&) = delete;
  ~SnapshotLease() { releaser_.release_snapshot(std::move(member_), id_); }

  // Only the snapshot serves keys that `have_moved` without the logs of other shards.
  bool should_read_snapshot(MonotonicTime now, bool have_moved) const;
  Task<Result<messages::ScanReply>> read_batch(Context& context, messages::ScanRequest& request);
  // Call it when a batch of the current state has failed. Returns true if `error` would end the
  // scan, and the snapshot is worth another attempt.
  bool recover_from_log_failure(const Error& error, MonotonicTime now);

 private:
  SnapshotReleaser& releaser_;
  ShardId shard_;
  rpc::Peer member_;
  std::uint64_t id_;
  // When the scan tries to advance to a newer snapshot.
  MonotonicTime renewal_time_;
  // Of read_batch, since its last success.
  int failure_count_ = 0;
  bool has_last_read_failed_ = false;
};

}  // namespace waybill::router
