#pragma once

#include <concepts>
#include <coroutine>
#include <optional>
#include <utility>

#include "runtime/task.h"

namespace waybill {

// What a function returns that rarely has to wait: its result, or else the task that waits and then
// produces the result. So the usual case needs no coroutine frame:
//
//   Step<Result<Page>> read_page(PageId id) {
//     if (std::optional<Page> page = cache_.find_page(id)) return *page;
//     return load_page(id);  // A Task<Result<Page>>.
//   }
//
// Unlike a Task, the function has run when it returns, so await its result at once.
template <typename T>
class [[nodiscard]] Step {
 public:
  template <std::convertible_to<T> Value = T>
  Step(Value&& result) : result_(std::in_place, std::forward<Value>(result)) {}
  Step(Task<T> task) : task_(std::move(task)) {}

  bool is_done() const { return result_.has_value(); }

  bool await_ready() const { return is_done() || task_.operator co_await().await_ready(); }
  void await_suspend(std::coroutine_handle<> parent) const noexcept {
    task_.operator co_await().await_suspend(parent);
  }
  T await_resume() {
    return is_done() ? *std::move(result_) : task_.operator co_await().await_resume();
  }

 private:
  std::optional<T> result_;
  Task<T> task_{typename Task<T>::Handle()};
};

// For a caller that needs a Task and has a Step or a similar awaiter.
template <typename Awaiter>
auto make_task(Awaiter awaiter) -> Task<decltype(awaiter.await_resume())> {
  co_return co_await awaiter;
}

}  // namespace waybill
