#pragma once

#include <array>
#include <memory>

#include "runtime/executor.h"
#include "simulated_runtime/host.h"
#include "simulated_runtime/mailbox.h"

namespace waybill::simulated_runtime {

// Runs each job atomically after the host's job latency, and resumes its coroutine a little later.
// An unordered pool runs its jobs in random order.
class SimulatedExecutor final : public Executor {
 public:
  SimulatedExecutor(EventQueue& events, Host& host, Scheduler& scheduler,
                    std::shared_ptr<Mailbox> mailbox, Random random)
      : events_(events),
        host_(host),
        scheduler_(scheduler),
        mailbox_(std::move(mailbox)),
        random_(random) {}
  ~SimulatedExecutor() override;

  void submit_job(BackgroundJob& job) override;
  // Half of the jobs that a thread could have started still run.
  void detach_job(std::unique_ptr<BackgroundJob> job) override;

 private:
  struct PoolState {
    IntrusiveList<BackgroundJob> queued_jobs;
    IntrusiveList<BackgroundJob> finished_jobs;
    // Of an ordered pool: the submitted jobs whose latency has not elapsed.
    std::size_t pending_job_count = 0;
  };

  void start_job(ThreadPool pool);
  void run_next_job(ThreadPool pool);
  void resume_next_job(ThreadPool pool);
  // Returns when the disk has transferred `byte_count` more bytes.
  SimulatedTime charge_disk(std::uint64_t byte_count);
  void post_at(SimulatedTime time, void (SimulatedExecutor::*step)(ThreadPool), ThreadPool pool);
  PoolState& get_state(ThreadPool pool) { return pools_[to_underlying(pool)]; }

  EventQueue& events_;
  Host& host_;
  Scheduler& scheduler_;
  std::shared_ptr<Mailbox> mailbox_;
  Random random_;
  std::array<PoolState, thread_pool_count> pools_;
};

}  // namespace waybill::simulated_runtime
