#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>

#include "runtime/task_group.h"

namespace waybill::node {

// The rate, errors and latency of this router's calls to each shard during the last ten minutes.
class ShardHistory {
 public:
  static constexpr Duration sample_interval = 2s;
  static constexpr Duration retention = 10min;

  explicit ShardHistory(Runtime& runtime) : runtime_(runtime) {}

  // Samples the router's metrics. Never returns.
  Task<> run_sampling();
  // Returns a BSON document. `ages_s` has the age of each sample, oldest first, and each element of
  // `shards` has arrays of as many values. A latency is zero for a sample without calls.
  std::string describe_history() const;

 private:
  // Index 0 is for reads, and 1 for writes.
  struct Totals {
    std::array<Histogram::Buckets, 2> buckets{};
    std::uint64_t error_count = 0;
  };
  struct Figures {
    float calls_per_second = 0;
    float errors_per_second = 0;
    // Zero without calls.
    std::array<float, 2> p99_ms{};
  };
  struct Shard {
    Totals totals;
    // Parallel to sample_times_.
    std::deque<Figures> samples;
  };

  static Figures compute_figures(const Totals& previous, const Totals& current, Duration interval);
  std::map<std::string, Totals> read_totals() const;
  void record_sample(Duration interval);

  Runtime& runtime_;
  std::deque<MonotonicTime> sample_times_;
  std::map<std::string, Shard> shards_;
};

}  // namespace waybill::node
