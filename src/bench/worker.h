#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/report.h"
#include "bench/shipment_client.h"
#include "runtime/real/real_runtime.h"

namespace waybill::bench {

enum class Phase : std::uint8_t { connect, load, import, run, verify };

// One event loop with its share of the connections and of the open-loop rate.
class Worker {
 public:
  // Counters that another thread may read, and reset, during the run phase.
  struct Progress {
    std::atomic<std::uint64_t> operation_count = 0;
    std::atomic<std::uint64_t> error_count = 0;
    std::atomic<std::uint64_t> max_latency_us = 0;
  };

  Worker(Workload& workload, std::size_t first_connection, std::size_t connection_count);

  RealRuntime& get_runtime() { return runtime_; }
  std::deque<ShipmentClient>& get_clients() { return clients_; }
  Progress& get_progress() { return progress_; }

  // Blocks the calling thread until the phase is complete.
  void run_phase(Phase phase) { runtime_.run_task(run_clients(phase)); }
  // Returns the measurements of the run phase.
  Report make_report();

 private:
  struct Sample {
    Operation operation;
    MonotonicTime scheduled_time;
    MonotonicTime send_time;
    std::uint64_t move_epoch;
  };
  struct Second {
    std::int64_t operation_count = 0;
    std::int64_t error_count = 0;
    std::int64_t max_latency_us = 0;
  };

  struct Latencies {
    LatencyHistogram& select_histogram(Operation operation) {
      return is_write(operation) ? writes : reads;
    }

    LatencyHistogram reads;
    LatencyHistogram writes;
  };
  // Single-key requests.
  struct ShardInterval {
    Latencies latencies;
    std::int64_t max_stall_us = 0;
  };
  struct Interval {
    Latencies latencies;
    std::vector<ShardInterval> shards;
  };

  Task<> run_clients(Phase phase);
  Task<> connect_clients();
  Task<> process_batches(ShipmentClient& client, Phase phase);
  Task<> run_closed_loop(ShipmentClient& client);
  Task<> run_open_loop();
  Task<> send_on_idle_client(MonotonicTime scheduled_time);
  Task<> send_operation(ShipmentClient& client, std::optional<MonotonicTime> scheduled_time);
  MonotonicTime take_scheduled_time();
  void record_sample(const Sample& sample, const ShipmentClient& client, const Status& status);
  void record_stall(const Sample& sample, std::uint64_t position, std::int64_t stall_us,
                    ShardInterval& shard);
  Interval& get_interval(std::size_t second_index);

  Workload& workload_;
  const Options& options_;
  std::size_t first_connection_;
  RealRuntime runtime_;
  std::deque<ShipmentClient> clients_;
  // Open loop only: the idle connections, by router.
  std::vector<std::vector<ShipmentClient*>> pools_;
  std::size_t connected_count_ = 0;
  Random random_;
  MonotonicTime next_scheduled_time_;

  Progress progress_;
  Report report_;
  std::int64_t document_count_ = 0;
  std::array<LatencyHistogram, operation_count> latencies_;
  // Single-key requests, from the time when they were sent.
  LatencyHistogram moving_range_latencies_;
  LatencyHistogram other_range_latencies_;
  LatencyHistogram between_moves_latencies_;
  // One element covers the whole run unless report_interval_seconds is set.
  std::vector<Interval> intervals_;
  std::vector<Second> seconds_;
};

}  // namespace waybill::bench
