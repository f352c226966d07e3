#include "router/dispatch/shard_gate.h"

#include <array>
#include <limits>

#include "base/identifiers.h"

namespace waybill::router {
namespace {

std::string make_labels(std::string_view shard_name, RequestKind kind) {
  constexpr std::array kind_names{"read", "write", "follower_read"};
  return fmt::format(R"(shard="{}",kind="{}")", shard_name, kind_names[to_underlying(kind)]);
}

}  // namespace

ShardGate::ShardGate(Runtime& runtime, const Options& options, std::string_view shard_name,
                     RequestKind kind)
    : kind_(kind),
      max_answer_delay_(std::max(options.shard_stall_timeout, options.attempt_timeout)),
      limit_(options.shard_stall_timeout > Duration::zero()
                 ? options.max_stalled_command_count
                 : std::numeric_limits<std::size_t>::max()),
      evicted_(runtime),
      durations_(runtime.get_metrics().get_histogram("waybill_shard_request_duration_seconds",
                                                     "Duration of this router's calls to a shard",
                                                     make_labels(shard_name, kind))),
      error_count_(runtime.get_metrics().get_counter(
          "waybill_shard_request_errors_total",
          "Calls to a shard that failed, timed out or were refused by this router",
          make_labels(shard_name, kind))),
      stalled_gauge_(runtime.get_metrics().get_gauge(
          "waybill_shard_stalled", "1 while commands wait for a shard that answers no probe",
          make_labels(shard_name, kind))) {}

void ShardGate::record_call(MonotonicTime start_time, MonotonicTime now, bool is_answered) {
  durations_.record_duration(now - start_time);
  if (!is_answered) {
    error_count_.increment();
  } else if (now - start_time < max_answer_delay_) {
    is_failing_ = false;
    record_progress(now);
  }
}

void ShardGate::record_progress(MonotonicTime now) {
  progress_time_ = now;
  if (std::exchange(is_stalled_, false)) stalled_gauge_.set_value(0);
}

void ShardGate::record_stall() {
  is_stalled_ = is_failing_ = true;
  stalled_gauge_.set_value(1);
}

void ShardGate::evict_excess_calls() {
  for (std::size_t count = waiting_count_; count > limit_; --count) evicted_.notify_one();
}

}  // namespace waybill::router
