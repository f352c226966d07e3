#include "router/dispatch/shard_directory.h"

#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "replication/methods.h"

namespace waybill::router {
namespace {

constexpr Duration max_load_backoff = 500ms;

}  // namespace

ShardDirectory::ShardDirectory(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                               replication::ReplicaSetClient& config_client,
                               routing::RoutingCache& routing_cache)
    : runtime_(runtime),
      options_(options),
      rpc_client_(rpc_client),
      config_client_(config_client),
      routing_cache_(routing_cache),
      loaded_(runtime),
      tasks_(runtime) {}

void ShardDirectory::start_loading() {
  last_required_round_ = last_started_round_ + 1;
  if (!std::exchange(is_loading_, true)) tasks_.spawn(run_loads());
}

Task<Status> ShardDirectory::reload_shards(MonotonicTime deadline) {
  start_loading();
  const std::uint64_t required_round = last_required_round_;
  while (last_loaded_round_ < required_round) {
    const bool is_notified = co_await loaded_.wait(deadline);
    if (!is_notified) {
      co_return make_error(ErrorCode::timeout,
                           "the config service did not list the shards in time");
    }
  }
  co_return {};
}

Task<> ShardDirectory::run_loads() {
  const messages::ListShardsRequest request;
  Duration backoff = options_.minimum_backoff;
  while (last_loaded_round_ < last_required_round_) {
    ++last_started_round_;
    const Result<messages::ListShardsReply> reply = co_await config_client_.call_any_member(
        messages::config_methods::list_shards, request,
        runtime_.get_deadline_after(options_.attempt_timeout));
    if (reply.ok()) {
      install_shards(*reply);
      last_loaded_round_ = last_started_round_;
      loaded_.notify_all();
    } else {
      co_await sleep_for(runtime_, runtime_.generate_random_duration(backoff / 2, backoff));
      backoff = std::min(backoff * 2, max_load_backoff);
    }
  }
  is_loading_ = false;
}

void ShardDirectory::install_shards(const messages::ListShardsReply& reply) {
  if (reply.version() < version_) return;
  version_ = reply.version();
  for (const messages::ShardRecord& record : reply.shards()) {
    const ShardId shard{record.id()};
    replication::ReplicaSet replica_set = messages::make_replica_set(record);
    std::string serialized_set = replica_set.SerializeAsString();
    if (serialized_sets_[shard] == serialized_set) continue;
    serialized_sets_[shard] = std::move(serialized_set);
    std::unique_ptr<replication::ReplicaSetClient>& client = clients_[shard];
    if (client != nullptr) replaced_clients_.push_back(std::move(client));
    client = std::make_unique<replication::ReplicaSetClient>(
        runtime_, rpc_client_, std::move(replica_set), options_.replica_set_client);
  }
}

std::string ShardDirectory::get_shard_name(ShardId shard) const {
  const auto found = clients_.find(shard);
  return found == clients_.end() ? fmt::format("{}", shard)
                                 : found->second->get_replica_set().name();
}

void ShardDirectory::report_unreachable_shard(std::string_view collection_name) {
  if (refreshing_collections_.contains(collection_name)) return;
  refreshing_collections_.emplace(collection_name);
  tasks_.spawn(refresh_collection(std::string(collection_name)));
}

Task<> ShardDirectory::synchronize_clock(MonotonicTime deadline) {
  const replication::Empty request;
  std::vector<Task<Result<replication::MemberStatus>>> calls;
  calls.push_back(config_client_.call_primary(replication::get_status_method, request, deadline));
  for (const auto& [shard, client] : clients_) {
    calls.push_back(client->call_primary(replication::get_status_method, request, deadline));
  }
  co_await when_all(runtime_, std::move(calls));
}

Task<> ShardDirectory::refresh_collection(std::string collection_name) {
  WAYBILL_PROBE(runtime_, "router_refreshed_after_unreachable_shard");
  const MonotonicTime interval_end =
      runtime_.get_deadline_after(options_.unreachable_refresh_interval);
  start_loading();
  // The requests that are being retried read the result from the cache.
  [[maybe_unused]] const Result<routing::TablePointer> table =
      co_await routing_cache_.revalidate_table(collection_name, interval_end);
  co_await sleep_until(runtime_, interval_end);
  refreshing_collections_.erase(collection_name);
}

}  // namespace waybill::router
