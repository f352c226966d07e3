#include "router/transaction/snapshot_opener.h"

#include "messages/transaction_methods.h"

namespace waybill::router {
namespace {

// A shard is overdue after this long, or after several times the duration of its last exchange.
constexpr Duration min_overdue_delay = 250ms;
constexpr int overdue_factor = 4;
constexpr Duration call_timeout = 5s;
constexpr Duration retry_delay = 50ms;
// A shard records for 65 s after its last use.
constexpr Duration broadcast_interval = 30s;

}  // namespace

std::uint64_t SnapshotOpener::request_exchange(ShardId shard) {
  Exchange& exchange = exchanges_[shard];
  const std::uint64_t number = exchange.required_number = exchange.sent_number + 1;
  if (!std::exchange(exchange.is_running, true))
    tasks_.spawn_inline(run_exchanges(shard, exchange));
  return number;
}

Task<> SnapshotOpener::run_exchanges(ShardId shard, Exchange& exchange) {
  while (exchange.sent_number < exchange.required_number) {
    ++exchange.sent_number;
    const messages::OpenSnapshotRequest request = std::exchange(exchange.next_request, {});
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    if (exchange.overdue_time == no_deadline) {
      exchange.overdue_time =
          start_time + std::max(min_overdue_delay, overdue_factor * exchange.last_duration);
    }
    replication::ReplicaSetClient& client = *shards_.find_shard(shard)->client;
    const Result<messages::OpenSnapshotReply> reply = co_await client.call_primary_idempotent(
        messages::transaction_methods::open_snapshot, request, start_time + call_timeout);
    if (reply.ok()) {
      exchange.answered_number = exchange.sent_number;
      exchange.last_reply = *reply;
      exchange.overdue_time = no_deadline;
      exchange.last_duration = runtime_.get_monotonic_time() - start_time;
    } else {
      co_await sleep_for(runtime_, retry_delay);
    }
    answered_.notify_all();
  }
  exchange.is_running = false;
}

Task<std::vector<std::uint32_t>> SnapshotOpener::open_available_shards(MonotonicTime deadline) {
  std::vector<std::pair<ShardId, std::uint64_t>> numbers;
  for (const auto& [shard, state] : shards_.get_shards()) {
    if (state.is_listed) numbers.emplace_back(shard, request_exchange(shard));
  }
  std::vector<std::uint32_t> opened_ids;
  for (const auto& [shard, number] : numbers) {
    const Exchange& exchange = exchanges_.at(shard);
    while (exchange.answered_number < number &&
           runtime_.get_monotonic_time() < std::min(deadline, exchange.overdue_time)) {
      if (!exchange.is_running) request_exchange(shard);
      co_await answered_.wait(std::min(deadline, exchange.overdue_time));
    }
    if (exchange.answered_number >= number) opened_ids.push_back(to_underlying(shard));
  }
  next_broadcast_time_ = runtime_.get_deadline_after(broadcast_interval);
  co_return opened_ids;
}

bool SnapshotOpener::is_broadcast_due() const {
  return runtime_.get_scheduler().get_recent_time() >= next_broadcast_time_;
}

Task<> SnapshotOpener::announce_retry(std::uint64_t retry_hash, MonotonicTime deadline) {
  for (const auto& [shard, state] : shards_.get_shards()) {
    if (state.is_listed) exchanges_[shard].next_request.add_retry_hashes(retry_hash);
  }
  co_await open_available_shards(deadline);
}

bool SnapshotOpener::is_retry_announced(ShardId shard, std::uint64_t retry_hash) const {
  return std::ranges::count(exchanges_.at(shard).last_reply.retry_hashes(), retry_hash) > 0;
}

Task<Result<HybridTime>> SnapshotOpener::open_shards(std::vector<ShardId> shards,
                                                     MonotonicTime deadline) {
  std::vector<std::pair<ShardId, std::uint64_t>> numbers;
  for (const ShardId shard : shards) {
    if (shards_.find_shard(shard) == nullptr)
      CO_RETURN_IF_ERROR(co_await shards_.reload_shards(deadline));
    if (shards_.find_shard(shard) == nullptr)
      co_return make_error(ErrorCode::unavailable, "the address of shard {} is unknown", shard);
    numbers.emplace_back(shard, request_exchange(shard));
  }
  HybridTime applied_time{};
  for (const auto& [shard, number] : numbers) {
    const Exchange& exchange = exchanges_.at(shard);
    while (exchange.answered_number < number) {
      // The caller's routing table is stale, and its retry refreshes it.
      if (!shards_.find_shard(shard)->is_listed) {
        co_return make_error(ErrorCode::unavailable, "shard {} has been removed",
                             shards_.get_shard_name(shard));
      }
      if (!exchange.is_running) request_exchange(shard);
      if (co_await answered_.wait(deadline)) continue;
      co_return make_error(ErrorCode::timeout, "shard {} did not open a snapshot by the deadline",
                           shards_.get_shard_name(shard));
    }
    applied_time = std::max(applied_time, HybridTime{exchange.last_reply.applied_time()});
  }
  co_return applied_time;
}

}  // namespace waybill::router
