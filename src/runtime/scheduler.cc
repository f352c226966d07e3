#include "runtime/scheduler.h"

#include "base/prefetch.h"

namespace waybill {
namespace {

// Most of a typical coroutine frame, which leaves the CPU's cache while it waits for a reply.
constexpr std::size_t prefetched_frame_bytes = 896;

void prefetch_next_waiters(const WaiterList& queue) {
  auto next = queue.begin();
  if (next == queue.end()) return;
  prefetch_bytes(next->handle.address(), prefetched_frame_bytes);
  if (++next != queue.end()) prefetch_line(&*next);
}

}  // namespace

void Scheduler::wake(Waiter& waiter) {
  waiter.unlink();
  waiter.timer_hook.unlink();
  ready_.push_back(waiter);
}

void Scheduler::run_turn(MonotonicTime now) {
  ++turn_count_;
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    Waiter& waiter = *timers_.begin();
    waiter.timed_out = true;
    wake(waiter);
  }
  ready_.splice(ready_.end(), next_turn_);
  while (!ready_.empty() || !end_of_turn_.empty()) {
    WaiterList& queue = ready_.empty() ? end_of_turn_ : ready_;
    const std::coroutine_handle<> handle = queue.front().handle;
    queue.pop_front();
    prefetch_next_waiters(queue);
    handle.resume();
  }
}

MonotonicTime Scheduler::get_next_deadline() const {
  if (!ready_.empty() || !end_of_turn_.empty() || !next_turn_.empty()) return MonotonicTime::min();
  return timers_.empty() ? no_deadline : timers_.begin()->deadline;
}

}  // namespace waybill
