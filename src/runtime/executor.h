#pragma once

#include <cstdint>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/runtime.h"

namespace waybill {

// A queue of blocking jobs with its own threads, which start on first use.
enum class Lane : std::uint8_t {
  log,      // One thread, in submission order: log writes and syncs.
  storage,  // One thread, in submission order: storage writes, flushes and checkpoints.
  read,     // Several threads, in any order: cache misses.
  bulk,     // One thread, in submission order: long scans, file copies, password hashing.
};
inline constexpr std::size_t lane_count = 4;

struct BackgroundJob : ListHook<> {
  virtual void run() = 0;

  Lane lane = Lane::read;
  // The executor passes it to Scheduler::wake, on the loop thread, after run() has returned.
  Waiter waiter;

 protected:
  ~BackgroundJob() = default;
};

class Executor {
 public:
  virtual ~Executor() = default;
  virtual void submit_job(BackgroundJob& job) = 0;
  // Forgets a submitted job that has not been resumed. If it is running, blocks until it returns.
  virtual void cancel_job(BackgroundJob& job) = 0;
};

template <typename Function>
class [[nodiscard]] BackgroundAwaiter final : BackgroundJob {
 public:
  using Value = std::invoke_result_t<Function&>;

  BackgroundAwaiter(Executor& executor, Lane job_lane, Function function)
      : executor_(executor), function_(std::move(function)) {
    lane = job_lane;
  }
  ~BackgroundAwaiter() {
    if (is_pending_) executor_.cancel_job(*this);
  }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter.handle = handle;
    is_pending_ = true;
    executor_.submit_job(*this);
  }
  Value await_resume() {
    is_pending_ = false;
    if constexpr (!std::is_void_v<Value>) return std::move(*value_);
  }

 private:
  void run() override {
    if constexpr (std::is_void_v<Value>) {
      function_();
    } else {
      value_.emplace(function_());
    }
  }

  Executor& executor_;
  Function function_;
  std::optional<std::conditional_t<std::is_void_v<Value>, bool, Value>> value_;
  bool is_pending_ = false;
};

// Runs the blocking `function` on a background thread and resumes with its result:
//
//   Status status = co_await run_in_background(runtime, Lane::log, [&] { return file.sync(); });
//
// Capture by reference. That is safe under cancellation, which skips a job that has not started
// and blocks on one that has. `function` must not touch data that the loop thread may change.
template <typename Function>
BackgroundAwaiter<Function> run_in_background(Runtime& runtime, Lane lane, Function function) {
  return {runtime.get_executor(), lane, std::move(function)};
}

}  // namespace waybill
