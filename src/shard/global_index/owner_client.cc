#include "shard/global_index/owner_client.h"

#include <numeric>

#include "messages/config_methods.h"
#include "messages/global_index_methods.h"
#include "messages/routing_fetch.h"
#include "replication/membership.h"
#include "runtime/await_calls.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

namespace config_methods = messages::config_methods;

constexpr Duration retry_delay = 5ms;
constexpr Duration refresh_interval = 1s;

// The router must not take the error for one of its own request.
Error hide_internal_code(Error error) {
  error.outcome_unknown = false;
  if (!is_internal_code(error.code)) return error;
  // Any detail keeps the router's ReplicaSetClient from repeating the request at once.
  return {.code = ErrorCode::unavailable,
          .message = std::move(error.message),
          .detail = "global index"};
}

}  // namespace

OwnerClient::OwnerClient(Runtime& runtime, LogContext& context, rpc::Client& client)
    : runtime_(runtime),
      peers_(context, client),
      tables_(runtime,
              [this](const routing::RoutingRequest& request, MonotonicTime deadline) {
                return messages::fetch_routing(peers_.get_config_client(), request, deadline);
              }),
      context_(context),
      load_mutex_(runtime),
      tasks_(runtime, WorkClass::point) {}

Task<Status> OwnerClient::load_shards(MonotonicTime deadline) {
  const messages::ListShardsRequest request;
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply reply,
                      co_await peers_.get_config_client().call_any_member(
                          config_methods::list_shards, request, deadline));
  if (reply.config_set_id() != config_set_id_ || reply.version() < shards_version_)
    co_return Status();
  shards_version_ = reply.version();
  for (const messages::ShardRecord& shard : reply.shards())
    shards_[ShardId{shard.id()}] = std::make_shared<const messages::ShardRecord>(shard);
  co_return Status();
}

Task<> OwnerClient::refresh_after_failure(std::string name) {
  const MonotonicTime end_time = runtime_.get_deadline_after(refresh_interval);
  std::ignore = co_await load_shards(end_time);
  std::ignore = co_await tables_.revalidate_table(name, end_time);
  co_await sleep_until(runtime_, end_time);
  refreshing_names_.erase(name);
}

template <typename Request, typename Reply>
Task<Result<Reply>> OwnerClient::call_owner(rpc::Method<Request, Reply> method, ShardId shard,
                                            const Request& request, MonotonicTime deadline) {
  if (const std::uint64_t id = context_.catalog.get_config_set_id();
      std::exchange(config_set_id_, id) != id) {
    shards_.clear();
    shards_version_ = 0;
  }
  if (!shards_.contains(shard)) {
    const Mutex::Lock lock = co_await load_mutex_.lock();
    if (!shards_.contains(shard)) CO_RETURN_IF_ERROR(co_await load_shards(deadline));
  }
  if (!shards_.contains(shard))
    co_return make_error(ErrorCode::unavailable, "the address of shard {} is unknown", shard);
  const std::shared_ptr<const messages::ShardRecord> owner = shards_.at(shard);
  replication::ReplicaSetClient& client = peers_.get_client(*owner);
  const std::uint64_t generation = replication::get_generation(client.get_replica_set());
  Result<Reply> reply = co_await client.call_primary_idempotent(method, request, deadline);
  // The reply may be from a member that force-members has removed meanwhile.
  if (reply.ok() &&
      replication::get_generation(peers_.get_client(*owner).get_replica_set()) != generation) {
    reply = make_error(ErrorCode::unavailable, "force-members has replaced its members");
  }
  if (reply.ok() && reply->results_size() != request.items_size()) {
    reply = make_error(ErrorCode::protocol_error, "{} results answer {} items",
                       reply->results_size(), request.items_size());
  }
  if (!reply.ok()) {
    reply.error().message = fmt::format("shard {}: {}", owner->name(), reply.error().message);
  }
  co_return reply;
}

Task<Status> OwnerClient::recover_from_failure(const std::string& name,
                                               routing::RoutingPosition position, Error error,
                                               MonotonicTime deadline) {
  if (error.code == ErrorCode::stale_routing) {
    CO_RETURN_IF_ERROR(
        co_await tables_.handle_stale_routing(name, position, std::move(error.detail), deadline));
    co_return Status();
  }
  if (!is_internal_code(error.code)) co_return error;
  if (refreshing_names_.insert(name).second) tasks_.spawn(refresh_after_failure(name));
  co_await sleep_until(runtime_, std::min(deadline, runtime_.get_deadline_after(retry_delay)));
  if (runtime_.get_monotonic_time() >= deadline || error.code == ErrorCode::overloaded)
    co_return error;
  co_return Status();
}

template <typename Request, typename Reply>
Task<Result<Reply>> OwnerClient::call_owners(rpc::Method<Request, Reply> method, std::string name,
                                             Request request, MonotonicTime deadline) {
  const auto items = std::move(*request.mutable_items());
  request.clear_items();
  Reply merged;
  for (int count = 0; count < items.size(); ++count) merged.add_results();
  std::vector<int> remaining(items.size());
  std::iota(remaining.begin(), remaining.end(), 0);
  const IncarnationId expected{request.header().incarnation()};
  while (!remaining.empty()) {
    Result<routing::TablePointer> found = tables_.find_table(name);
    if (*found == nullptr) found = co_await tables_.get_table(name, deadline);
    if (found.ok() && expected != IncarnationId{} && (*found)->get_incarnation() != expected)
      found = co_await tables_.revalidate_table(name, deadline);
    if (!found.ok()) co_return hide_internal_code(std::move(found).error());
    const routing::RoutingTable& table = **found;
    if (expected != IncarnationId{} && table.get_incarnation() != expected)
      co_return make_error(ErrorCode::namespace_not_found, "{} was dropped or renamed", name);

    // Each request, and the indexes of its items.
    std::map<ShardId, std::pair<Request, std::vector<int>>> parts;
    for (const int index : std::exchange(remaining, {})) {
      auto& [part, indexes] = parts[table.find_owner(items[index].key())];
      if (indexes.empty()) part = request;
      *part.add_items() = items[index];
      indexes.push_back(index);
    }
    const routing::RoutingPosition position = table.get_position();
    std::vector<Task<Result<Reply>>> calls;
    for (auto& [shard, part] : parts) {
      messages::RequestHeader& header = *part.first.mutable_header();
      header.set_incarnation(to_underlying(table.get_incarnation()));
      header.set_routing_version(to_underlying(table.get_version()));
      header.set_shard_version(to_underlying(table.get_shard_version(shard)));
      header.set_timeout_ms(
          std::max<std::int64_t>(1, to_milliseconds(deadline - runtime_.get_monotonic_time())));
      calls.push_back(call_owner(method, shard, part.first, deadline));
    }
    std::vector<Result<Reply>> replies = co_await await_calls(runtime_, std::move(calls));
    std::optional<Error> failure;
    auto reply = replies.begin();
    for (const auto& [shard, part] : parts) {
      for (int count = 0; const int index : part.second) {
        if (reply->ok()) merged.mutable_results(index)->Swap((*reply)->mutable_results(count++));
        if (!reply->ok()) remaining.push_back(index);
      }
      if (!reply->ok() && (!failure || failure->code == ErrorCode::stale_routing))
        failure = std::move(*reply).error();
      ++reply;
    }
    if (!failure) break;
    Status status = co_await recover_from_failure(name, position, *std::move(failure), deadline);
    if (!status.ok()) co_return hide_internal_code(std::move(status).error());
  }
  co_return merged;
}

Task<Result<messages::WriteEntriesReply>> OwnerClient::write_entries(
    std::string collection_name, messages::WriteEntriesRequest request, MonotonicTime deadline) {
  return call_owners(messages::global_index_methods::write_entries, std::move(collection_name),
                     std::move(request), deadline);
}

Task<Result<messages::CheckHoldersReply>> OwnerClient::check_holders(
    std::string collection_name, messages::CheckHoldersRequest request, MonotonicTime deadline) {
  return call_owners(messages::global_index_methods::check_holders, std::move(collection_name),
                     std::move(request), deadline);
}

Task<Result<std::string>> OwnerClient::find_collection_name(IncarnationId incarnation,
                                                            MonotonicTime deadline) {
  const messages::ListCollectionsRequest request;
  CO_ASSIGN_OR_RETURN(const messages::ListCollectionsReply reply,
                      co_await peers_.get_config_client().call_primary_idempotent(
                          config_methods::list_collections, request, deadline));
  for (const messages::CollectionSummary& summary : reply.collections()) {
    if (IncarnationId{summary.metadata().incarnation()} == incarnation)
      co_return summary.metadata().name();
  }
  co_return make_error(ErrorCode::namespace_not_found, "incarnation {} was dropped",
                       to_underlying(incarnation));
}

}  // namespace waybill::shard
