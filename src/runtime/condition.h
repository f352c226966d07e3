#pragma once

#include <coroutine>
#include <optional>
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
    scheduler_.suspend_task(waiter_, handle);
    if (list_ != nullptr) list_->push_back(waiter_);
    if (waiter_.deadline != no_deadline) scheduler_.add_timer(waiter_);
  }
  bool await_resume() const noexcept { return !waiter_.timed_out; }

 private:
  Scheduler& scheduler_;
  WaiterList* list_;
  Waiter waiter_;
};

// A condition variable for coroutines. Notification only queues the waiters, which resume
// later, so a waiter must check its predicate again:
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
  explicit TurnAwaiter(Scheduler& scheduler, bool should_suspend = true)
      : scheduler_(scheduler), should_suspend_(should_suspend) {}

  bool await_ready() const noexcept { return !should_suspend_; }
  void await_suspend(std::coroutine_handle<> handle) {
    scheduler_.suspend_task(waiter_.emplace(), handle);
    (scheduler_.*enqueue)(*waiter_);
  }
  void await_resume() const noexcept {}

 private:
  Scheduler& scheduler_;
  bool should_suspend_;
  std::optional<Waiter> waiter_;
};

// Counts `work_unit_count` (see WorkClock), and returns whether the running task has used its
// quantum. It costs one reading of the clock. For a loop that cannot suspend by itself.
inline bool should_yield(Runtime& runtime, std::uint64_t work_unit_count = 1) {
  return runtime.get_scheduler().should_yield(work_unit_count);
}

// Suspends only if should_yield. Await it in every loop whose length depends on data:
//
//   for (const Document& document : documents) {
//     process_document(document);
//     co_await yield_if_needed(runtime, count_work_units(document.size()));
//   }
inline auto yield_if_needed(Runtime& runtime, std::uint64_t work_unit_count = 1) {
  return TurnAwaiter<&Scheduler::wake_last>(runtime.get_scheduler(),
                                            should_yield(runtime, work_unit_count));
}

// The work units of handling one item of `byte_count` bytes.
constexpr std::uint64_t count_work_units(std::size_t byte_count) { return 1 + byte_count / 1024; }

inline WorkClass get_work_class(Runtime& runtime) {
  return runtime.get_scheduler().get_context().work_class;
}

// Changes the class of the running task, including the coroutines that await this one, from its
// next suspension on. A request stays in that class however long it runs.
inline void set_work_class(Runtime& runtime, WorkClass work_class) {
  TaskContext context = runtime.get_scheduler().get_context();
  context.work_class = work_class;
  context.is_request = false;
  runtime.get_scheduler().set_context(context);
}

// Keeps the running request in its class. For a request whose work on the loop is bounded: only a
// preemption or a slow CPU can make it exceed a quantum, and then many do. See journal/pacing.md.
inline void prevent_demotion(Runtime& runtime) { runtime.get_scheduler().prevent_demotion(); }

// When the caller of the running request stops waiting, or no_deadline.
inline MonotonicTime get_request_deadline(Runtime& runtime) {
  return runtime.get_scheduler().get_context().deadline;
}

// Makes the running task a new request of class point. While the loop has a backlog, it suspends
// until the requests in progress and the earlier new ones have run. rpc::Server does this itself.
inline auto begin_request(Runtime& runtime) {
  Scheduler& scheduler = runtime.get_scheduler();
  scheduler.set_context({.is_request = true});
  return TurnAwaiter<&Scheduler::wake_last>(scheduler, scheduler.should_queue(WorkClass::point));
}

// Restores the default context, so that the task's next request does not inherit a demotion.
inline void end_request(Runtime& runtime) { runtime.get_scheduler().set_context({}); }

// Always suspends, and resumes after the loop has sent its output and polled for I/O.
inline auto yield(Runtime& runtime) {
  return TurnAwaiter<&Scheduler::wake_in_next_turn>(runtime.get_scheduler());
}

// Resumes after the turn's control and point tasks, before the loop sends its output. Batches the
// work of one turn without adding latency. A loop that awaits only this never lets the turn end.
inline auto wait_for_end_of_turn(Runtime& runtime) {
  return TurnAwaiter<&Scheduler::wake_at_end_of_turn>(runtime.get_scheduler());
}

// Mutual exclusion across suspensions: `auto lock = co_await mutex.lock();`. Tasks get the lock in
// the order of their calls.
class Mutex {
 public:
  class [[nodiscard]] Lock {
   public:
    explicit Lock(Mutex& mutex) : mutex_(&mutex) { mutex.locked_ = true; }
    Lock(Lock&& other) noexcept : mutex_(std::exchange(other.mutex_, nullptr)) {}
    ~Lock() {
      if (mutex_ == nullptr) return;
      mutex_->locked_ = false;
      mutex_->notify_first_ticket();
    }

   private:
    Mutex* mutex_;
  };

  explicit Mutex(Runtime& runtime) : runtime_(runtime) {}

  Task<Lock> lock() {
    if (!locked_ && tickets_.empty()) co_return Lock(*this);
    Ticket ticket(*this);
    while (locked_ || &tickets_.front() != &ticket) co_await ticket.granted.wait();
    co_return Lock(*this);
  }
  bool is_locked() const { return locked_; }

 private:
  struct Ticket : ListHook<> {
    explicit Ticket(Mutex& owner) : mutex(owner), granted(owner.runtime_) {
      mutex.tickets_.push_back(*this);
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    // A task that is cancelled after its notification passes it on.
    ~Ticket() {
      if (!is_linked()) return;  // The mutex has been destroyed.
      unlink();
      mutex.notify_first_ticket();
    }

    Mutex& mutex;
    Condition granted;
  };

  void notify_first_ticket() {
    if (!locked_ && !tickets_.empty()) tickets_.front().granted.notify_one();
  }

  Runtime& runtime_;
  IntrusiveList<Ticket> tickets_;
  bool locked_ = false;
};

}  // namespace waybill
