#include "runtime/real/thread_executor.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "runtime/real/thread_priority.h"

namespace waybill {

ThreadExecutor::ThreadExecutor(Scheduler& scheduler, EventLoop& loop, std::size_t read_thread_count)
    : scheduler_(scheduler),
      read_thread_count_(read_thread_count),
      completion_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered, so the counter never has to be read.
  loop.add_descriptor(completion_event_.get(), EPOLLIN | EPOLLET, *this);
}

ThreadExecutor::~ThreadExecutor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (LaneState& lane : lanes_) {
    lane.has_work.notify_all();
    for (std::thread& thread : lane.threads) thread.join();
  }
}

void ThreadExecutor::submit_job(BackgroundJob& job) {
  LaneState& lane = lanes_[to_underlying(job.lane)];
  {
    const std::lock_guard lock(mutex_);
    const bool is_saturated = !lane.queue.empty() || lane.running_count == lane.threads.size();
    if (is_saturated && lane.threads.size() < (job.lane == Lane::read ? read_thread_count_ : 1)) {
      lane.threads.emplace_back(&ThreadExecutor::run_worker, this, job.lane);
    }
    lane.queue.push_back(job);
  }
  lane.has_work.notify_one();
}

void ThreadExecutor::cancel_job(BackgroundJob& job) {
  std::unique_lock lock(mutex_);
  job_completed_.wait(lock, [&] { return std::ranges::count(running_jobs_, &job) == 0; });
  job.unlink();
}

void ThreadExecutor::run_worker(Lane lane_id) {
  constexpr const char* thread_names[lane_count] = {"log", "storage", "read", "bulk"};
  ::pthread_setname_np(::pthread_self(), thread_names[to_underlying(lane_id)]);
  if (lane_id == Lane::storage || lane_id == Lane::bulk) mark_thread_as_background();
  LaneState& lane = lanes_[to_underlying(lane_id)];
  std::unique_lock lock(mutex_);
  while (true) {
    lane.has_work.wait(lock, [&] { return is_stopping_ || !lane.queue.empty(); });
    if (is_stopping_) return;
    BackgroundJob& job = lane.queue.front();
    lane.queue.pop_front();
    running_jobs_.push_back(&job);
    ++lane.running_count;
    lock.unlock();
    job.run();
    lock.lock();
    --lane.running_count;
    std::erase(running_jobs_, &job);
    const bool is_signalled = !completed_jobs_.empty();
    completed_jobs_.push_back(job);
    lock.unlock();
    job_completed_.notify_all();
    if (!is_signalled) ::eventfd_write(completion_event_.get(), 1);
    lock.lock();
  }
}

void ThreadExecutor::handle_events(std::uint32_t /*events*/) {
  const std::lock_guard lock(mutex_);
  completed_jobs_.clear_and_dispose([&](BackgroundJob* job) { scheduler_.wake(job->waiter); });
}

}  // namespace waybill
