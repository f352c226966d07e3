#include "router/dispatch/catalog_gate.h"

#include "replication/methods.h"

namespace waybill::router {

CatalogGate::CatalogGate(Runtime& runtime, const Options& options,
                         replication::ReplicaSetClient& config_client, ShardDirectory& shards,
                         std::function<void()> handle_check_demand)
    : runtime_(runtime),
      options_(options),
      config_client_(config_client),
      shards_(shards),
      handle_check_demand_(std::move(handle_check_demand)) {}

std::shared_ptr<CatalogGate::Queue> CatalogGate::join_queue(Key key) {
  std::weak_ptr<Queue>& slot = queues_[key];
  std::shared_ptr<Queue> queue = slot.lock();
  if (!queue) slot = queue = std::make_shared<Queue>(*this, std::move(key));
  if (options_.shard_stall_timeout > Duration::zero() && count_excess_commands(*queue) > 0 &&
      queue->tasks.get_task_count() == 0) {
    queue->tasks.spawn(watch_queue(*queue), WorkClass::point);
  }
  return queue;
}

std::int64_t CatalogGate::count_excess_commands(const Queue& queue) const {
  return queue.weak_from_this().use_count() -
         static_cast<std::int64_t>(options_.max_stalled_command_count);
}

Task<> CatalogGate::watch_queue(Queue& queue) {
  const Duration interval = options_.get_stall_check_interval();
  co_await sleep_for(runtime_, interval);
  // The HealthMonitor checks every shard for which a permit is held.
  std::map<ShardId, ShardHealth::Permit> permits;
  const replication::Empty request;
  while (true) {
    bool has_stalled_shard = false;
    for (auto& [shard, state] : shards_.get_shards()) {
      ShardHealth::Permit& permit = permits[shard];
      if (!permit) {
        permit = state.health.acquire_permit(RequestKind::write, runtime_.get_monotonic_time(),
                                             /*is_retry=*/false);
      }
      has_stalled_shard |= state.health.is_stalled(RequestKind::write);
    }
    handle_check_demand_();
    const MonotonicTime next_time = runtime_.get_deadline_after(interval);
    const bool is_blocked =
        has_stalled_shard || !(co_await config_client_.call_primary_idempotent(
                                   replication::get_status_method, request,
                                   runtime_.get_deadline_after(options_.get_failover_timeout())))
                                  .ok();
    queue.is_stalled = is_blocked && shards_.has_unaffected_traffic(std::nullopt);
    if (queue.is_stalled) {
      for (auto count = count_excess_commands(queue); count > 0; --count)
        queue.evicted.notify_one();
    }
    co_await sleep_until(runtime_, next_time);
  }
}

}  // namespace waybill::router
