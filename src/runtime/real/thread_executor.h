#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/executor.h"
#include "runtime/real/event_loop.h"

namespace waybill {

// Runs each lane's jobs on its own threads and reports completions through an eventfd.
class ThreadExecutor final : public Executor, Pollable {
 public:
  ThreadExecutor(Scheduler& scheduler, EventLoop& loop, std::size_t read_thread_count);
  ~ThreadExecutor() override;

  void submit_job(BackgroundJob& job) override;
  void cancel_job(BackgroundJob& job) override;

 private:
  struct LaneState {
    IntrusiveList<BackgroundJob> queue;
    std::condition_variable has_work;
    std::vector<std::thread> threads;
    std::size_t running_count = 0;
  };

  void run_worker(Lane lane);
  void handle_events(std::uint32_t events) override;

  Scheduler& scheduler_;
  std::size_t read_thread_count_;
  FileDescriptor completion_event_;

  // Guards all members below, and the list hooks of submitted jobs.
  std::mutex mutex_;
  std::array<LaneState, lane_count> lanes_;
  std::vector<const BackgroundJob*> running_jobs_;
  IntrusiveList<BackgroundJob> completed_jobs_;
  std::condition_variable job_completed_;
  bool is_stopping_ = false;
};

}  // namespace waybill
