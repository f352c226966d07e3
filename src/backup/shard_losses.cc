#include "backup/shard_losses.h"

#include "messages/config_methods.h"
#include "messages/shard_record.h"

namespace waybill::backup {
namespace {

namespace methods = messages::shard_methods;

std::string describe_collection(const LostCollection& collection) {
  const messages::LostRanges& ranges = collection.ranges();
  std::vector<std::string> parts;
  if (const std::size_t count = messages::get_load_intervals(ranges).size(); count > 0) {
    parts.push_back(fmt::format(
        "{} key intervals with {}", count,
        ranges.load_number() == 0 ? "no documents" : "only what an unfinished restore has loaded"));
  }
  if (!ranges.outdated_intervals().empty()) {
    parts.push_back(fmt::format("{} key intervals with an outdated copy of their documents",
                                ranges.outdated_intervals_size()));
  }
  return fmt::format("  {}: {}\n", collection.name(), fmt::join(parts, ", and "));
}

}  // namespace

Task<Result<messages::ListShardsReply>> list_current_shards(ClusterAccess cluster) {
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  co_return co_await call_with_retries(cluster.runtime, cluster.config,
                                       messages::config_methods::list_shards, request);
}

Result<replication::ReplicaSet> find_shard_set(const messages::ListShardsReply& shards,
                                               std::string_view shard_name) {
  const auto record = std::ranges::find(shards.shards(), shard_name, &messages::ShardRecord::name);
  if (record != shards.shards().end()) return messages::make_replica_set(*record);
  return make_error(ErrorCode::shard_not_found, "the cluster has no shard '{}'", shard_name);
}

Task<Result<messages::ListLostRangesReply>> list_lost_ranges(Runtime& runtime,
                                                             replication::ReplicaSetClient& shard) {
  const std::string name = shard.get_replica_set().name();
  const MonotonicTime deadline = runtime.get_deadline_after(request_timeout);
  while (runtime.get_monotonic_time() < deadline) {
    Result<messages::ListLostRangesReply> listed =
        co_await call_with_retries(runtime, shard, methods::list_lost_ranges, {});
    if (!listed.ok() && listed.error().code == ErrorCode::wrong_peer) {
      co_return make_error(ErrorCode::illegal_operation,
                           "shard '{}' has not been reset since its loss: {}", name,
                           listed.error().message);
    }
    if (!listed.ok() || !listed->awaits_confirmation()) co_return listed;
    co_await sleep_for(runtime, 100ms);
  }
  co_return make_error(
      ErrorCode::timeout,
      "{} awaits its repair; see shard_unconfirmed in its log, and repeat the command", name);
}

messages::LoadIdentity make_load_identity(Runtime& runtime,
                                          const messages::ListLostRangesReply& listed,
                                          const LostCollection& collection) {
  messages::LoadIdentity identity;
  identity.set_incarnation(collection.incarnation());
  identity.set_term(listed.term());
  identity.set_number(collection.ranges().load_number() + 1);
  identity.set_nonce(runtime.generate_random());
  return identity;
}

std::string describe_lost_ranges(const messages::ListLostRangesReply& listed) {
  std::string description;
  for (const LostCollection& collection : listed.collections())
    description += describe_collection(collection);
  return description;
}

Task<Status> accept_lost_ranges(Runtime& runtime, replication::ReplicaSetClient& shard,
                                const messages::ListLostRangesReply& listed) {
  for (const LostCollection& collection : listed.collections()) {
    messages::FinishLoadRequest request;
    *request.mutable_identity() = make_load_identity(runtime, listed, collection);
    request.set_accepts_loss(true);
    const auto reply = co_await call_with_retries(runtime, shard, methods::finish_load, request);
    if (!reply.ok() && reply.error().code != ErrorCode::namespace_not_found)
      co_return reply.error();
  }
  co_return Status();
}

}  // namespace waybill::backup
