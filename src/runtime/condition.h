#pragma once

#include <coroutine>
#include <utility>

#include "runtime/runtime.h"

namespace waybill {

// Suspends until notified through `list` (if not null) or until `deadline`.
// Resumes with false on timeout.
class [[nodiscard]] WaitAwaiter {
 public:
  WaitAwaiter(Scheduler& scheduler, WaiterList* list, MonotonicTime deadline)
      : scheduler_(scheduler), list_(list) {
    waiter_.deadline = deadline;
  }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.handle = handle;
    if (list_ != nullptr) list_->push_back(waiter_);
    if (waiter_.deadline != no_deadline) scheduler_.add_timer(waiter_);
  }
  bool await_resume() const noexcept { return !waiter_.timed_out; }

 private:
  Scheduler& scheduler_;
  WaiterList* list_;
  Waiter waiter_;
};

// A condition variable for coroutines. Notification only queues the waiters, which resume later
// in the same turn, so a waiter must check its predicate again:
//
//   while (!is_ready()) {
//     const bool notified = co_await condition.wait(deadline);
//     if (!notified) co_return make_error(ErrorCode::timeout, "...");
//   }
//
// Destroying a Condition leaves its waiters suspended until their deadline.
class Condition {
 public:
  explicit Condition(Runtime& runtime) : scheduler_(&runtime.get_scheduler()) {}

  // Always suspends. Resumes with true when notified and with false at `deadline`.
  WaitAwaiter wait(MonotonicTime deadline = no_deadline) {
    return {*scheduler_, &waiters_, deadline};
  }

  void notify_one() {
    if (!waiters_.empty()) scheduler_->wake(waiters_.front());
  }
  void notify_all() {
    while (!waiters_.empty()) scheduler_->wake(waiters_.front());
  }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  Scheduler* scheduler_;
  WaiterList waiters_;
};

inline WaitAwaiter sleep_until(Runtime& runtime, MonotonicTime deadline) {
  return {runtime.get_scheduler(), nullptr, deadline};
}

inline WaitAwaiter sleep_for(Runtime& runtime, Duration duration) {
  return sleep_until(runtime, runtime.get_deadline_after(duration));
}

template <void (Scheduler::*enqueue)(Waiter&)>
class [[nodiscard]] TurnAwaiter {
 public:
  explicit TurnAwaiter(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.handle = handle;
    (scheduler_.*enqueue)(waiter_);
  }
  void await_resume() const noexcept {}

 private:
  Scheduler& scheduler_;
  Waiter waiter_;
};

// Resumes after the loop has sent its output and polled for I/O. Ends a slice of long work.
inline auto yield(Runtime& runtime) {
  return TurnAwaiter<&Scheduler::wake_in_next_turn>(runtime.get_scheduler());
}

// Resumes once no other coroutine is ready, before the loop sends its output. Batches the work of
// one turn without adding latency. A loop that awaits only this never lets the turn end.
inline auto wait_for_end_of_turn(Runtime& runtime) {
  return TurnAwaiter<&Scheduler::wake_at_end_of_turn>(runtime.get_scheduler());
}

// Mutual exclusion across suspensions: `auto lock = co_await mutex.lock();`. Not fair.
class Mutex {
 public:
  class [[nodiscard]] Lock {
   public:
    explicit Lock(Mutex& mutex) : mutex_(&mutex) { mutex.locked_ = true; }
    Lock(Lock&& other) noexcept : mutex_(std::exchange(other.mutex_, nullptr)) {}
    ~Lock() {
      if (mutex_ == nullptr) return;
      mutex_->locked_ = false;
      // A single woken waiter could be cancelled before it runs, and the others would never wake.
      mutex_->unlocked_.notify_all();
    }

   private:
    Mutex* mutex_;
  };

  explicit Mutex(Runtime& runtime) : unlocked_(runtime) {}

  Task<Lock> lock() {
    while (locked_) co_await unlocked_.wait();
    co_return Lock(*this);
  }
  bool is_locked() const { return locked_; }

 private:
  Condition unlocked_;
  bool locked_ = false;
};

}  // namespace waybill
