#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "messages/conflict_queue.pb.h"
#include "runtime/condition.h"

namespace waybill::shard {

// The queues of messages/conflict_queue.proto.
class ConflictQueues {
 public:
  explicit ConflictQueues(Runtime& runtime) : runtime_(runtime) {}

  Task<messages::AcquireLeaseReply> acquire_lease(const messages::AcquireLeaseRequest& request);
  void release_lease(const messages::ReleaseLeaseRequest& request);
  // Returns the filter of the lease's holder if that has lost a document since it acquired the
  // lease, and otherwise null.
  const std::string* find_contended_filter(std::uint64_t queue_id) const;

 private:
  struct Queue {
    void notify_first_waiter() const {
      if (!waiters.empty()) waiters.begin()->second->notify_one();
    }

    // By ticket number.
    std::multimap<std::uint64_t, Condition*> waiters;
    std::uint64_t holder_number = 0;
    std::string holder_filter;
    // The lease is free from this time on.
    MonotonicTime lease_end_time = MonotonicTime::min();
    bool has_holder_lost = false;
    std::uint64_t completed_count = 0;
  };

  void remove_unused_queues();

  Runtime& runtime_;
  std::map<std::uint64_t, Queue> queues_;
};

}  // namespace waybill::shard
