#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "router/operations/collection_latencies.h"
#include "runtime/runtime.h"

namespace waybill::router {

struct Command;
struct Context;

// The router's metrics and its log of slow operations. The log holds names, never documents.
class CommandMonitor {
 public:
  // `slow_operation_threshold` outlives the monitor, and may change.
  CommandMonitor(Runtime& runtime, const Duration& slow_operation_threshold);

  // `command` is null if the request named none that exists.
  void record_command(const Command* command, const Context& context, const Status& status);
  void record_retry() { retry_count_.increment(); }
  void record_overload_refusal() { overload_refusal_count_.increment(); }
  void record_closed_connection(std::string_view peer_address, std::string_view reason);
  void record_failed_login(std::string_view peer_address, std::string_view user_key,
                           std::string_view cause);
  void set_connection_count(std::size_t count) {
    connection_count_.set_value(static_cast<double>(count));
  }

  // Returns how often `command` has run.
  std::int64_t get_command_count(const Command& command) const;
  const CollectionLatencies& get_collection_latencies() const { return collection_latencies_; }

 private:
  // Limits one event's records per second, so that an outage or a client cannot flood the log.
  struct LogThrottle {
    bool admit_record(MonotonicTime now);

    MonotonicTime window_end;
    int record_count = 0;
  };

  Runtime& runtime_;
  const Duration& slow_operation_threshold_;
  // By index in the command table; null until the command first runs.
  std::vector<Histogram*> durations_;
  CollectionLatencies collection_latencies_;
  Counter& error_count_;
  Counter& retry_count_;
  Counter& overload_refusal_count_;
  Counter& slow_operation_count_;
  Counter& closed_connection_count_;
  Counter& failed_login_count_;
  Gauge& connection_count_;
  LogThrottle slow_operation_throttle_;
  // Of the records in the current window of that throttle.
  Duration max_logged_duration_{};
  LogThrottle closed_connection_throttle_;
  LogThrottle failed_login_throttle_;
};

}  // namespace waybill::router
