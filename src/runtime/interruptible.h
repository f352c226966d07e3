#pragma once

#include <coroutine>
#include <optional>
#include <utility>

#include "runtime/condition.h"

namespace waybill {

// Awaits `task` until `interruption` resumes, without a further coroutine. Resumes with the task's
// result, or else with nullopt, and then cancels the task:
//
//   std::optional<Reply> reply = co_await Interruptible(call_shard(), condition.wait());
template <typename T>
class [[nodiscard]] Interruptible {
 public:
  // `interruption` is a temporary of the same co_await expression, which outlives the suspension.
  Interruptible(Task<T> task, WaitAwaiter&& interruption)
      : task_(std::move(task)),
        completion_(task_.operator co_await()),
        interruption_(interruption) {}

  bool await_ready() { return completion_.await_ready(); }
  void await_suspend(std::coroutine_handle<> handle) {
    completion_.await_suspend(handle);
    interruption_.await_suspend(handle);
  }
  std::optional<T> await_resume() {
    if (!completion_.child.done()) return std::nullopt;
    return completion_.await_resume();
  }

 private:
  Task<T> task_;
  decltype(std::declval<Task<T>>().operator co_await()) completion_;
  WaitAwaiter& interruption_;
};

}  // namespace waybill
