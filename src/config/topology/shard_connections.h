#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/scoped_count.h"
#include "config/catalog/catalog.h"
#include "config/options.h"
#include "messages/node.pb.h"
#include "messages/shard_administration.pb.h"
#include "replication/replica_set_client.h"

namespace waybill::config {

// Calls the primaries of the catalog's shards.
class ShardConnections {
 public:
  // See CatalogVerifier::wait_for_shard.
  using ShardWaiter = std::function<Task<Status>(ShardId shard, bool needs_current_version)>;

  ShardConnections(Runtime& runtime, const Options& options, rpc::Client& client,
                   const Catalog& catalog, rpc::SetIdSource get_config_set_id,
                   ShardWaiter wait_for_shard)
      : runtime_(runtime),
        options_(options),
        client_(client),
        catalog_(catalog),
        get_config_set_id_(std::move(get_config_set_id)),
        wait_for_shard_(std::move(wait_for_shard)) {}

  // Sends an idempotent request. `shard_wait` is how long the shard
  // may take beyond the ordinary timeout. Fails with shard_not_found if the shard was removed.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_shard(ShardId shard, rpc::Method<Request, Reply> method,
                                 std::type_identity_t<Request> request, Duration shard_wait = {}) {
    // A shard logs a change of the catalog before its effect. A fenced range does not wait for
    // that.
    bool needs_current_version = requires { request.config_set_id(); } &&
                                 !std::is_same_v<Request, messages::FinishMigrationRequest>;
    // Nor does a collection that waits for the reversal of its rename.
    if constexpr (std::is_same_v<Request, messages::RenameIncarnationRequest>)
      needs_current_version = request.shard_version() == 0;
    CO_RETURN_IF_ERROR(co_await wait_for_shard_(shard, needs_current_version));
    co_return co_await send_request(shard, method, std::move(request), shard_wait);
  }

  // As call_shard, but also to a shard that has not confirmed the catalog.
  template <typename Request, typename Reply>
  Task<Result<Reply>> send_request(ShardId shard, rpc::Method<Request, Reply> method,
                                   std::type_identity_t<Request> request,
                                   Duration shard_wait = {}) {
    if constexpr (requires { request.config_set_id(); })
      request.set_config_set_id(get_config_set_id_());
    CO_ASSIGN_OR_RETURN(const auto connection, get_connection(shard));
    if constexpr (requires { request.config_set_id(); } &&
                  !std::is_same_v<Request, messages::ClaimShardRequest>) {
      // Until its claim, a format 1 shard may be a set that has formed from empty disks.
      if (catalog_.shards.at(shard).set_id() == 0) {
        co_return make_error(ErrorCode::unavailable, "the identity of {} is not confirmed",
                             connection->get_replica_set().name());
      }
    }
    co_return co_await connection->call_primary_idempotent(
        method, request, runtime_.get_deadline_after(options_.shard_call_timeout + shard_wait));
  }

  // Repeats call_shard until the shard answers or has been removed. `request` must outlive the
  // task.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_until_answered(ShardId shard, rpc::Method<Request, Reply> method,
                                          const std::type_identity_t<Request>& request,
                                          Duration shard_wait = {}) {
    std::optional<ScopedCount> failing_call;
    for (std::uint64_t failure_count = 1;; ++failure_count) {
      Result<Reply> reply = co_await call_shard(shard, method, request, shard_wait);
      if (reply.ok() || reply.error().code == ErrorCode::shard_not_found) co_return reply;
      if (!failing_call) failing_call.emplace(failing_call_counts_[shard]);
      log_failure(shard, method.id, reply.error(), failure_count);
      co_await sleep_for(runtime_, options_.retry_delay);
    }
  }

  // As call_until_answered, with at most max_limited_call_count calls of `method` per shard at a
  // time. For the calls that every collection of a database makes at once, which would otherwise
  // time out in the shard's queue.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_with_limit(ShardId shard, rpc::Method<Request, Reply> method,
                                      const std::type_identity_t<Request>& request) {
    const std::uint64_t slot = request.incarnation() % max_limited_call_count;
    Mutex& mutex = call_mutexes_.try_emplace({shard, method.id, slot}, runtime_).first->second;
    const Mutex::Lock lock = co_await mutex.lock();
    co_return co_await call_until_answered(shard, method, request);
  }

  // Runs call_until_answered for all `shards` in parallel.
  template <typename Request, typename Reply>
  Task<> call_each_until_answered(const std::vector<ShardId>& shards,
                                  rpc::Method<Request, Reply> method,
                                  const std::type_identity_t<Request>& request) {
    std::vector<Task<Result<Reply>>> calls;
    calls.reserve(shards.size());
    for (const ShardId shard : shards) calls.push_back(call_until_answered(shard, method, request));
    co_await when_all(runtime_, std::move(calls));
  }

  // True while a call_until_answered to `shard` is being repeated after a failure.
  bool has_failing_call(ShardId shard) const {
    const auto found = failing_call_counts_.find(shard);
    return found != failing_call_counts_.end() && found->second > 0;
  }

  // `peer` and `request` must outlive the task.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_member(const rpc::Peer& peer, rpc::Method<Request, Reply> method,
                                  const std::type_identity_t<Request>& request,
                                  Duration member_wait = {}) {
    co_return co_await client_.call(
        method, peer, request,
        runtime_.get_deadline_after(options_.shard_call_timeout + member_wait));
  }

  // `peer` must outlive the task.
  Task<Result<replication::MemberStatus>> get_member_status(const rpc::Peer& peer);

  Task<Result<messages::ReachShardReply>> reach_shard(const messages::ReachShardRequest& request);
  Task<Result<messages::NodeStatus>> get_node_status(const rpc::Peer& peer);
  Task<Status> retire_member(rpc::Peer peer);

  // Asks the nodes at the request's addresses for the members of their replica set.
  Task<Result<replication::ReplicaSet>> discover_replica_set(
      const messages::AddShardRequest& request);

  // For a set that the catalog does not name yet.
  replication::ReplicaSetClient connect_to_set(replication::ReplicaSet replica_set) {
    return {runtime_, client_, std::move(replica_set), options_.shard_client};
  }

 private:
  using Connection = std::shared_ptr<replication::ReplicaSetClient>;

  // A prime, because the first incarnation of each second is a multiple of a power of two.
  static constexpr std::uint64_t max_limited_call_count = 31;

  Result<Connection> get_connection(ShardId shard);
  void log_failure(ShardId shard, std::uint16_t method_id, const Error& error,
                   std::uint64_t failure_count);

  Runtime& runtime_;
  const Options& options_;
  rpc::Client& client_;
  const Catalog& catalog_;
  rpc::SetIdSource get_config_set_id_;
  ShardWaiter wait_for_shard_;
  std::map<ShardId, Connection> connections_;
  std::map<ShardId, std::size_t> failing_call_counts_;
  // By shard, method and slot.
  std::map<std::tuple<ShardId, std::uint16_t, std::uint64_t>, Mutex> call_mutexes_;
  // The version of the catalog's shards that connections_ reflects.
  std::uint64_t shards_version_ = 0;
};

}  // namespace waybill::config
