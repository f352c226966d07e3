#include "router/protocol/command_monitor.h"

#include <numeric>

#include "router/commands/command_table.h"
#include "router/context.h"

namespace waybill::router {
namespace {

constexpr int max_log_records_per_second = 10;

std::size_t get_command_index(const Command& command) { return &command - get_commands().data(); }

CollectionLatencies::Kind get_latency_kind(const Command& command) {
  using Kind = CollectionLatencies::Kind;
  if (command.has_trait(CommandTrait::writes_documents)) return Kind::write;
  return command.has_trait(CommandTrait::reads_documents) ? Kind::read : Kind::other;
}

std::string format_profile(const Context& context, Duration duration) {
  const OperationProfile& profile = context.profile;
  const Duration wait_time = profile.shard_time + profile.retry_time + profile.config_time;
  return fmt::format(
      "plan={} keys_examined={} documents_examined={} shard_count={} call_count={} "
      "slowest_shard={} slowest_call_ms={} shard_ms={} retry_ms={} config_ms={} router_ms={}",
      profile.format_plan(), profile.examined_key_count, profile.examined_document_count,
      profile.shards.size(), profile.call_count,
      profile.shards.empty() ? "" : context.services.shards.get_shard_name(profile.slowest_shard),
      to_milliseconds(profile.slowest_call_time), to_milliseconds(profile.shard_time),
      to_milliseconds(profile.retry_time), to_milliseconds(profile.config_time),
      to_milliseconds(std::max(duration - wait_time, Duration::zero())));
}

}  // namespace

CommandMonitor::CommandMonitor(Runtime& runtime, const Duration& slow_operation_threshold)
    : runtime_(runtime),
      slow_operation_threshold_(slow_operation_threshold),
      durations_(get_commands().size()),
      error_count_(runtime.get_metrics().get_counter("waybill_command_errors_total",
                                                     "Client commands answered with ok: 0")),
      retry_count_(runtime.get_metrics().get_counter(
          "waybill_router_retries_total", "Attempts repeated after a refusal or a failure")),
      overload_refusal_count_(runtime.get_metrics().get_counter(
          "waybill_overload_refusals_total", "Client commands refused because of overload")),
      slow_operation_count_(runtime.get_metrics().get_counter(
          "waybill_slow_operations_total", "Client commands slower than the threshold")),
      closed_connection_count_(runtime.get_metrics().get_counter(
          "waybill_client_connections_closed_total",
          "Client connections closed for a protocol error, a timeout or a limit")),
      failed_login_count_(runtime.get_metrics().get_counter("waybill_authentication_failures_total",
                                                            "Client logins that were refused")),
      connection_count_(runtime.get_metrics().get_gauge("waybill_client_connections",
                                                        "Open client connections")) {}

void CommandMonitor::record_command(const Command* command, const Context& context,
                                    const Status& status) {
  if (!status.ok()) error_count_.increment();
  // The duration of an awaitable hello is the client's choice.
  if (command == nullptr || command->has_trait(CommandTrait::handshake)) return;
  Histogram*& histogram = durations_[get_command_index(*command)];
  if (histogram == nullptr) {
    histogram = &runtime_.get_metrics().get_histogram("waybill_command_duration_seconds",
                                                      "Duration of client commands",
                                                      fmt::format("command=\"{}\"", command->name));
  }
  const Duration duration = runtime_.get_monotonic_time() - context.start_time;
  histogram->record_duration(duration);
  collection_latencies_.record_command(context.request.collection_name, get_latency_kind(*command),
                                       context.profile);
  if (duration < slow_operation_threshold_) return;
  slow_operation_count_.increment();
  // The commands that a long one has delayed must not keep it out of the log.
  const MonotonicTime now = context.start_time + duration;
  if (now >= slow_operation_throttle_.window_end) max_logged_duration_ = {};
  if (!slow_operation_throttle_.admit_record(now) && duration <= 2 * max_logged_duration_) return;
  max_logged_duration_ = std::max(max_logged_duration_, duration);
  WAYBILL_LOG(runtime_, info, "slow_operation",
              "command={} namespace={} duration_ms={} result={} client={} application={} user={} "
              "{} shape={}",
              command->name, context.request.get_namespace(), to_milliseconds(duration),
              status.ok() ? "ok" : get_code_name(status.error().code),
              context.connection.peer_address, context.connection.application_name,
              context.connection.user_name, format_profile(context, duration),
              context.format_shape());
}

void CommandMonitor::record_closed_connection(std::string_view peer_address,
                                              std::string_view reason) {
  closed_connection_count_.increment();
  if (!closed_connection_throttle_.admit_record(runtime_.get_monotonic_time())) return;
  WAYBILL_LOG(runtime_, warning, "client_connection_closed", "client={}: {}", peer_address, reason);
}

void CommandMonitor::record_failed_login(std::string_view peer_address, std::string_view user_key,
                                         std::string_view cause) {
  failed_login_count_.increment();
  if (!failed_login_throttle_.admit_record(runtime_.get_monotonic_time())) return;
  WAYBILL_LOG(runtime_, warning, "authentication_failed", "peer={} user={} cause={}", peer_address,
              user_key, cause);
}

std::int64_t CommandMonitor::get_command_count(const Command& command) const {
  const Histogram* histogram = durations_[get_command_index(command)];
  if (histogram == nullptr) return 0;
  return static_cast<std::int64_t>(
      std::reduce(histogram->get_buckets().begin(), histogram->get_buckets().end()));
}

bool CommandMonitor::LogThrottle::admit_record(MonotonicTime now) {
  if (now >= window_end) *this = {.window_end = now + 1s};
  return ++record_count <= max_log_records_per_second;
}

}  // namespace waybill::router
