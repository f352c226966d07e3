#include "backup/holder_restore.h"

#include "backup/shard_losses.h"
#include "messages/config_methods.h"
#include "messages/global_index_methods.h"
#include "messages/shard_record.h"
#include "routing/routing_table.h"

namespace waybill::backup {
namespace {

using document::KeyInterval;

// Below the timeout of one attempt of call_with_retries, so that a shard can name the cause.
constexpr Duration shard_timeout = 5s;

Task<Result<routing::RoutingTable>> fetch_table(ClusterAccess cluster, std::string name,
                                                IncarnationId incarnation) {
  routing::RoutingRequest request;
  request.set_name(name);
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const routing::RoutingReply reply,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 messages::config_methods::get_routing, request));
  routing::RoutingDelta full_map;
  if (!reply.exists() || !full_map.ParseFromString(reply.delta()) ||
      IncarnationId{full_map.incarnation()} != incarnation) {
    co_return make_error(ErrorCode::namespace_not_found, "{} was dropped or renamed", name);
  }
  co_return routing::RoutingTable::create(full_map);
}

// Adds to `stale_intervals` the keys that have left the shard since `table`.
Task<Status> restore_shard_holders(ClusterAccess cluster, const routing::RoutingTable& table,
                                   const messages::ShardRecord& shard,
                                   std::vector<KeyInterval> intervals,
                                   std::vector<KeyInterval>& stale_intervals) {
  replication::ReplicaSetClient client(cluster.runtime, cluster.client,
                                       messages::make_replica_set(shard));
  messages::RestoreHoldersRequest request;
  messages::RequestHeader& header = *request.mutable_header();
  header.set_incarnation(to_underlying(table.get_incarnation()));
  header.set_routing_version(to_underlying(table.get_version()));
  header.set_shard_version(to_underlying(table.get_shard_version(ShardId{shard.id()})));
  header.set_timeout_ms(to_milliseconds(shard_timeout));
  for (KeyInterval& interval : intervals) {
    while (!interval.empty()) {
      request.mutable_interval()->set_min(interval.min);
      request.mutable_interval()->set_max(interval.max);
      const Result<messages::RestoreHoldersReply> reply = co_await call_with_retries(
          cluster.runtime, client, messages::global_index_methods::restore_holders, request);
      if (reply.ok()) {
        interval.min = reply->resume_key().empty() ? interval.max : reply->resume_key();
      } else if (reply.error().code == ErrorCode::stale_routing) {
        stale_intervals.push_back(interval);
        break;
      } else {
        co_return make_error(reply.error().code,
                             "the unique keys of {} cannot be checked without shard {}: {}; repeat "
                             "the command once that is resolved",
                             table.get_metadata().name(), shard.name(), reply.error().message);
      }
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> restore_holders(ClusterAccess cluster, std::string name, IncarnationId incarnation) {
  std::vector<KeyInterval> remaining(1);
  while (true) {
    CO_ASSIGN_OR_RETURN(const routing::RoutingTable table,
                        co_await fetch_table(cluster, name, incarnation));
    CO_ASSIGN_OR_RETURN(const messages::ListShardsReply shards,
                        co_await list_current_shards(cluster));
    std::map<ShardId, std::vector<KeyInterval>> parts;
    for (KeyInterval& interval : std::exchange(remaining, {})) {
      while (!interval.empty()) {
        const routing::RangeView range = table.find_range(interval.min);
        const std::string max = std::min(interval.max, std::string(range.max));
        parts[range.shard].push_back({std::exchange(interval.min, max), max});
      }
    }
    std::vector<Task<Status>> tasks;
    for (auto& [owner, intervals] : parts) {
      document::normalize_intervals(intervals);
      const auto shard =
          std::ranges::find(shards.shards(), to_underlying(owner), &messages::ShardRecord::id);
      if (shard == shards.shards().end()) {
        std::ranges::move(intervals, std::back_inserter(remaining));
      } else {
        tasks.push_back(
            restore_shard_holders(cluster, table, *shard, std::move(intervals), remaining));
      }
    }
    CO_RETURN_IF_ERROR(co_await run_in_parallel(cluster.runtime, std::move(tasks)));
    if (remaining.empty()) co_return Status();
    co_await sleep_for(cluster.runtime, 100ms);
  }
}

}  // namespace waybill::backup
