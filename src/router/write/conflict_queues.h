#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "runtime/condition.h"

namespace waybill::router {

// Orders the writes that have lost a document to a concurrent write. If all retried at once, they
// would find the same next document, and some would lose without end. The order only prevents
// starvation: each write still checks its document.
class ConflictQueues {
 public:
  // A position in one queue. Destroying it leaves the queue.
  class Ticket;

  explicit ConflictQueues(Runtime& runtime) : runtime_(runtime) {}

  bool empty() const { return queues_.empty(); }
  // True if the queue's first write has lost a document in its turn. New writes must then queue.
  bool is_contended(const std::string& queue_name) const {
    const auto queue = queues_.find(queue_name);
    return queue != queues_.end() && queue->second.has_first_lost;
  }

 private:
  struct Entry : ListHook<> {
    explicit Entry(Runtime& runtime) : became_first(runtime) {}

    Condition became_first;
  };
  struct Queue {
    // Never empty.
    IntrusiveList<Entry> entries;
    // When the queue was created, or a first write last completed or lost a document.
    MonotonicTime activity_time;
    // Of the writes that completed as the first.
    std::uint64_t completed_count = 0;
    bool has_first_lost = false;
  };
  using Queues = std::map<std::string, Queue>;

  Runtime& runtime_;
  Queues queues_;
};

class ConflictQueues::Ticket {
 public:
  Ticket(ConflictQueues& owner, std::string queue_name);
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket();

  // Suspends until the ticket is first, the queue has had no activity for `idle_timeout`, or
  // `deadline`. Returns true if an earlier write has completed meanwhile.
  Task<bool> wait_until_first(Duration idle_timeout, MonotonicTime deadline);
  // The ticket's write has a result.
  void record_completion();
  // The ticket's write has lost another document.
  void record_loss();

 private:
  bool is_first() const { return &queue_->second.entries.front() == &entry_; }

  ConflictQueues& owner_;
  Queues::iterator queue_;
  Entry entry_;
};

}  // namespace waybill::router
