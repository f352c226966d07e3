#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "bench/latency_histogram.h"

namespace waybill::bench {

// The measurements of a thread, a generator or several generators. docs/bench.md lists the names.
// Each group has one rule for combining, so that adding reports needs no knowledge of the names.
struct Report {
  using Numbers = std::map<std::string, std::int64_t>;

  void add_report(const Report& other);

  // True if nothing violated a check and the final verification read every shipment.
  bool is_correct() const;

  // Returns one line. Only a report with details can be parsed and merged.
  std::string to_json(bool includes_details) const;
  static Result<Report> parse_json(std::string_view json);
  // Returns a table for people.
  std::string format_summary() const;

  // Combined by maximum.
  std::int64_t duration_us = 0;
  Numbers max_stall_us;
  Numbers max_latency_us_by_second;
  // Generators on one host may watch the same process. Keys are "host:pid".
  Numbers server_cpu_us_by_process;

  // Combined by addition.
  Numbers totals;
  Numbers errors_by_code;
  Numbers operations_by_second;
  Numbers errors_by_second;
  std::map<std::string, LatencyHistogram> latencies;
};

}  // namespace waybill::bench
