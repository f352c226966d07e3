#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"

namespace waybill::router {

struct Command;
struct Context;

// The router's metrics and its log of slow operations. The log holds names, never documents.
class CommandMonitor {
 public:
  CommandMonitor(Runtime& runtime, Duration slow_operation_threshold);

  // `command` is null if the request named none that exists.
  void record_command(const Command* command, const Context& context, const Status& status);
  void record_retry() { retry_count_.increment(); }
  void record_overload_refusal() { overload_refusal_count_.increment(); }
  void record_closed_connection(std::string_view peer_address, std::string_view reason);
  void set_connection_count(std::size_t count) {
    connection_count_.set_value(static_cast<double>(count));
  }

  // Returns how often `command` has run.
  std::int64_t get_command_count(const Command& command) const;

 private:
  // Limits the records per second, so that an outage or a client cannot flood the log.
  bool admit_log_record();

  Runtime& runtime_;
  Duration slow_operation_threshold_;
  // By index in the command table; null until the command first runs.
  std::vector<Histogram*> durations_;
  Counter& error_count_;
  Counter& retry_count_;
  Counter& overload_refusal_count_;
  Counter& slow_operation_count_;
  Counter& closed_connection_count_;
  Gauge& connection_count_;
  MonotonicTime log_window_end_;
  int log_window_record_count_ = 0;
};

}  // namespace waybill::router
