#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "runtime/executor.h"
#include "runtime/real/event_loop.h"
#include "runtime/task_group.h"

namespace waybill {

// Runs each pool's jobs on its own threads and reports completions through an eventfd. If no
// thread can be created, jobs wait for one.
class ThreadExecutor final : public Executor, Pollable {
 public:
  // No pool but that of name look-ups has more than `read_thread_count` threads.
  ThreadExecutor(Runtime& runtime, EventLoop& loop, std::size_t read_thread_count);
  // Waits for the running jobs, except name look-ups.
  ~ThreadExecutor() override;

  void submit_job(BackgroundJob& job) override;
  void detach_job(std::unique_ptr<BackgroundJob> job) override;

 private:
  struct Pool;
  // Shared with the threads, because those of the resolver pool may outlive the executor.
  struct State;

  static void run_worker(const std::shared_ptr<State>& state, ThreadPool pool_id,
                         std::size_t thread_index);
  std::size_t get_max_thread_count(ThreadPool pool) const;
  void enqueue_job(BackgroundJob& job);
  // Returns false if the system refuses.
  bool add_thread(ThreadPool pool_id);
  Task<> retry_thread_creation();
  void handle_events(std::uint32_t events) override;
  void handle_end_of_turn() override;

  Runtime& runtime_;
  EventLoop& loop_;
  std::size_t read_thread_count_;
  std::shared_ptr<State> state_;
  // Nobody waits for these, so those of a turn share the wake-up of a thread.
  IntrusiveList<BackgroundJob> deferred_jobs_;
  std::vector<std::thread> threads_;
  TaskGroup tasks_;
};

}  // namespace waybill
