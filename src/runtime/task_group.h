#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "runtime/condition.h"

namespace waybill {

// Owns concurrently running tasks and cancels those that remain when it is destroyed. Declare it
// after every member that its tasks use, so that it is destroyed first.
class TaskGroup {
 public:
  // Each task has `work_class`, or else the class of the task that spawns it. Give a class to a
  // group whose tasks serve others than their creator.
  explicit TaskGroup(Runtime& runtime, std::optional<WorkClass> work_class = std::nullopt)
      : scheduler_(runtime.get_scheduler()), work_class_(work_class), finished_(runtime) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel_all(); }

  // Makes `task` ready.
  void spawn(Task<> task);
  void spawn(Task<> task, WorkClass work_class);
  // Runs `task` until its first suspension before returning.
  void spawn_inline(Task<> task);
  void spawn_inline(Task<> task, WorkClass work_class);
  // As spawn_inline, for a part of the running request: it also inherits the deadline and the
  // demotion to bulk work.
  void spawn_subrequest(Task<> task);

  // Destroys every task. Neither this nor the destructor may be called by a task of this group.
  void cancel_all();

  // Suspends until fewer than `limit` tasks remain.
  Task<> wait_until_below(std::size_t limit);
  Task<> wait_until_empty() { return wait_until_below(1); }
  std::size_t get_task_count() const { return task_count_; }

 private:
  struct Root;
  struct RootPromise;
  struct Membership : ListHook<> {
    std::coroutine_handle<> handle;
  };

  Root run_root(Task<> task);
  WorkClass select_class() const {
    return work_class_.value_or(scheduler_.get_context().work_class);
  }

  Scheduler& scheduler_;
  std::optional<WorkClass> work_class_;
  Condition finished_;
  IntrusiveList<Membership> roots_;
  std::size_t task_count_ = 0;
};

namespace task_internal {

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Condition* finished) {
  result.emplace(co_await task);
  if (finished != nullptr) finished->notify_all();
}

}  // namespace task_internal

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> when_all(Runtime& runtime, std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskGroup group(runtime);
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    group.spawn_subrequest(
        task_internal::store_result(std::move(tasks[index]), slots[index], nullptr));
  }
  co_await group.wait_until_empty();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Returns the result of `task`, or cancels it and returns nullopt at `deadline`.
template <typename T>
Task<std::optional<T>> run_with_deadline(Runtime& runtime, Task<T> task, MonotonicTime deadline) {
  std::optional<T> result;
  Condition finished(runtime);
  TaskGroup group(runtime);
  group.spawn_subrequest(task_internal::store_result(std::move(task), result, &finished));
  if (!result) co_await finished.wait(deadline);
  co_return result;
}

}  // namespace waybill
