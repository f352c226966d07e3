#include "router/dispatch/health_monitor.h"

#include "messages/config_methods.h"
#include "replication/reachability.h"

namespace waybill::router {

HealthMonitor::HealthMonitor(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                             replication::ReplicaSetClient& config_client, ShardDirectory& shards,
                             std::function<void()> handle_isolation_change)
    : runtime_(runtime),
      timeout_(options.shard_stall_timeout),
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

void HealthMonitor::start() {
  if (timeout_ > Duration::zero()) tasks_.spawn(watch_shards());
}

Task<> HealthMonitor::watch_shards() {
  MonotonicTime due_time = runtime_.get_monotonic_time();
  while (true) {
    due_time = assess_shards(runtime_.get_monotonic_time() > due_time + check_interval_);
    if (due_time == no_deadline) {
      co_await command_waiting_.wait();
      due_time = runtime_.get_deadline_after(check_interval_);
    }
    co_await sleep_until(runtime_, due_time);
  }
}

MonotonicTime HealthMonitor::assess_shards(bool was_paused) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  MonotonicTime next_time = no_deadline;
  // A router that has yet to load the shards can serve none of them.
  std::optional<ShardId> stalled_shard;
  if (!shards_.is_loaded()) stalled_shard.emplace();
  for (auto& [shard, state] : shards_.get_shards()) {
    // The shard has not been checked meanwhile.
    if (was_paused) state.health.defer_stalls(now);
    const ShardHealth::Assessment assessment = state.health.assess_stalls(*state.client, now);
    next_time = std::min(next_time, assessment.next_time);
    contact_time_ = std::max(contact_time_, state.client->get_progress_time(RequestKind::read));
    if (!assessment.is_stalled) continue;
    stalled_shard = shard;
    if (shards_.has_unaffected_traffic(shard)) state.health.evict_excess_calls(now);
  }
  if (!stalled_shard) return next_time;
  if (now - contact_time_ >= timeout_ && !std::exchange(is_checking_isolation_, true)) {
    tasks_.spawn(check_isolation(*stalled_shard));
  }
  return std::min(next_time, now + check_interval_);
}

Task<> HealthMonitor::check_isolation(ShardId stalled_shard) {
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

Task<bool> HealthMonitor::is_cut_off(ShardId stalled_shard) {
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

void HealthMonitor::set_isolated(bool is_isolated) {
  if (is_isolated) {
    for (auto& [shard, state] : shards_.get_shards()) state.health.evict_all_calls();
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
