#pragma once

#include "messages/conflict_queue.pb.h"
#include "router/context.h"

namespace waybill::router {

// One statement's position in a shard's queue; see messages/conflict_queue.proto. Destroying it
// releases the lease.
class ConflictTicket {
 public:
  ConflictTicket(Context& context, ShardId shard, std::uint64_t queue_id);
  ConflictTicket(const ConflictTicket&) = delete;
  ConflictTicket& operator=(const ConflictTicket&) = delete;
  ~ConflictTicket();

  ShardId get_shard() const { return shard_; }
  bool has_lease() const { return has_lease_; }
  // Suspends until the statement has the lease, or the queue stops advancing. Returns true if other
  // statements have completed meanwhile. `attempt_duration` is that of the last attempt.
  Task<bool> wait_for_lease(Duration attempt_duration);
  // The statement has a result.
  void record_completion() { has_completed_ = true; }

 private:
  // How long the statement waits for a queue that does not advance.
  Duration get_idle_timeout() const;

  Context& context_;
  ShardId shard_;
  messages::QueueTicket ticket_;
  bool has_lease_ = false;
  bool has_completed_ = false;
};

}  // namespace waybill::router
