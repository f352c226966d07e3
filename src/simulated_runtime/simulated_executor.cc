#include "simulated_runtime/simulated_executor.h"

namespace waybill::simulated_runtime {
namespace {

constexpr Duration hang_poll_interval = 50ms;

}  // namespace

void SimulatedExecutor::submit_job(BackgroundJob& job) {
  LaneState& state = get_state(job.lane);
  state.queued_jobs.push_back(job);
  const SimulatedTime start_time =
      job.lane == Lane::read ? events_.get_time() : std::max(events_.get_time(), state.idle_time);
  state.idle_time = start_time + host_.job_latency.draw_latency(random_);
  post_at(state.idle_time, &SimulatedExecutor::run_next_job, job.lane);
}

void SimulatedExecutor::run_next_job(Lane lane) {
  LaneState& state = get_state(lane);
  if (state.queued_jobs.empty()) return;
  BackgroundJob& job =
      lane == Lane::read ? random_.choose_element(state.queued_jobs) : state.queued_jobs.front();
  job.unlink();
  state.finished_jobs.push_back(job);
  const std::uint64_t written_bytes = host_.disk.get_written_bytes();
  job.run();
  const SimulatedTime end_time = charge_disk(host_.disk.get_written_bytes() - written_bytes);
  const Duration delay = host_.job_latency.draw_latency(random_) / 4;
  post_at(end_time + delay, &SimulatedExecutor::resume_next_job, lane);
}

void SimulatedExecutor::resume_next_job(Lane lane) {
  LaneState& state = get_state(lane);
  if (state.finished_jobs.empty()) return;
  BackgroundJob& job = state.finished_jobs.front();
  job.unlink();
  scheduler_.wake(job.waiter);
}

SimulatedTime SimulatedExecutor::charge_disk(std::uint64_t byte_count) {
  if (host_.disk_bytes_per_second == 0 || byte_count == 0) return events_.get_time();
  host_.disk_idle_time = std::max(host_.disk_idle_time, events_.get_time()) +
                         get_transfer_time(byte_count, host_.disk_bytes_per_second);
  return host_.disk_idle_time;
}

void SimulatedExecutor::post_at(SimulatedTime time, void (SimulatedExecutor::*step)(Lane),
                                Lane lane) {
  events_.schedule_at(time, [this, step, lane, mailbox = mailbox_] {
    mailbox->post([this, step, lane] {
      if (host_.hung_pools.contains(lane)) {
        post_at(events_.get_time() + hang_poll_interval, step, lane);
      } else {
        (this->*step)(lane);
      }
    });
  });
}

}  // namespace waybill::simulated_runtime
