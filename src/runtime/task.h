#pragma once

#include <coroutine>
#include <cstddef>
#include <exception>
#include <optional>
#include <utility>

namespace waybill {

template <typename T>
class Step;

namespace task_internal {

struct PromiseBase {
  struct FinalAwaiter {
    bool await_ready() const noexcept { return false; }
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> self) const noexcept {
      return self.promise().continuation;
    }
    void await_resume() const noexcept {}
  };

  std::suspend_always initial_suspend() const noexcept { return {}; }
  FinalAwaiter final_suspend() const noexcept { return {}; }
  [[noreturn]] void unhandled_exception() const noexcept { std::terminate(); }

  std::coroutine_handle<> continuation = std::noop_coroutine();
};

template <typename T>
struct ValuePromise : PromiseBase {
  template <typename U = T>
  void return_value(U&& result) {
    value.emplace(std::forward<U>(result));
  }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct ValuePromise<void> : PromiseBase {
  void return_void() const {}
  void take_value() const {}
};

}  // namespace task_internal

// A lazy coroutine: it starts when awaited, at most once. If it completes without suspending, the
// caller does not suspend either, so nothing else runs in between.
//
// Destroying a suspended Task cancels it: its local variables, including the Task that it awaits,
// are destroyed, and every pending wait is withdrawn. Put clean-up in destructors.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ValuePromise<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  auto operator co_await() const noexcept { return Awaiter{handle_}; }

 private:
  friend class Step<T>;

  using Handle = std::coroutine_handle<promise_type>;

  // Runs the child as an ordinary call. Unlike symmetric transfer, this keeps the stack bounded in
  // a loop of synchronous completions when the compiler emits no tail calls (sanitizer builds).
  struct Awaiter {
    bool await_ready() const {
      child.resume();
      return child.done();
    }
    void await_suspend(std::coroutine_handle<> parent) const noexcept {
      child.promise().continuation = parent;
    }
    T await_resume() const { return child.promise().take_value(); }

    Handle child;
  };

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace waybill
