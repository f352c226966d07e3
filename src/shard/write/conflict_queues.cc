#include "shard/write/conflict_queues.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace waybill::shard {

Task<messages::AcquireLeaseReply> ConflictQueues::acquire_lease(
    const messages::AcquireLeaseRequest& request) {
  if (!queues_.contains(request.ticket().queue_id())) remove_unused_queues();
  Queue& queue = queues_[request.ticket().queue_id()];
  const std::uint64_t number = request.ticket().number();
  const std::uint64_t initial_count = queue.completed_count;
  const MonotonicTime deadline = runtime_.get_deadline_after(request.timeout_ms() * 1ms);
  Condition changed(runtime_);
  const auto waiter = queue.waiters.emplace(number, &changed);
  const absl::Cleanup leave_queue = [&] {
    queue.waiters.erase(waiter);
    queue.notify_first_waiter();
  };

  messages::AcquireLeaseReply reply;
  while (true) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    const bool is_first = waiter == queue.waiters.begin();
    const bool is_holder = queue.holder_number == number;
    if (is_holder || (is_first && now >= queue.lease_end_time)) {
      queue.holder_number = number;
      queue.holder_filter = request.filter();
      queue.lease_end_time = now + request.lease_ms() * 1ms;
      queue.has_holder_lost = is_holder;
      reply.set_has_lease(true);
      break;
    }
    if (now >= deadline) break;
    co_await changed.wait(is_first ? std::min(deadline, queue.lease_end_time) : deadline);
  }
  reply.set_has_advanced(queue.completed_count > initial_count);
  co_return reply;
}

void ConflictQueues::release_lease(const messages::ReleaseLeaseRequest& request) {
  const auto found = queues_.find(request.ticket().queue_id());
  if (found == queues_.end()) return;
  Queue& queue = found->second;
  if (request.has_completed()) ++queue.completed_count;
  if (queue.holder_number != request.ticket().number()) return;
  queue.holder_number = 0;
  queue.lease_end_time = MonotonicTime::min();
  queue.notify_first_waiter();
}

const std::string* ConflictQueues::find_contended_filter(std::uint64_t queue_id) const {
  const auto found = queues_.find(queue_id);
  if (found == queues_.end()) return nullptr;
  const Queue& queue = found->second;
  const bool is_contended =
      queue.has_holder_lost && runtime_.get_monotonic_time() < queue.lease_end_time;
  return is_contended ? &queue.holder_filter : nullptr;
}

void ConflictQueues::remove_unused_queues() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  std::erase_if(queues_, [now](const auto& entry) {
    return entry.second.waiters.empty() && now >= entry.second.lease_end_time;
  });
}

}  // namespace waybill::shard
