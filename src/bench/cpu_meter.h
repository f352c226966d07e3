#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "bench/report.h"

namespace waybill::bench {

// Measures the CPU time, user and kernel, of processes on this host and of this process.
class CpuMeter {
 public:
  // Fails if a process does not exist.
  static Status check_processes(const std::vector<int>& pids);

  // Starts measuring.
  explicit CpuMeter(const std::vector<int>& pids);

  // A process that exits keeps the time of its last sample.
  void take_sample();
  void write_report(Report& report) const;

 private:
  struct Interval {
    std::int64_t start_us = 0;
    std::int64_t end_us = 0;
  };

  // This process has key 0.
  std::map<int, Interval> intervals_by_pid_;
};

}  // namespace waybill::bench
