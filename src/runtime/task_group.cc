#include "runtime/task_group.h"

namespace waybill {

struct TaskGroup::Root {
  using promise_type = RootPromise;
  RootPromise& promise;
};

// The frame of a spawned task. It destroys itself on completion.
struct TaskGroup::RootPromise {
  RootPromise(TaskGroup& owner, Task<>& /*task*/) : group(owner) {
    membership.handle = std::coroutine_handle<RootPromise>::from_promise(*this);
    start.handle = membership.handle;
    group.roots_.push_back(membership);
    ++group.task_count_;
  }
  ~RootPromise() {
    --group.task_count_;
    group.finished_.notify_all();
  }

  Root get_return_object() { return {*this}; }
  std::suspend_always initial_suspend() const noexcept { return {}; }
  std::suspend_never final_suspend() const noexcept { return {}; }
  void return_void() const {}
  [[noreturn]] void unhandled_exception() const noexcept { std::terminate(); }

  TaskGroup& group;
  Membership membership;
  Waiter start;
};

TaskGroup::Root TaskGroup::run_root(Task<> task) {
  // A local variable is destroyed before the promise, and a parameter after it.
  const Task<> owned_task = std::move(task);
  co_await owned_task;
}

void TaskGroup::spawn(Task<> task) { spawn(std::move(task), select_class()); }

void TaskGroup::spawn(Task<> task, WorkClass work_class) {
  Waiter& start = run_root(std::move(task)).promise.start;
  start.context.work_class = work_class;
  scheduler_.wake(start);
}

void TaskGroup::spawn_inline(Task<> task) { spawn_inline(std::move(task), select_class()); }

void TaskGroup::spawn_inline(Task<> task, WorkClass work_class) {
  scheduler_.run_inline(run_root(std::move(task)).promise.start.handle, {work_class});
}

void TaskGroup::spawn_subrequest(Task<> task) {
  scheduler_.run_inline(run_root(std::move(task)).promise.start.handle, scheduler_.get_context());
}

void TaskGroup::cancel_all() {
  while (!roots_.empty()) roots_.back().handle.destroy();
}

Task<> TaskGroup::wait_until_below(std::size_t limit) {
  while (task_count_ >= limit) co_await finished_.wait();
}

}  // namespace waybill
