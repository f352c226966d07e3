#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/agreed_clock.h"
#include "base/hybrid_clock.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/delay_gauge.h"
#include "runtime/pacer.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace waybill {

class ClockChecks;
class Executor;
class FileSystem;
class Network;
class NodeMemory;
class Reactor;

// Everything that one process of one node may observe or affect. It outlives the node's objects.
// All methods are for the loop thread; background jobs may use only the FileSystem.
class Runtime : public WorkClock {
 public:
  Runtime() = default;
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  virtual ~Runtime() = default;

  // Reads the clock on every call (about 25 ns).
  // Bound long work with yield_if_needed, which also has an effect in the simulator.
  virtual MonotonicTime get_monotonic_time() = 0;
  // The CPU time that the loop thread has used. It costs a system call.
  virtual Duration get_cpu_time() = 0;
  // For how long the loop thread has been ready to run while other threads had the CPUs. It costs
  // a few system calls. Zero if the kernel does not report it.
  virtual Duration get_run_queue_time() { return {}; }
  // This host's wall clock, which may be wrong by any amount. Use get_wall_time.
  virtual WallTime read_host_clock() = 0;
  // Uniform 64 bits: cryptographically secure in the real runtime, seeded in the simulator.
  virtual std::uint64_t generate_random() = 0;
  virtual Network& get_network() = 0;
  virtual FileSystem& get_file_system() = 0;
  virtual Executor& get_executor() = 0;
  // Fails if the process is at its limit of threads or file descriptors. The result must not
  // outlive this runtime.
  virtual Result<std::unique_ptr<Reactor>> start_reactor() = 0;
  // Stops the node as a crash would, for example after a failed log sync. The real runtime does
  // not return. The simulator returns, discards all later output and destroys the node.
  virtual void stop_on_fatal_error(std::string_view reason) = 0;

  // Returns a value in [0, bound). Requires bound > 0.
  std::uint64_t generate_random_below(std::uint64_t bound) { return generate_random() % bound; }
  // Returns a value in [minimum, maximum].
  Duration generate_random_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(generate_random_below((maximum - minimum).count() + 1));
  }
  MonotonicTime get_deadline_after(Duration timeout) { return get_monotonic_time() + timeout; }
  // The wall time on which this node and its peers agree. Until get_agreed_clock().is_confirmed(),
  // it is the host's, and must not decide anything that cannot be undone.
  WallTime get_wall_time() {
    return agreed_clock_.correct_time(read_host_clock(), get_monotonic_time());
  }
  // get_wall_time minus the monotonic time.
  AgreedClock::Offset get_wall_offset() {
    return AgreedClock::get_offset(get_wall_time(), get_monotonic_time());
  }
  // Returns a time greater than every hybrid time that this node has generated or observed.
  HybridTime generate_hybrid_time() {
    const WallTime host_time = read_host_clock();
    const MonotonicTime now = get_monotonic_time();
    return hybrid_clock_.generate_time(
        agreed_clock_.is_current(now) ? agreed_clock_.correct_time(host_time, now) : WallTime());
  }
  // Null except on a member whose clock monitor runs.
  const std::shared_ptr<ClockChecks>& get_clock_checks() const { return clock_checks_; }
  void set_clock_checks(std::shared_ptr<ClockChecks> checks) { clock_checks_ = std::move(checks); }

  AgreedClock& get_agreed_clock() { return agreed_clock_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Pacer& get_pacer() { return pacer_; }
  HybridClock& get_hybrid_clock() { return hybrid_clock_; }
  MetricsRegistry& get_metrics() { return metrics_; }
  IntrusiveList<DelayGauge>& get_delay_gauges() { return delay_gauges_; }
  Logger& get_logger() { return logger_; }
  // See memory_budget.h.
  NodeMemory& get_memory();

  // `counts` has one element per probe name and outlives the runtime.
  void set_probe_counts(ProbeCounts* counts) { probe_counts_ = counts; }
  void record_probe(std::size_t index) {
    if (probe_counts_ != nullptr) ++(*probe_counts_)[index];
  }

  // True if a function that could complete at once should act as if it had to wait. Only the
  // simulator sets a percentage, so that it covers the slow path of each Step.
  bool should_force_slow_path() {
    return slow_path_percent_ != 0 && generate_random_below(100) < slow_path_percent_;
  }
  // Requires `percent` < 100.
  void set_slow_path_percent(std::uint8_t percent) { slow_path_percent_ = percent; }

 private:
  std::uint8_t slow_path_percent_ = 0;
  Scheduler scheduler_{*this};
  // Created on first use.
  std::shared_ptr<NodeMemory> memory_;
  Pacer pacer_;
  IntrusiveList<DelayGauge> delay_gauges_;
  AgreedClock agreed_clock_;
  std::shared_ptr<ClockChecks> clock_checks_;
  HybridClock hybrid_clock_;
  MetricsRegistry metrics_;
  Logger logger_;
  ProbeCounts* probe_counts_ = nullptr;
};

}  // namespace waybill
