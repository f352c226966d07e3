#pragma once

#include "messages/conflict_queue.pb.h"
#include "router/context.h"

namespace waybill::router {

// One statement's position in a shard's queue; see messages/conflict_queue.proto. Destroying it
// releases the lease.
class ConflictTicket {
 public:
  ConflictTicket(Context& context, ShardId shard, std::uint64_t queue_id, std::string_view filter);
  ConflictTicket(const ConflictTicket&) = delete;
  ConflictTicket& operator=(const ConflictTicket&) = delete;
  ~ConflictTicket();

  ShardId get_shard() const { return shard_; }
  // True with the lease, or if `key` has been the statement's best match for as long as a lease
  // lasts, which shows that the holder wants other documents.
  bool may_write(std::string_view key) const;
  // Suspends until the statement has the lease, or the queue stops advancing. Returns true if other
  // statements have completed meanwhile. `key` and `attempt_duration` are those of the last
  // attempt.
  Task<bool> wait_for_lease(std::string key, Duration attempt_duration);
  // The statement has a result.
  void record_completion() { has_completed_ = true; }

 private:
  // How long the statement waits for a queue that does not advance.
  Duration get_idle_timeout() const;
  Duration get_lease_duration(Duration attempt_duration) const;

  Context& context_;
  ShardId shard_;
  messages::QueueTicket ticket_;
  // Empty if it is large.
  std::string filter_;
  bool has_lease_ = false;
  // The best match of the last attempts, and when it may be written without the lease.
  std::string key_;
  MonotonicTime key_free_time_ = no_deadline;
  bool has_completed_ = false;
};

}  // namespace waybill::router
