#pragma once

#include <optional>
#include <utility>

#include "base/result.h"
#include "runtime/condition.h"

namespace waybill::router {

// The result of one step of an Operation: it is done, or it would block for a stated reason.
class [[nodiscard]] Progress {
 public:
  // Done.
  Progress() = default;
  Progress(Status status) : status_(std::move(status)) {}
  Progress(Error error) : status_(std::move(error)) {}
  // The next step follows `task`, and receives its result.
  Progress(Task<Status> task) : task_(std::move(task)) {}
  // The next step follows a notification of `condition`, or `deadline`.
  Progress(Condition& condition, MonotonicTime deadline)
      : condition_(&condition), deadline_(deadline) {}

  bool is_done() const { return condition_ == nullptr && !task_; }
  // Requires is_done().
  Status take_status() { return std::move(status_); }
  // Null unless that is what the operation waits for.
  Condition* get_condition() const { return condition_; }
  MonotonicTime get_deadline() const { return deadline_; }
  // Requires that the operation waits for a task.
  Task<Status> take_task() { return *std::move(task_); }

 private:
  Status status_;
  Condition* condition_ = nullptr;
  MonotonicTime deadline_;
  std::optional<Task<Status>> task_;
};

// Work that is written as a plain function, which its caller calls again after each wait. So the
// usual case needs no coroutine frame, and only rare waits are tasks. Destroying an operation,
// after the task that it waits for, cancels it. See journal/router_steps.md.
class Operation {
 public:
  Operation() = default;
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  virtual ~Operation() = default;

  // `task_status` is the result of the task that the previous step returned, if it returned one.
  virtual Progress run_step(Status task_status) = 0;
};

// Awaits one task, and ends with its result.
class TaskOperation final : public Operation {
 public:
  explicit TaskOperation(Task<Status> task) : task_(std::move(task)) {}

  Progress run_step(Status task_status) override {
    if (!task_) return task_status;
    return *std::exchange(task_, std::nullopt);
  }

 private:
  std::optional<Task<Status>> task_;
};

// Runs `operation` until it is done.
Task<Status> run_operation(Operation& operation);

// Adapts a task that cannot fail to Progress.
Task<Status> add_status(Task<> task);

}  // namespace waybill::router
