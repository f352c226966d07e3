#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/runtime.h"

namespace waybill {

// A queue of jobs with its own threads, which start on first use.
enum class ThreadPool : std::uint8_t {
  log,          // One thread, in submission order: log writes and syncs.
  storage,      // One thread, in submission order: storage writes, flushes and checkpoints.
  bulk,         // One thread, in submission order: file copies, and prefaulting.
  read,         // Several threads, shared by class: cache misses.
  compute,      // Several threads, shared by class: large documents, sorts, cryptography. No disk.
  scan,         // Several threads, shared by class: long scans.
  maintenance,  // Several threads, in any order: file jobs that take seconds, such as scrubs.
  resolver,     // One thread per job: name look-ups.
};
inline constexpr std::size_t thread_pool_count = 8;

constexpr bool is_ordered(ThreadPool pool) { return pool <= ThreadPool::bulk; }

// True once nobody awaits the job's result. A long job may poll it and return early.
using CancellationFlag = std::atomic<bool>;

struct BackgroundJob : ListHook<> {
  virtual ~BackgroundJob() = default;
  virtual void run() = 0;

  ThreadPool pool = ThreadPool::read;
  // Its context has the job's class.
  Waiter waiter;
  // The executor owns the job.
  CancellationFlag is_detached = false;
};

class Executor {
 public:
  virtual ~Executor() = default;
  virtual void submit_job(BackgroundJob& job) = 0;
  // Takes a submitted job whose waiter has not resumed, and destroys it: at once unless it is
  // running, and otherwise when it has returned. Never blocks.
  virtual void detach_job(std::unique_ptr<BackgroundJob> job) = 0;

 protected:
  // For the loop thread, after job.run() has returned.
  static void finish_job(Scheduler& scheduler, BackgroundJob& job) {
    if (job.is_detached) {
      delete &job;
    } else {
      scheduler.wake(job.waiter);
    }
  }
};

template <typename Function>
class FunctionJob final : public BackgroundJob {
  static decltype(auto) call_function(Function& function, const CancellationFlag& flag) {
    if constexpr (std::is_invocable_v<Function&>) {
      return function();
    } else {
      return function(flag);
    }
  }

 public:
  using Value = decltype(call_function(std::declval<Function&>(), is_detached));

  FunctionJob(ThreadPool job_pool, Function function) : function_(std::move(function)) {
    pool = job_pool;
  }

  void run() override {
    if constexpr (std::is_void_v<Value>) {
      call_function(function_, is_detached);
    } else {
      value_.emplace(call_function(function_, is_detached));
    }
  }
  Value take_value() {
    if constexpr (!std::is_void_v<Value>) return std::move(*value_);
  }

 private:
  Function function_;
  std::optional<std::conditional_t<std::is_void_v<Value>, bool, Value>> value_;
};

template <typename Function>
class [[nodiscard]] BackgroundAwaiter {
 public:
  BackgroundAwaiter(Runtime& runtime, Executor& executor, ThreadPool pool, Function function)
      : runtime_(runtime),
        executor_(executor),
        job_(std::make_unique<FunctionJob<Function>>(pool, std::move(function))) {}
  ~BackgroundAwaiter() {
    if (is_pending_) executor_.detach_job(std::move(job_));
  }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    runtime_.get_scheduler().suspend_task(job_->waiter, handle);
    is_pending_ = true;
    executor_.submit_job(*job_);
  }
  FunctionJob<Function>::Value await_resume() {
    is_pending_ = false;
    return job_->take_value();
  }

 private:
  Runtime& runtime_;
  Executor& executor_;
  std::unique_ptr<FunctionJob<Function>> job_;
  bool is_pending_ = false;
};

// Runs `function` on a background thread and resumes with its result:
//
//   Status status = co_await run_in_background(runtime, ThreadPool::log,
//                                              [file = file_] { return file->sync(); });
//
// `function` owns everything that it uses, by value or by shared_ptr; only the FileSystem may be
// captured by reference. Cancellation skips a job that has not started and detaches one that has:
// it runs on, before the later jobs of an ordered pool, and its captures and result are then
// destroyed on the loop thread. `function` may take a `const CancellationFlag&`.
template <typename Function>
BackgroundAwaiter<Function> run_in_background(Runtime& runtime, ThreadPool pool,
                                              Function function) {
  return {runtime, runtime.get_executor(), pool, std::move(function)};
}

// The same on an executor that has no pools, such as an I/O thread.
template <typename Function>
BackgroundAwaiter<Function> run_in_background(Runtime& runtime, Executor& executor,
                                              Function function) {
  return {runtime, executor, ThreadPool::compute, std::move(function)};
}

// Destroys `value` on a background thread, because freeing it would take longer than a quantum.
template <typename Value>
void destroy_in_background(Runtime& runtime, Value value) {
  auto destroy = [owned = std::optional<Value>(std::move(value))]() mutable { owned.reset(); };
  auto job =
      std::make_unique<FunctionJob<decltype(destroy)>>(ThreadPool::compute, std::move(destroy));
  job->is_detached = true;
  runtime.get_executor().submit_job(*job.release());
}

}  // namespace waybill
