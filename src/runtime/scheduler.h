#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <cstdint>

#include "base/time.h"
#include "runtime/work_class.h"

namespace waybill {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
// Base class for elements of an IntrusiveList. An element leaves its list when destroyed.
template <typename Tag = void>
using ListHook = boost::intrusive::list_base_hook<AutoUnlink, boost::intrusive::tag<Tag>>;
template <typename Element, typename Tag = void>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook<Tag>>,
                                             boost::intrusive::constant_time_size<false>>;

// What a task carries across its suspensions.
struct TaskContext {
  WorkClass work_class = WorkClass::point;
  // A request of class point becomes bulk work once its cpu_time exceeds the quantum.
  bool is_request = false;
  // For a request whose caller can stop reading replies. See NodeMemory.
  std::uint16_t caller_id = 0;
  // For a request from another node: its identifier among those of the rpc::Server.
  std::uint32_t request_id = 0;
  // When the request's caller stops waiting. The scheduler does not enforce it.
  MonotonicTime deadline = no_deadline;
  // Time on the loop thread.
  Duration cpu_time{};
};

// A suspended coroutine. It is in at most one list (a wait list or a ready queue), and may also
// have a timer. It lives in the coroutine's frame, so cancellation withdraws both.
struct Waiter : ListHook<> {
  bool operator<(const Waiter& other) const { return deadline < other.deadline; }

  std::coroutine_handle<> handle;
  TaskContext context;
  // When it entered a ready queue.
  MonotonicTime ready_time;
  MonotonicTime deadline = no_deadline;
  bool timed_out = false;
  // At most one of them is linked.
  boost::intrusive::list_member_hook<AutoUnlink> distant_timer_hook;
  boost::intrusive::set_member_hook<AutoUnlink> timer_hook;
};
using WaiterList = IntrusiveList<Waiter>;

// The scheduler's clock, which advances while tasks run.
class WorkClock {
 public:
  // Returns the monotonic time after the given work, which was done since the previous call. The
  // real runtime ignores the arguments; the simulator derives the elapsed time from them. A work
  // unit takes about a microsecond: one small document or key, or one KiB of a large one.
  virtual MonotonicTime measure_work(std::uint64_t resumed_task_count,
                                     std::uint64_t work_unit_count) = 0;

 protected:
  ~WorkClock() = default;
};

// Measurements since the previous call of Scheduler::take_statistics.
struct SchedulerStatistics {
  // The longest time from a poll to the end of its turn.
  Duration max_turn_duration{};
  // The longest time that a ready task waited, or has been waiting.
  PerWorkClass<Duration> max_queue_delays{};
  PerWorkClass<Duration> cpu_times{};
  std::uint64_t demoted_request_count = 0;
};

// One node's ready queues and timers, shared by the real and the simulated runtime. Classes share
// the loop by FairShares. Within a class the order is first in, first out, except that woken point
// tasks precede those that are new or have yielded. Given the WorkClock, a run is deterministic.
class Scheduler {
 public:
  explicit Scheduler(WorkClock& clock) : clock_(clock) {}

  // Stores `handle` and the running task's context in `waiter`. Every awaiter calls it first.
  void suspend_task(Waiter& waiter, std::coroutine_handle<> handle);
  // Removes `waiter` from its wait list, cancels its timer and makes it ready.
  void wake(Waiter& waiter);
  // Makes `waiter` ready behind all ready tasks of its class.
  void wake_last(Waiter& waiter);
  // Wakes `waiter`, with timed_out set, at waiter.deadline.
  void add_timer(Waiter& waiter);
  void wake_at_end_of_turn(Waiter& waiter) { end_of_turn_.push_back(waiter); }
  void wake_in_next_turn(Waiter& waiter) { next_turn_.push_back(waiter); }
  // Runs a new task until its first suspension.
  void run_inline(std::coroutine_handle<> handle, const TaskContext& context);

  // That of the running task, or the default outside tasks.
  const TaskContext& get_context() const { return context_; }
  void set_context(const TaskContext& context);
  // Keeps the running request in its class.
  void prevent_demotion() { context_.is_request = false; }
  // Counts the work, and returns whether the running task has used its quantum since it resumed.
  bool should_yield(std::uint64_t work_unit_count);
  // Whether new work of `work_class` has to wait: it would overtake earlier work of its class,
  // exceed its share, or extend a turn that has used its budget.
  bool should_queue(WorkClass work_class) const;
  bool has_ready_task(WorkClass work_class) const;
  // How long the first ready task of `work_class` has been waiting.
  Duration get_queue_delay(WorkClass work_class) const;
  // The total time for which the loop has been behind: the turns that a control task has waited
  // through, and the excess of the others over a saturated loop's. It includes the running turn.
  Duration get_total_lag() const;
  // Call when a request starts that was queued elsewhere for `delay`. The longer point requests
  // wait, the smaller is the share of bulk work.
  void record_request_delay(WorkClass work_class, Duration delay) {
    if (work_class == WorkClass::point) point_request_delay_ = delay;
    record_queue_delay(work_class, delay);
  }
  // The latest reading of the clock, which is at most one task's step old.
  MonotonicTime get_recent_time() const { return time_; }

  // A turn of the event loop is: begin_turn, input callbacks, run_urgent_tasks, output,
  // run_long_tasks, output, end_turn. So urgent work waits for one quantum of long work at most.
  void begin_turn();
  // Fires the timers that are due at `now`, then resumes control and point tasks until none is
  // ready, they have used the turn's budget, or another class is due.
  void run_urgent_tasks(MonotonicTime now);
  // Resumes bulk and maintenance tasks for up to a quantum.
  void run_long_tasks();
  void end_turn();

  static Duration get_quantum();
  std::uint64_t get_turn_count() const { return turn_count_; }
  // The total time of bulk and maintenance tasks.
  Duration get_long_task_time() const { return long_task_time_; }
  SchedulerStatistics take_statistics();

  // Returns when a turn is next required: MonotonicTime::min() for at once, or no_deadline.
  MonotonicTime get_next_deadline() const;

 private:
  using TimerHook =
      boost::intrusive::member_hook<Waiter, decltype(Waiter::timer_hook), &Waiter::timer_hook>;
  using DistantTimerHook =
      boost::intrusive::member_hook<Waiter, decltype(Waiter::distant_timer_hook),
                                    &Waiter::distant_timer_hook>;

  void record_queue_delay(WorkClass work_class, Duration delay) {
    Duration& max_delay = statistics_.max_queue_delays[work_class];
    max_delay = std::max(max_delay, delay);
  }
  void fire_timers(MonotonicTime now);
  bool has_ready_task() const;
  bool is_turn_exhausted() const;
  void run_ready_tasks(WorkClass first_class, WorkClass last_class, MonotonicTime deadline);
  void resume_first_task(WaiterList& queue);
  void resume_task(std::coroutine_handle<> handle, const TaskContext& context);
  // Reads the clock, and charges the elapsed time to the running task, if there is one.
  void advance_time(std::uint64_t work_unit_count = 0);

  WorkClock& clock_;
  TaskContext context_;
  MonotonicTime time_;
  // When the running task resumed.
  MonotonicTime resume_time_;
  MonotonicTime turn_start_time_;
  MonotonicTime budget_start_time_;
  std::uint64_t turn_count_ = 0;
  // Resumptions that the clock has not been told of.
  std::uint64_t unmeasured_task_count_ = 0;
  bool is_task_running_ = false;
  // The running task has suspended, so time_ is the end of its step.
  bool is_step_measured_ = false;
  // The last run_urgent_tasks left point tasks ready.
  bool has_point_backlog_ = false;
  // Of the point request that started last.
  Duration point_request_delay_{};
  FairShares shares_;
  WaiterList woken_point_tasks_;
  PerWorkClass<WaiterList> ready_;
  WaiterList end_of_turn_;
  WaiterList next_turn_;
  boost::intrusive::multiset<Waiter, TimerHook, boost::intrusive::constant_time_size<false>>
      timers_;
  // Most timeouts are cancelled long before they are due, so they are not ordered until
  // distant_timer_bound_, which none of their deadlines precedes.
  boost::intrusive::list<Waiter, DistantTimerHook, boost::intrusive::constant_time_size<false>>
      distant_timers_;
  MonotonicTime distant_timer_bound_ = no_deadline;
  Duration total_lag_{};
  Duration long_task_time_{};
  SchedulerStatistics statistics_;
};

}  // namespace waybill
