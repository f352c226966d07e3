#pragma once

#include <map>
#include <string>
#include <string_view>

#include "runtime/condition.h"

namespace waybill::shard {

// First-in, first-out locks by name. They only prevent wasted work and starvation: a write that was
// evaluated under a lock still checks its predecessor.
class KeyLocks {
 public:
  // A position in the queue of one lock. Destroying it releases the lock or leaves the queue.
  class Ticket;

  explicit KeyLocks(Runtime& runtime) : runtime_(runtime) {}

  bool is_locked(std::string_view key) const { return queues_.contains(key); }
  bool empty() const { return queues_.empty(); }

 private:
  struct Entry : ListHook<> {
    explicit Entry(Runtime& runtime) : granted(runtime) {}

    Condition granted;
  };
  // No queue is empty. Its first entry holds the lock.
  using Queues = std::map<std::string, IntrusiveList<Entry>, std::less<>>;

  Runtime& runtime_;
  Queues queues_;
};

class KeyLocks::Ticket {
 public:
  Ticket(KeyLocks& locks, std::string key)
      : queues_(locks.queues_),
        queue_(queues_.try_emplace(std::move(key)).first),
        entry_(locks.runtime_) {
    queue_->second.push_back(entry_);
  }
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket() {
    const bool was_granted = is_granted();
    entry_.unlink();
    if (queue_->second.empty()) {
      queues_.erase(queue_);
    } else if (was_granted) {
      queue_->second.front().granted.notify_one();
    }
  }

  // Fails with `overloaded` at `deadline`.
  Task<Status> wait_until_granted(MonotonicTime deadline) {
    if (!is_granted()) co_await entry_.granted.wait(deadline);
    if (is_granted()) co_return Status();
    co_return make_error(ErrorCode::overloaded,
                         "a write waited for earlier large writes until its deadline");
  }

 private:
  bool is_granted() const { return &queue_->second.front() == &entry_; }

  Queues& queues_;
  Queues::iterator queue_;
  Entry entry_;
};

}  // namespace waybill::shard
