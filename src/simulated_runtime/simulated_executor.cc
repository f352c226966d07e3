#include "simulated_runtime/simulated_executor.h"

namespace waybill::simulated_runtime {
namespace {

constexpr Duration hang_poll_interval = 50ms;

}  // namespace

SimulatedExecutor::~SimulatedExecutor() {
  for (PoolState& state : pools_) {
    state.queued_jobs.clear_and_dispose(std::default_delete<BackgroundJob>());
    state.finished_jobs.clear_and_dispose(std::default_delete<BackgroundJob>());
  }
}

void SimulatedExecutor::submit_job(BackgroundJob& job) {
  PoolState& state = get_state(job.pool);
  state.queued_jobs.push_back(job);
  if (!is_ordered(job.pool) || ++state.pending_job_count == 1) start_job(job.pool);
}

// The latency is drawn at the start of a job, so a slow disk delays none that starts after it.
void SimulatedExecutor::start_job(ThreadPool pool) {
  const SimulatedTime end_time = events_.get_time() + host_.job_latency.draw_latency(random_);
  post_at(end_time, &SimulatedExecutor::run_next_job, pool);
  if (!is_ordered(pool)) return;
  events_.schedule_at(end_time, [this, pool, mailbox = mailbox_] {
    if (mailbox->is_open && --get_state(pool).pending_job_count > 0) start_job(pool);
  });
}

void SimulatedExecutor::detach_job(std::unique_ptr<BackgroundJob> job) {
  const IntrusiveList<BackgroundJob>& queue = get_state(job->pool).queued_jobs;
  const auto is_job = [&](const BackgroundJob& queued) { return &queued == job.get(); };
  const bool may_be_running = is_ordered(job->pool) ? !queue.empty() && is_job(queue.front())
                                                    : std::ranges::any_of(queue, is_job);
  if (may_be_running && random_.draw_boolean()) job.release()->is_detached = true;
}

void SimulatedExecutor::run_next_job(ThreadPool pool) {
  PoolState& state = get_state(pool);
  if (state.queued_jobs.empty()) return;
  BackgroundJob& job =
      !is_ordered(pool) ? random_.choose_element(state.queued_jobs) : state.queued_jobs.front();
  job.unlink();
  state.finished_jobs.push_back(job);
  const std::uint64_t written_bytes = host_.disk.get_written_bytes();
  job.run();
  const SimulatedTime end_time = charge_disk(host_.disk.get_written_bytes() - written_bytes);
  const Duration delay = host_.job_latency.draw_latency(random_) / 4;
  post_at(end_time + delay, &SimulatedExecutor::resume_next_job, pool);
}

void SimulatedExecutor::resume_next_job(ThreadPool pool) {
  PoolState& state = get_state(pool);
  if (state.finished_jobs.empty()) return;
  BackgroundJob& job = state.finished_jobs.front();
  job.unlink();
  finish_job(scheduler_, job);
}

SimulatedTime SimulatedExecutor::charge_disk(std::uint64_t byte_count) {
  if (host_.disk_bytes_per_second == 0 || byte_count == 0) return events_.get_time();
  host_.disk_idle_time = std::max(host_.disk_idle_time, events_.get_time()) +
                         get_transfer_time(byte_count, host_.disk_bytes_per_second);
  return host_.disk_idle_time;
}

void SimulatedExecutor::post_at(SimulatedTime time, void (SimulatedExecutor::*step)(ThreadPool),
                                ThreadPool pool) {
  events_.schedule_at(time, [this, step, pool, mailbox = mailbox_] {
    mailbox->post([this, step, pool] {
      if (host_.hung_pools.contains(pool)) {
        post_at(events_.get_time() + hang_poll_interval, step, pool);
      } else {
        (this->*step)(pool);
      }
    });
  });
}

}  // namespace waybill::simulated_runtime
