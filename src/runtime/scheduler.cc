#include "runtime/scheduler.h"

#include <utility>

#include "base/prefetch.h"

namespace waybill {
namespace {

// The time after which a task should yield, and the time of a turn's bulk and maintenance tasks
// together. See journal/scheduler.md for both values.
constexpr Duration quantum = 100us;
// The time of a turn's control and point tasks. A longer turn shares its system calls among more
// requests.
constexpr Duration turn_budget = 1ms;
// Bulk work is charged once for each turn_budget that point requests wait, up to this many times.
// That leaves it 1.5% of an overloaded loop.
constexpr Duration::rep max_bulk_cost_factor = 16;
// A timer that is due later than this is probably a timeout, which rarely fires.
constexpr Duration min_distant_timer_delay = 20ms;
// Most of a typical coroutine frame, which leaves the CPU's cache while it waits for a reply.
constexpr std::size_t prefetched_frame_bytes = 896;

void prefetch_next_waiters(const WaiterList& queue) {
  auto next = queue.begin();
  if (next == queue.end()) return;
  prefetch_bytes(next->handle.address(), prefetched_frame_bytes);
  if (++next != queue.end()) prefetch_line(&*next);
}

}  // namespace

void Scheduler::suspend_task(Waiter& waiter, std::coroutine_handle<> handle) {
  advance_time();
  is_step_measured_ = true;
  waiter.handle = handle;
  waiter.context = context_;
}

void Scheduler::wake(Waiter& waiter) {
  waiter.unlink();
  waiter.distant_timer_hook.unlink();
  waiter.timer_hook.unlink();
  waiter.ready_time = time_;
  // The other classes' tasks are long, so their wake-ups could starve new work.
  const WorkClass work_class = waiter.context.work_class;
  (work_class == WorkClass::point ? woken_point_tasks_ : ready_[work_class]).push_back(waiter);
}

void Scheduler::wake_last(Waiter& waiter) {
  waiter.unlink();
  waiter.ready_time = time_;
  ready_[waiter.context.work_class].push_back(waiter);
}

void Scheduler::add_timer(Waiter& waiter) {
  if (waiter.deadline < time_ + min_distant_timer_delay) {
    timers_.insert(waiter);
    return;
  }
  distant_timer_bound_ =
      distant_timers_.empty() ? waiter.deadline : std::min(distant_timer_bound_, waiter.deadline);
  distant_timers_.push_back(waiter);
}

void Scheduler::fire_timers(MonotonicTime now) {
  if (distant_timer_bound_ <= now) {
    distant_timer_bound_ = no_deadline;
    distant_timers_.clear_and_dispose([this](Waiter* waiter) { timers_.insert(*waiter); });
  }
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    Waiter& waiter = *timers_.begin();
    waiter.timed_out = true;
    wake(waiter);
  }
}

void Scheduler::run_inline(std::coroutine_handle<> handle, const TaskContext& context) {
  advance_time();
  const TaskContext outer_context = context_;
  const MonotonicTime outer_resume_time = resume_time_;
  const bool was_task_running = is_task_running_;
  resume_task(handle, context);
  context_ = outer_context;
  resume_time_ = outer_resume_time;
  is_task_running_ = was_task_running;
}

void Scheduler::set_context(const TaskContext& context) {
  if (context.work_class != context_.work_class || context.is_request) advance_time();
  context_ = context;
}

bool Scheduler::should_yield(std::uint64_t work_unit_count) {
  advance_time(work_unit_count);
  return time_ - resume_time_ >= quantum;
}

bool Scheduler::should_queue(WorkClass work_class) const {
  if (!ready_[work_class].empty()) return true;
  if (work_class == WorkClass::point && has_point_backlog_) return true;
  // A running task has been selected already, and its request begins with its step.
  if (is_task_running_ && work_class == context_.work_class) return false;
  if (work_class >= WorkClass::bulk) return true;
  if (work_class == WorkClass::point && is_turn_exhausted()) return true;
  return work_class != shares_.find_next_class([&](WorkClass candidate) {
    return candidate == work_class || has_ready_task(candidate);
  });
}

Duration Scheduler::get_queue_delay(WorkClass work_class) const {
  const auto get_delay = [&](const WaiterList& queue) {
    return queue.empty() ? Duration() : std::max(Duration(), time_ - queue.front().ready_time);
  };
  const Duration delay = get_delay(ready_[work_class]);
  return work_class == WorkClass::point ? std::max(delay, get_delay(woken_point_tasks_)) : delay;
}

void Scheduler::begin_turn() {
  advance_time();
  if (turn_count_++ == 0) {
    // The tasks that were spawned before the clock's first reading have not been waiting.
    for (Waiter& waiter : woken_point_tasks_) waiter.ready_time = time_;
    for (WaiterList& queue : ready_) {
      for (Waiter& waiter : queue) waiter.ready_time = time_;
    }
  }
  turn_start_time_ = budget_start_time_ = time_;
}

void Scheduler::run_urgent_tasks(MonotonicTime now) {
  advance_time();
  fire_timers(now);
  while (!next_turn_.empty()) wake_last(next_turn_.front());
  // Input callbacks may have used the budget, but must not keep the tasks from running.
  if (is_turn_exhausted()) budget_start_time_ = time_;
  run_ready_tasks(WorkClass::control, WorkClass::point, budget_start_time_ + turn_budget);
}

void Scheduler::run_long_tasks() {
  if (has_ready_task(WorkClass::bulk) || has_ready_task(WorkClass::maintenance)) {
    advance_time();
    run_ready_tasks(WorkClass::bulk, WorkClass::maintenance, time_ + quantum);
  }
  if (has_ready_task()) return;
  shares_ = {};
  point_request_delay_ = {};
}

void Scheduler::end_turn() {
  advance_time();
  total_lag_ = get_total_lag();
  statistics_.max_turn_duration =
      std::max(statistics_.max_turn_duration, time_ - std::exchange(turn_start_time_, time_));
}

Duration Scheduler::get_total_lag() const {
  const Duration turn_duration = time_ - turn_start_time_;
  if (get_queue_delay(WorkClass::control) > turn_duration) return total_lag_ + turn_duration;
  // A turn also receives input before its tasks, and sends their output.
  return total_lag_ + std::max(Duration(), turn_duration - 3 * turn_budget);
}

Duration Scheduler::get_quantum() { return quantum; }

SchedulerStatistics Scheduler::take_statistics() {
  for (const WorkClass work_class : work_classes) {
    record_queue_delay(work_class, get_queue_delay(work_class));
  }
  return std::exchange(statistics_, {});
}

MonotonicTime Scheduler::get_next_deadline() const {
  if (has_ready_task() || !end_of_turn_.empty() || !next_turn_.empty()) return MonotonicTime::min();
  return std::min(timers_.empty() ? no_deadline : timers_.begin()->deadline,
                  distant_timers_.empty() ? no_deadline : distant_timer_bound_);
}

bool Scheduler::has_ready_task(WorkClass work_class) const {
  return !ready_[work_class].empty() ||
         (work_class == WorkClass::point && !woken_point_tasks_.empty());
}

bool Scheduler::has_ready_task() const {
  return std::ranges::any_of(work_classes, [&](WorkClass each) { return has_ready_task(each); });
}

bool Scheduler::is_turn_exhausted() const { return time_ - budget_start_time_ >= turn_budget; }

// Stops at `deadline`, and when the shares select a class outside [first_class, last_class].
void Scheduler::run_ready_tasks(WorkClass first_class, WorkClass last_class,
                                MonotonicTime deadline) {
  const bool is_urgent = last_class < WorkClass::bulk;
  while (true) {
    // Urgent tasks that wake after the output has been sent wait for the next turn in any case.
    const std::optional<WorkClass> next = shares_.find_next_class([&](WorkClass each) {
      return has_ready_task(each) && (each >= first_class || has_point_backlog_);
    });
    if (next && *next >= first_class && *next <= last_class && time_ < deadline) {
      shares_.begin_service(*next);
      const bool has_woken_task = *next == WorkClass::point && !woken_point_tasks_.empty();
      resume_first_task(has_woken_task ? woken_point_tasks_ : ready_[*next]);
    } else if (!end_of_turn_.empty()) {
      end_of_turn_.front().ready_time = time_;
      resume_first_task(end_of_turn_);
    } else {
      break;
    }
  }
  context_ = {};
  if (is_urgent) has_point_backlog_ = has_ready_task(WorkClass::point);
}

void Scheduler::resume_first_task(WaiterList& queue) {
  const Waiter& waiter = queue.front();
  queue.pop_front();
  prefetch_next_waiters(queue);
  record_queue_delay(waiter.context.work_class, time_ - waiter.ready_time);
  resume_task(waiter.handle, waiter.context);
  is_task_running_ = false;
}

void Scheduler::resume_task(std::coroutine_handle<> handle, const TaskContext& context) {
  context_ = context;
  resume_time_ = time_;
  is_task_running_ = true;
  ++unmeasured_task_count_;
  handle.resume();
  if (!std::exchange(is_step_measured_, false)) advance_time();
}

void Scheduler::advance_time(std::uint64_t work_unit_count) {
  const MonotonicTime now =
      clock_.measure_work(std::exchange(unmeasured_task_count_, 0), work_unit_count);
  const Duration elapsed = std::max(Duration(), now - std::exchange(time_, now));
  if (!is_task_running_) return;
  context_.cpu_time += elapsed;
  // An interruption by the kernel is not multiplied.
  if (context_.work_class == WorkClass::bulk) {
    const auto cost_factor =
        std::clamp<Duration::rep>(point_request_delay_ / turn_budget, 1, max_bulk_cost_factor);
    shares_.charge_cost(WorkClass::bulk,
                        (cost_factor - 1) * std::min(elapsed, turn_budget).count());
  }
  statistics_.cpu_times[context_.work_class] += elapsed;
  if (context_.work_class >= WorkClass::bulk) {
    long_task_time_ += elapsed;
    shares_.charge_cost(context_.work_class, elapsed.count());
  } else {
    // A step that the kernel interrupted must not cost its class the following turns.
    shares_.charge_cost(context_.work_class, std::min(elapsed, turn_budget).count());
  }
  // The step ran on the share of point work. Charged to bulk work, such steps would starve it.
  if (context_.is_request && context_.work_class == WorkClass::point &&
      context_.cpu_time >= quantum) {
    context_.work_class = WorkClass::bulk;
    ++statistics_.demoted_request_count;
  }
}

}  // namespace waybill
