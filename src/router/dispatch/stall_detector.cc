#include "router/dispatch/stall_detector.h"

#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "replication/reachability.h"

namespace waybill::router {

StallDetector::StallDetector(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                             replication::ReplicaSetClient& config_client, ShardDirectory& shards,
                             std::function<void()> handle_isolation_change)
    : runtime_(runtime),
      timeout_(options.shard_stall_timeout),
      failover_timeout_(options.get_failover_timeout()),
      check_interval_(options.get_stall_check_interval()),
      rpc_client_(rpc_client),
      config_client_(config_client),
      shards_(shards),
      handle_isolation_change_(std::move(handle_isolation_change)),
      command_waiting_(runtime),
      contact_time_(runtime.get_monotonic_time()),
      isolated_gauge_(runtime.get_metrics().get_gauge(
          "waybill_router_isolated", "1 while this router reaches no shard and refuses hello")),
      tasks_(runtime) {}

void StallDetector::start() {
  if (timeout_ > Duration::zero()) tasks_.spawn(watch_gates());
}

Task<> StallDetector::watch_gates() {
  while (true) {
    if (const std::optional<MonotonicTime> next_check_time = check_gates()) {
      co_await sleep_until(runtime_, *next_check_time);
    } else {
      co_await command_waiting_.wait();
      co_await sleep_for(runtime_, check_interval_);
    }
  }
}

std::optional<MonotonicTime> StallDetector::check_gates() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  MonotonicTime next_check_time = now + check_interval_;
  bool has_waiters = false;
  // A router that has yet to load the shards can serve none of them.
  std::optional<ShardId> stalled_shard;
  if (!shards_.is_loaded()) stalled_shard.emplace();
  for (auto& [shard, state] : shards_.get_shards()) {
    for (ShardGate& gate : state.gates) {
      if (!gate.has_waiters()) {
        gate.record_progress(now);
        continue;
      }
      has_waiters = true;
      if (gate.is_stalled()) stalled_shard = shard;
      const MonotonicTime probe_time = gate.get_progress_time() + check_interval_;
      if (now < probe_time) {
        next_check_time = std::min(next_check_time, probe_time);
      } else if (probed_gates_.emplace(shard, gate.get_kind()).second) {
        tasks_.spawn(probe_gate(shard, state, gate));
      }
    }
  }
  if (stalled_shard && now - contact_time_ >= timeout_ &&
      !std::exchange(is_checking_isolation_, true)) {
    tasks_.spawn(check_isolation(*stalled_shard));
  }
  return has_waiters || stalled_shard ? std::optional(next_check_time) : std::nullopt;
}

Task<> StallDetector::probe_gate(ShardId shard, ShardState& state, ShardGate& gate) {
  const MonotonicTime progress_time = gate.get_progress_time();
  bool is_primary_serving = false;
  if (gate.get_kind() == RequestKind::write) {
    is_primary_serving =
        co_await send_probe(state, RequestKind::read, runtime_.get_deadline_after(check_interval_));
  }
  // If this router has been paused, the probe still gets its half of the timeout.
  MonotonicTime deadline = runtime_.get_deadline_after(timeout_ / 2);
  // A silent primary needs the whole timeout to be recognized as failing over.
  if (!is_primary_serving) deadline = std::max(deadline, progress_time + timeout_);
  bool was_failing_over = false;
  while (!co_await wait_for_progress(state, gate, progress_time, deadline)) {
    const bool is_failing_over = state.client->is_failing_over() &&
                                 runtime_.get_monotonic_time() < progress_time + failover_timeout_;
    // A new primary also gets half of the timeout for its first answer.
    if (!std::exchange(was_failing_over, is_failing_over) && !is_failing_over) {
      handle_stall(shard, gate);
      break;
    }
    WAYBILL_PROBE(runtime_, "router_waited_for_failover");
    deadline = runtime_.get_deadline_after(timeout_ / 2);
  }
  probed_gates_.erase({shard, gate.get_kind()});
}

void StallDetector::handle_stall(ShardId shard, ShardGate& gate) {
  const bool was_stalled = gate.is_stalled();
  gate.record_stall();
  if (!shards_.has_unaffected_traffic(shard)) return;
  // The requests that have queued in the drivers drain at a rate that is inverse to their latency.
  if (!was_stalled && gate.is_full()) runtime_.get_pacer().stop_pacing();
  gate.evict_excess_calls();
}

Task<bool> StallDetector::wait_for_progress(ShardState& state, ShardGate& gate,
                                            MonotonicTime progress_time, MonotonicTime deadline) {
  while (gate.get_progress_time() == progress_time && runtime_.get_monotonic_time() < deadline) {
    const MonotonicTime retry_time = runtime_.get_deadline_after(check_interval_);
    if (co_await send_probe(state, gate.get_kind(), deadline)) {
      WAYBILL_PROBE(runtime_, "router_found_slow_shard_healthy");
      contact_time_ = runtime_.get_monotonic_time();
      gate.record_progress(contact_time_);
    } else {
      co_await sleep_until(runtime_, std::min(deadline, retry_time));
    }
  }
  co_return gate.get_progress_time() != progress_time;
}

Task<bool> StallDetector::send_probe(ShardState& state, RequestKind kind, MonotonicTime deadline) {
  constexpr auto method = messages::shard_methods::check_progress;
  messages::ProgressRequest request;
  request.set_timeout_ms(to_milliseconds(timeout_));
  request.set_awaits_writes(kind == RequestKind::write);
  if (kind != RequestKind::follower_read) {
    co_return (co_await state.client->call_primary_idempotent(method, request, deadline)).ok();
  }
  request.mutable_options()->set_mode(messages::READ_MODE_FOLLOWER);
  co_return (co_await state.client->call_follower(method, request, deadline)).ok();
}

Task<> StallDetector::check_isolation(ShardId stalled_shard) {
  while (co_await is_cut_off(stalled_shard)) {
    set_isolated(true);
    // The shards may have moved to other addresses.
    shards_.start_loading();
    co_await sleep_for(runtime_, check_interval_);
  }
  set_isolated(false);
  contact_time_ = runtime_.get_monotonic_time();
  is_checking_isolation_ = false;
}

Task<bool> StallDetector::is_cut_off(ShardId stalled_shard) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  std::vector<replication::ReplicaSet> replica_sets;
  for (const auto& [shard, state] : shards_.get_shards()) {
    replica_sets.push_back(state.client->get_replica_set());
  }
  if (shards_.is_loaded() && replica_sets.empty()) co_return false;
  if (co_await replication::reaches_any_member(runtime_, rpc_client_, std::move(replica_sets),
                                               start_time + timeout_)) {
    co_return false;
  }
  messages::ReachShardRequest request;
  request.set_shard_id(to_underlying(stalled_shard));
  request.set_timeout_ms(to_milliseconds(timeout_));
  const Result<messages::ReachShardReply> reply = co_await config_client_.call_any_member(
      messages::config_methods::reach_shard, request, runtime_.get_deadline_after(2 * timeout_));
  co_return contact_time_ < start_time && (!reply.ok() || reply->is_reachable());
}

void StallDetector::set_isolated(bool is_isolated) {
  if (is_isolated) {
    for (auto& [shard, state] : shards_.get_shards()) {
      for (ShardGate& gate : state.gates) gate.evict_all_calls();
    }
  }
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  isolated_gauge_.set_value(is_isolated ? 1 : 0);
  if (is_isolated) {
    WAYBILL_PROBE(runtime_, "router_isolated");
    WAYBILL_LOG(runtime_, warning, "router_isolated", "no member of any shard answers");
  } else {
    WAYBILL_LOG(runtime_, info, "router_isolation_ended", "hello is answered again");
  }
  handle_isolation_change_();
}

}  // namespace waybill::router
