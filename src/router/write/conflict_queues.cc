#include "router/write/conflict_queues.h"

#include <algorithm>

namespace waybill::router {

ConflictQueues::Ticket::Ticket(ConflictQueues& owner, std::string queue_name)
    : owner_(owner),
      queue_(owner.queues_.try_emplace(std::move(queue_name)).first),
      entry_(owner.runtime_) {
  Queue& queue = queue_->second;
  if (queue.entries.empty()) queue.activity_time = owner_.runtime_.get_monotonic_time();
  queue.entries.push_back(entry_);
}

ConflictQueues::Ticket::~Ticket() {
  const bool was_first = is_first();
  entry_.unlink();
  if (queue_->second.entries.empty()) {
    owner_.queues_.erase(queue_);
  } else if (was_first) {
    queue_->second.has_first_lost = false;
    queue_->second.entries.front().became_first.notify_one();
  }
}

Task<bool> ConflictQueues::Ticket::wait_until_first(Duration idle_timeout, MonotonicTime deadline) {
  const Queue& queue = queue_->second;
  const std::uint64_t initial_count = queue.completed_count;
  while (!is_first()) {
    const MonotonicTime end_time = std::min(deadline, queue.activity_time + idle_timeout);
    if (owner_.runtime_.get_monotonic_time() >= end_time) break;
    co_await entry_.became_first.wait(end_time);
  }
  co_return queue.completed_count > initial_count;
}

void ConflictQueues::Ticket::record_completion() {
  if (!is_first()) return;
  queue_->second.activity_time = owner_.runtime_.get_monotonic_time();
  ++queue_->second.completed_count;
}

void ConflictQueues::Ticket::record_loss() {
  if (!is_first()) return;
  queue_->second.activity_time = owner_.runtime_.get_monotonic_time();
  queue_->second.has_first_lost = true;
}

}  // namespace waybill::router
