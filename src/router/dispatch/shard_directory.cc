#include "router/dispatch/shard_directory.h"

#include <algorithm>

#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "replication/commit_evidence.pb.h"
#include "replication/methods.h"

namespace waybill::router {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration poll_timeout = 1s;

}  // namespace

ShardDirectory::ShardDirectory(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                               replication::ReplicaSetClient& config_client,
                               routing::RoutingCache& routing_cache)
    : runtime_(runtime),
      options_(options),
      rpc_client_(rpc_client),
      config_client_(config_client),
      routing_cache_(routing_cache),
      poll_timer_(runtime, poll_interval, poll_timeout),
      poll_ended_(runtime),
      load_(runtime, Backoff(options.minimum_backoff, options.routing.maximum_backoff),
            [this] { return load_shards(); }),
      tasks_(runtime) {
  tasks_.spawn(poll_after_pauses());
}

// A router that runs learns of changes through observe_version.
Task<> ShardDirectory::poll_after_pauses() {
  while (true) {
    const MonotonicTime deadline = co_await poll_timer_.begin_poll();
    if (has_missed_poll()) co_await load_.wait_for_load(deadline);
    poll_timer_.end_poll();
    poll_ended_.notify_all();
  }
}

Task<> ShardDirectory::wait_for_poll() {
  while (has_missed_poll()) co_await poll_ended_.wait(no_deadline);
}

Task<Status> ShardDirectory::reload_shards(MonotonicTime deadline) {
  const bool is_loaded = co_await load_.wait_for_load(deadline);
  if (is_loaded) co_return {};
  co_return make_error(ErrorCode::timeout, "the config service did not list the shards in time");
}

Task<Status> ShardDirectory::load_shards() {
  using messages::config_methods::list_shards;
  messages::ListShardsRequest request;
  request.set_is_linearizable(has_missed_poll());
  const MonotonicTime deadline = runtime_.get_deadline_after(options_.attempt_timeout);
  Task<Result<messages::ListShardsReply>> call =
      request.is_linearizable()
          ? config_client_.call_primary_idempotent(list_shards, request, deadline)
          : config_client_.call_any_member(list_shards, request, deadline);
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply reply, co_await call);
  install_shards(reply);
  if (version_ >= announced_version_) co_return {};
  co_return make_error(ErrorCode::follower_lagging, "a config member lacks shards_version={}",
                       announced_version_);
}

void ShardDirectory::observe_version(std::uint64_t version) {
  if (version <= std::max(version_, announced_version_)) return;
  announced_version_ = version;
  start_loading();
}

void ShardDirectory::install_shards(const messages::ListShardsReply& reply) {
  // A catalog without shards may be on empty disks, which the original ones can yet replace.
  if (!reply.shards().empty()) config_client_.expect_set_id(reply.config_set_id());
  cluster_version_ = std::max(cluster_version_, ClusterVersion{reply.cluster_version()});
  rpc_client_.get_identity().cluster->version = cluster_version_;
  if (reply.version() < version_) return;
  version_ = reply.version();
  for (auto& [shard, state] : shards_) state.is_listed = reply.shards().empty() && state.is_listed;
  for (const messages::ShardRecord& record : reply.shards()) {
    const ShardId shard{record.id()};
    replication::ReplicaSet replica_set = messages::make_replica_set(record);
    std::string serialized_set = replica_set.SerializeAsString();
    ShardState& state = shards_.try_emplace(shard, runtime_, options_, record.name()).first->second;
    shards_by_id_.resize(std::max<std::size_t>(shards_by_id_.size(), record.id() + 1));
    shards_by_id_[record.id()] = &state;
    state.is_listed = true;
    if (state.client != nullptr && state.serialized_set == serialized_set) continue;
    state.serialized_set = std::move(serialized_set);
    replication::CommitEvidence evidence;
    if (state.client != nullptr) {
      evidence = state.client->get_commit_evidence();
      replaced_clients_.push_back(std::move(state.client));
    }
    state.client = std::make_unique<replication::ReplicaSetClient>(
        runtime_, rpc_client_, std::move(replica_set), options_.replica_set_client);
    if (evidence.set_id() == record.set_id())
      state.client->observe_commit_time(HybridTime{evidence.time()});
  }
}

void ShardDirectory::update_memory_list(ShardId shard) {
  const ShardState& state = *find_shard(shard);
  memory_lists_.resize(shards_by_id_.size());
  PrefetchList& list = memory_lists_[to_underlying(shard)] = {};
  list.add_bytes(&state, sizeof(ShardState));
  state.client->list_memory(list);
}

bool ShardDirectory::has_unaffected_traffic(std::optional<ShardId> shard) {
  return std::ranges::any_of(shards_, [shard](auto& entry) {
    auto& [other_shard, state] = entry;
    return other_shard != shard && !state.health.is_failing(RequestKind::read) &&
           !state.health.is_failing(RequestKind::write);
  });
}

std::vector<std::string> ShardDirectory::list_commit_evidence() const {
  std::vector<std::string> messages;
  messages.reserve(shards_.size());
  for (const auto& [shard, state] : shards_) {
    messages.push_back(state.client->get_commit_evidence().SerializeAsString());
  }
  return messages;
}

std::string ShardDirectory::get_shard_name(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? fmt::format("{}", shard)
                                : found->second.client->get_replica_set().name();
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
  for (const auto& [shard, state] : shards_) {
    calls.push_back(state.client->call_primary(replication::get_status_method, request, deadline));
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
