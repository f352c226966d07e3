#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <optional>

#include "base/scoped_count.h"
#include "rpc/admission.h"
#include "rpc/method.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace waybill::rpc {

// The root coroutine of a request on the server. Unlike a task of a TaskGroup, it can wait in a
// queue before it starts, and can be cancelled by itself. It destroys itself on completion.
struct RequestTask : ListHook<> {
  struct Creation {
    using promise_type = RequestTask;
    RequestTask& request;
  };

  // The result has not started, and must be added to a list that destroys it.
  static Creation create(Task<> task) {
    const Task<> owned_task = std::move(task);
    co_await owned_task;
  }

  std::coroutine_handle<> get_handle() {
    return std::coroutine_handle<RequestTask>::from_promise(*this);
  }

  Creation get_return_object() { return {*this}; }
  std::suspend_always initial_suspend() const noexcept { return {}; }
  std::suspend_never final_suspend() const noexcept { return {}; }
  void return_void() const {}
  [[noreturn]] void unhandled_exception() const noexcept { std::terminate(); }

  // A constructor keeps the coroutine's arguments from initializing the members.
  RequestTask() = default;

  std::uint64_t call_id = 0;
  TaskContext context;
  Cancellation cancellation = Cancellation::before_start;
  Admission admission;
  MonotonicTime arrival_time;
  // Its memory while it is queued.
  std::size_t byte_count = 0;
  // Its share of the server's limit on large requests.
  std::optional<ScopedCount> large_request_charge;
};

}  // namespace waybill::rpc
