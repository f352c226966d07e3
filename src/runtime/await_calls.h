#pragma once

#include <vector>

#include "runtime/task_group.h"

namespace waybill {

// Awaits `tasks` concurrently; without further coroutines if there is only one.
template <typename T>
Task<std::vector<T>> await_calls(Runtime& runtime, std::vector<Task<T>> tasks) {
  if (tasks.size() != 1) co_return co_await when_all(runtime, std::move(tasks));
  std::vector<T> results;
  T result = co_await tasks.front();
  results.push_back(std::move(result));
  co_return results;
}

}  // namespace waybill
